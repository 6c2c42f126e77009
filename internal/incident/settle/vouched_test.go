package settle

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

func TestACutWaitsForSlowWitnessesJustIfTheyCouldLengthenIt(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		var agreed []checkpoint.Tree
		for size := uint64(3); size > 0; size-- {
			agreed = append(agreed, slices.Repeat([]checkpoint.Tree{{Size: size}}, dice.IntN(4))...)
		}
		enough, outstanding := 1+dice.IntN(5), dice.IntN(5)
		vouched := func(all []checkpoint.Tree) checkpoint.Tree {
			return slices.Concat(all, make([]checkpoint.Tree, enough))[enough-1]
		}
		atBest := append(slices.Repeat([]checkpoint.Tree{{Size: 4}}, outstanding), agreed...)
		if waits := mayVouchForMore(agreed, enough, outstanding); waits != (vouched(atBest) != vouched(agreed)) {
			t.Fatalf("%d must agree, %d are outstanding after %v, and whether it waits is %t", enough, outstanding, agreed, waits)
		}
	}
}

// The source has a branch that parts from the log at entry 6. It also stores the true hash of the first 16 entries.
func TestFalseHashesAndALyingWitnessGetNoBranchVouchedFor(t *testing.T) {
	var log [][]byte
	for i := range byte(16) {
		log = append(log, []byte{i})
	}
	branch := append(slices.Clone(log[:6]), []byte("junk"), []byte("junk"))
	rowOf := func(entries [][]byte) clock.Row {
		return clock.Row{Tree: checkpoint.Tree{Size: uint64(len(entries)), Root: merkle.RootOf(entries, 0, nil)}}
	}
	backup, later := rowOf(log[:6]), rowOf(log)
	forged, honest := stitch.NewSparse("forged"), stitch.NewSparse("honest")
	forged.AddEntries(0, branch...)
	forged.AddHash(stitch.Span{End: 16}, later.Tree.Root)
	honest.AddEntries(0, log...)

	vouched := func(source stitch.Source, oneWitness []clock.Row) checkpoint.Tree {
		witnesses := slices.Concat([][]clock.Row{oneWitness}, slices.Repeat([][]clock.Row{{backup, later}}, 9), slices.Repeat([][]clock.Row{{backup}}, 15))
		tree, _ := vouchedIn(stitch.NewPool(t.Context(), source), 0, source.Size(), slices.Values(witnesses), 10, 0)
		return tree
	}
	if got := vouched(forged, []clock.Row{rowOf(branch)}); got != backup.Tree {
		t.Errorf("the witnesses vouch for %v of the forged source, and not for %v", got, backup.Tree)
	}
	if only := rowOf(log[:8]); vouched(honest, []clock.Row{only}) != only.Tree {
		t.Error("witnesses that retain a longer checkpoint do not vouch for a true one that it extends")
	}
}
