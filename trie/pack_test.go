package trie

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"weak"
)

// packs returns the top of each pack in the subtree at n.
func packs(n *node) []*node {
	if n == nil {
		return nil
	}
	if n.flags&borrowed != 0 {
		return []*node{n}
	}
	return append(packs(n.child(0)), packs(n.child(1))...)
}

// A pack that was freed too soon would change values, and one that lingered
// would make a replica grow for ever.
func TestPacksLiveExactlyAsLongAsTheyAreUsed(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 7))
	m := randomModel(rng, 2000)
	tree, err := ReadSnapshot(bytes.NewReader(snapshot(t, m.build(t))))
	if err != nil {
		t.Fatal(err)
	}
	made := map[weak.Pointer[node]]bool{}
	for round := range 60 {
		x := tree.Begin()
		for range 1 + rng.IntN(300) {
			// Packs split while values grow, and merge while keys go.
			if k := randomKey(rng); rng.IntN(4) < 1+round/20 {
				delete(m, k)
				x.Delete(key(k))
			} else {
				m[k] = strings.Repeat(fmt.Sprint(round), []int{0, 1, 100, maxPack}[rng.IntN(4)])
				x.Put(key(k), []byte(m[k]))
			}
		}
		tree = x.Commit()
		for _, p := range packs(tree.root) {
			if made[weak.Make(p)] = true; p.flags&packTop == 0 {
				t.Fatalf("round %d: the tree points into the middle of a pack", round)
			}
		}
		runtime.GC()
		maps.DeleteFunc(made, func(p weak.Pointer[node], _ bool) bool { return p.Value() == nil })
		if used := len(packs(tree.root)); len(made) != used || used == 0 {
			t.Fatalf("round %d: %d packs are alive, and %d are used", round, len(made), used)
		}
		if !maps.Equal(contents(tree), m) {
			t.Fatalf("round %d: the values changed", round)
		}
	}
}

// A small leaf is packed without its value's hash, which a proof needs once it hides that value.
func TestALeafOfAnySizeKeepsItsValueAndHashInAPack(t *testing.T) {
	for _, name := range []string{"00", strings.Repeat("0", 8*inlineKey+1)} {
		for size := range bareSize + 2*len(Hash{}) {
			m := model{name: strings.Repeat("v", size), "1": ""}
			tree := m.build(t)
			var r Reader
			r.Trace(tree)
			r.Subtree(key(name))
			if err := new(Reader).Open(tree.Root(), r.AppendProof(nil)); err != nil || !maps.Equal(contents(tree), m) {
				t.Fatalf("a value of %d bytes has changed, or its hash has: %v", size, err)
			}
			x := tree.Begin()
			x.Put(key(name + "1"))
			m[name+"1"] = ""
			if tree = x.Commit(); tree.Root() != m.build(t).Root() || !maps.Equal(contents(tree), m) {
				t.Fatalf("a value of %d bytes has changed with a key below it", size)
			}
		}
	}
}
