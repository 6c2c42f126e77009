package merkle_test

import (
	"errors"
	"math/bits"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func pyramid(entries [][]byte, holes merkle.Holes) *merkle.Pyramid {
	leaves := make([]merkle.Hash, len(entries))
	for i, e := range entries {
		leaves[i] = merkle.Leaf(e)
	}
	return merkle.NewPyramid(0, 0, leaves, holes)
}

func TestProofsDoNotDepartFromRFC6962(t *testing.T) {
	entries := logtest.Mixed(1, 70)
	entries[3] = make([]byte, 383) // on each side of Leaf's short path
	entries[4] = make([]byte, 384)
	tree := pyramid(entries, nil)
	for size := uint64(1); size <= 70; size++ {
		root, err := merkle.Root(tree, size)
		if err != nil || root != logtest.Root(entries[:size]) || root != merkle.RootOf(entries[:size], 0, nil) {
			t.Fatalf("size %d: wrong root, %v", size, err)
		}
		for i := range size {
			inclusion, err1 := merkle.ProveInclusion(tree, i, size)
			consistency, err2 := merkle.ProveConsistency(tree, i+1, size)
			logtest.Must(t, errors.Join(err1, err2,
				tlog.CheckRecord(inclusion, int64(size), root, int64(i), tlog.RecordHash(entries[i])),
				tlog.CheckTree(consistency, int64(size), root, int64(i+1), logtest.Root(entries[:i+1]))))
		}
	}
}

func TestSubtreeProofAcceptsNothingElse(t *testing.T) {
	entries := logtest.Tiny(0, 0, 27)
	tree := pyramid(entries, nil)
	for size := uint64(1); size <= 27; size++ {
		root := logtest.Root(entries[:size])
		for end := uint64(1); end <= size; end++ {
			for first := range end {
				proof, err := merkle.ProveSubtree(tree, first, end, size)
				if valid := first%(1<<bits.Len64(end-first-1)) == 0; valid != (err == nil) {
					t.Fatalf("[%d, %d): %v", first, end, err)
				} else if !valid {
					continue
				}
				sub := logtest.Root(entries[first:end])
				logtest.Must(t, merkle.CheckSubtree(proof, first, end, sub, size, root))
				bad := [][]merkle.Hash{append(slices.Clone(proof), sub)}
				for i := range proof {
					flipped := slices.Clone(proof)
					flipped[i][0] ^= 1
					bad = append(bad, flipped, proof[:i])
				}
				for _, p := range bad {
					if merkle.CheckSubtree(p, first, end, sub, size, root) == nil {
						t.Fatalf("[%d, %d) of %d: a wrong proof passed", first, end, size)
					}
				}
				if merkle.CheckSubtree(proof, first, end, merkle.Hash{1}, size, root) == nil {
					t.Fatalf("[%d, %d) of %d: a wrong subtree passed", first, end, size)
				}
			}
		}
	}
}

func TestHolesDoNotChangeTheRoot(t *testing.T) {
	entries := logtest.Tiny(0, 0, 100)
	holes := merkle.Holes{{Level: 0, N: 5, Hash: logtest.Root(entries[5:6])}, {Level: 4, N: 2, Hash: logtest.Root(entries[32:48])}}
	holed := slices.Clone(entries)
	holed[5] = nil
	clear(holed[32:48])
	root, err := merkle.Root(pyramid(holed, holes), 100)
	if want := logtest.Root(entries); err != nil || root != want || merkle.RootOf(holed, 0, holes) != want {
		t.Fatalf("the root differs, %v", err)
	}
	if (merkle.Holes{holes[1], holes[0]}).Valid(100) || holes.Valid(47) || !holes.Valid(48) {
		t.Fatal("holes out of order or beyond the end were not told apart")
	}
}

func TestCommonPrefixIsExact(t *testing.T) {
	ours := logtest.Tiny(0, 0, 77)
	for fork := range 78 {
		theirs := append(slices.Clone(ours[:fork]), logtest.Tiny(1, fork, 77)...)
		if got, err := merkle.CommonPrefix(pyramid(ours, nil), pyramid(theirs, nil), 77); err != nil || got != uint64(fork) {
			t.Fatalf("fork at %d: got %d, %v", fork, got, err)
		}
	}
}

// standardProof is the recursive definition that tlog-mirror cites, in
// draft-ietf-plants-merkle-tree-certs.
func standardProof(first, end int, entries [][]byte, known bool) []merkle.Hash {
	if first == 0 && end == len(entries) {
		if known {
			return nil
		}
		return []merkle.Hash{logtest.Root(entries)}
	}
	k := 1 << (bits.Len(uint(len(entries)-1)) - 1)
	if end <= k {
		return append(standardProof(first, end, entries[:k], known), logtest.Root(entries[k:]))
	}
	return append(standardProof(max(first-k, 0), end-k, entries[k:], known && first >= k), logtest.Root(entries[:k]))
}

func TestSubtreeProofIsTheStandardOne(t *testing.T) {
	entries := logtest.Tiny(0, 0, 35)
	tree := pyramid(entries, nil)
	for size := 1; size <= len(entries); size++ {
		for end := 1; end <= size; end++ {
			for first := 0; first < end; first++ {
				if first%(1<<bits.Len(uint(end-first-1))) != 0 {
					continue
				}
				proof, err := merkle.ProveSubtree(tree, uint64(first), uint64(end), uint64(size))
				if err != nil || !slices.Equal(proof, standardProof(first, end, entries[:size], true)) {
					t.Fatalf("[%d, %d) of %d: %v", first, end, size, err)
				}
			}
		}
	}
}

func TestLongRunsHashAsSingleEntriesDo(t *testing.T) {
	entries := logtest.Mixed(2, 1300)
	for _, holes := range []merkle.Holes{nil, {{Level: 0, N: 255}}, {{Level: 0, N: 256}}, {{Level: 3, N: 70}, {Level: 8, N: 3}}} {
		holed := slices.Clone(entries)
		for i, hole := range holes {
			holes[i].Hash = logtest.Root(entries[hole.First():hole.End()])
			clear(holed[hole.First():hole.End()])
		}
		for _, size := range []int{1024, 1279, 1300} {
			if merkle.RootOf(holed[:size], 0, holes) != logtest.Root(entries[:size]) {
				t.Errorf("wrong root of %d entries with holes %v", size, holes)
			}
		}
	}
}
