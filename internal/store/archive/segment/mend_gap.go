package segment

import (
	"bytes"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// A gap is a block that a Mender has to get from other copies: as one of them stores
// it, or else tile by tile.
type gap struct {
	stored []byte
	tiles  [tilesInBlock]tileGap
	// hasBase is set once the base's entries have been gathered.
	hasBase bool
}

// A tileGap is the versions of a tile, until its true entries are found among them.
type tileGap struct {
	entries  [][]byte
	versions []*hashRow
	byHash   map[merkle.Hash][]byte
}

func (g *gap) closed() bool {
	return g.stored != nil || !slices.ContainsFunc(g.tiles[:], func(t tileGap) bool { return t.entries == nil })
}

func (g *gap) entries() (entries [][]byte) {
	for _, t := range g.tiles {
		entries = append(entries, t.entries...)
	}
	return entries
}

// gather adds another copy's version of a block to its gap, and reports whether it has
// anything new.
func (m *Mender) gather(block int, p *Packed) (helped bool) {
	if g := m.gaps[block]; !g.hasBase {
		g.hasBase = true
		m.gatherTiles(block, m.decode(m.base.block(block), m.words))
	}
	helped = m.gatherTiles(block, m.decode(p.block(block), p.Words))
	if !m.gaps[block].closed() && !bytes.Equal(p.Words, m.words) { // its own words may be what is wrong
		helped = m.gatherTiles(block, m.decode(p.block(block), m.words)) || helped
	}
	return helped
}

func (m *Mender) gatherTiles(block int, entries [][]byte) (helped bool) {
	for i, want := range m.tiles.ofBlock(block) {
		if m.gatherTile(&m.gaps[block].tiles[i], entries[i*TileSize:][:TileSize], want) {
			helped = true
		}
	}
	return helped
}

func (m *Mender) gatherTile(t *tileGap, entries [][]byte, want merkle.Hash) (helped bool) {
	if t.entries != nil || m.gathered > maxGathered {
		return false
	}
	if t.byHash == nil {
		t.byHash = map[merkle.Hash][]byte{}
	}
	version := new(hashRow)
	for i, e := range entries {
		if e == nil {
			continue
		}
		version[i] = merkle.Leaf(e)
		if t.byHash[version[i]] == nil {
			t.byHash[version[i]] = bytes.Clone(e)
			m.gathered += len(e)
		}
	}
	t.versions, helped = addVersion(t.versions, version)
	if !helped {
		return false
	}
	if leaves, ok := combine(t.versions, want); ok {
		for _, leaf := range leaves {
			t.entries = append(t.entries, t.byHash[leaf])
		}
		t.versions, t.byHash = nil, nil
	}
	return true
}

// maxVersions bounds the search in one row, which tries them two by two.
const maxVersions = 6

// addVersion reports whether v is new. If there are too many, the oldest goes.
func addVersion(versions []*hashRow, v *hashRow) ([]*hashRow, bool) {
	if slices.ContainsFunc(versions, func(other *hashRow) bool { return *other == *v }) {
		return versions, false
	}
	if len(versions) == maxVersions {
		versions = versions[1:]
	}
	return append(versions, v), true
}
