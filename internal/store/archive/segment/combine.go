package segment

import (
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// A row of hashes is those of a tile's entries, or of a chunk's tiles: there are as
// many of each. A zero hash is unknown.
type hashRow [TileSize]merkle.Hash

func (r *hashRow) root() merkle.Hash { return newTrial(r).nodes[1] }

// maxTrials bounds the search in one row, at about 10 ms. That is every mixture of two
// versions that differ in 12 places. Package stitch tries harder, at far more cost.
const maxTrials = 1 << 12

// combine takes each hash from one of the versions, so that together they have this root.
func combine(versions []*hashRow, root merkle.Hash) (*hashRow, bool) {
	// Damage to a compressed column spoils all from some entry on, in too many places
	// to try one by one.
	for _, start := range versions {
		for _, end := range versions {
			if t := newTrial(end); t.splice(start, root) {
				return t.row(), true
			}
		}
	}
	var first hashRow
	var disputes []dispute
	trials := 1
	for at := range first {
		var hashes []merkle.Hash
		for _, v := range versions {
			if v[at] != (merkle.Hash{}) && !slices.Contains(hashes, v[at]) {
				hashes = append(hashes, v[at])
			}
		}
		trials *= len(hashes)
		if trials == 0 || trials > maxTrials {
			return nil, false
		}
		first[at] = hashes[0]
		if len(hashes) > 1 {
			disputes = append(disputes, dispute{at, hashes})
		}
	}
	t := newTrial(&first)
	return t.row(), t.settle(disputes, root)
}

// A dispute is the hashes that versions have for one place.
type dispute struct {
	at     int
	hashes []merkle.Hash
}

// A trial is a tree over a row, in which changing one hash costs only the eight above it.
// The root is nodes[1], and the children of i are 2i and 2i+1.
type trial struct{ nodes [2 * TileSize]merkle.Hash }

func newTrial(r *hashRow) *trial {
	t := new(trial)
	*t.row() = *r
	for i := TileSize - 1; i > 0; i-- {
		t.nodes[i] = merkle.Node(t.nodes[2*i], t.nodes[2*i+1])
	}
	return t
}

func (t *trial) row() *hashRow { return (*hashRow)(t.nodes[TileSize:]) }

func (t *trial) set(at int, h merkle.Hash) {
	if t.row()[at] == h {
		return
	}
	t.row()[at] = h
	for i := (TileSize + at) / 2; i > 0; i /= 2 {
		t.nodes[i] = merkle.Node(t.nodes[2*i], t.nodes[2*i+1])
	}
}

// splice takes ever more from the start of another version, until the root is true.
func (t *trial) splice(start *hashRow, root merkle.Hash) bool {
	for at := 0; at < TileSize && t.nodes[1] != root; at++ {
		t.set(at, start[at])
	}
	return t.nodes[1] == root
}

// settle tries every outcome of the disputes, until the root is true.
func (t *trial) settle(disputes []dispute, root merkle.Hash) bool {
	if len(disputes) == 0 {
		return t.nodes[1] == root
	}
	for _, h := range disputes[0].hashes {
		t.set(disputes[0].at, h)
		if t.settle(disputes[1:], root) {
			return true
		}
	}
	return false
}
