package head

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// retain has some witnesses show that they cosigned h before their answer.
func (ev *Evidence) retain(witnesses []string, h history) *Evidence {
	for _, name := range witnesses {
		ev.Retained = append(ev.Retained, Answer{name, h.tree()})
	}
	return ev
}

func inOrder(all ...history) []history {
	return slices.SortedFunc(slices.Values(all), func(a, b history) int { return byTree(a.tree(), b.tree()) })
}

func TestARulingKeepsWhatTheWitnessesVouchForAndNeverTheLongest(t *testing.T) {
	old := founding.grow("true", 10)
	saved := old.grow("true", 5)
	x, y, round := saved.grow("x", 2), saved.grow("y", 2), saved.grow("round", 3)
	withheld, fork, claim := saved.grow("withheld", 99), old.grow("fork", 60), saved.grow("claim", 60)
	rival := old.grow("rival", 30)
	split := func() *Evidence { return evidence().answer(20, x).answer(20, y) }
	for name, test := range map[string]struct {
		ev   *Evidence
		held []history
		// want is the head that is offered, and then the other options.
		want []history
	}{
		"a mirror saw a longer round that no witness did": {
			evidence().answer(40, withheld).retain(names(0, 40), saved).mirrors(fork, saved, saved), []history{fork, saved},
			[]history{saved},
		},
		"only a mirror's note vouches": {
			evidence().answer(40, withheld).cosign(saved, names(0, 25)).mirrors(fork, saved, saved), []history{fork, saved},
			[]history{saved},
		},
		"only the answers vouch, and no checkpoint is where they part": {
			split().mirrors(founding, fork), []history{x, y, fork},
			slices.Concat([]history{saved}, inOrder(x, y)),
		},
		"answers and retained checkpoints add up": {
			evidence().answer(13, x).answer(27, withheld).retain(names(13, 25), saved).mirrors(old, old, old), []history{x},
			[]history{saved},
		},
		"a mirror claims an extension that every answer excludes": {
			split().mirrors(saved, claim), []history{x, y, claim},
			slices.Concat([]history{saved}, inOrder(x, y)),
		},
		"a mirror claims an extension that nothing excludes": {
			evidence().answer(40, withheld).retain(names(0, 40), saved).mirrors(saved, saved, claim), []history{claim},
			[]history{saved, claim},
		},
		"the mirrors hold a round that is too long for the answers": {
			split().cosign(saved, names(0, 25)).mirrors(round, round, round), []history{round},
			[]history{saved},
		},
		"the liars deny a saved round": {
			evidence().answer(16, withheld).answer(24, old).retain(names(0, 16), saved).cosign(old, names(0, 25)).mirrors(saved, old, fork), []history{saved, fork},
			[]history{saved},
		},
		"a flood has flushed it from the witnesses' histories": {
			evidence().answer(40, withheld).cosign(old, names(0, 25)).mirrors(saved, saved, fork), []history{saved, fork},
			[]history{saved, old, fork},
		},
		"the liars deny it, and only the disk of a silent mirror has it": {
			evidence().answer(16, withheld).answer(24, old).retain(names(0, 16), saved).mirrors(old, old), []history{saved},
			[]history{saved},
		},
		"either of two rounds may have been saved": {
			evidence().answer(18, saved).answer(18, rival).mirrors(saved, rival), []history{saved, rival},
			[]history{old, saved, rival},
		},
	} {
		_, err := Find(*test.ev, poolOf(t, test.held...), stitch.Exhaustive)
		stuck, ok := errors.AsType[*Stuck](err)
		if !ok {
			t.Errorf("%s: got %v", name, err)
			continue
		}
		var got, want []checkpoint.Tree
		for _, h := range test.want {
			want = append(want, h.tree())
		}
		for _, o := range stuck.Options {
			got = append(got, treeOf(o.Tree))
			if stuck.Settle(*test.ev, o.GiveUp) != o.Head {
				t.Errorf("%s: the ruling for %d entries leads elsewhere", name, o.Tree.Size())
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: the options are %v, want %v", name, got, want)
		}
	}
}

func TestATailThatLiarsAloneMayClaimIsUnproven(t *testing.T) {
	saved := founding.grow("true", 10)
	tail := saved.grow("tail", 7)
	for name, test := range map[string]struct {
		ev   *Evidence
		want uint64
	}{
		"nine claim it":          {evidence().answer(24, saved).answer(9, tail), 7},
		"ten claim it":           {evidence().answer(24, saved).answer(10, tail), 0},
		"some are beyond it":     {evidence().answer(24, saved).answer(1, tail).answer(9, tail.grow("more", 1)), 0},
		"some only claim a size": {evidence().answer(24, saved).answer(9, tail).answer(1, tail.grow("lost", 1)), 7},
		"a quorum's note":        {evidence().answer(24, saved).answer(1, tail).cosign(tail, names(15, 40)), 0},
	} {
		h, err := Find(*test.ev, poolOf(t, tail.grow("more", 1)), stitch.Quick)
		if err != nil || treeOf(h.Tree) != tail.tree() || h.Unproven != test.want {
			t.Errorf("%s: got %+v, %v", name, h, err)
		}
	}
}

func TestAHeadThatStopsShortOfARoundInDoubtIsFoundOut(t *testing.T) {
	old := founding.grow("true", 10)
	saved, rival := old.grow("true", 5), old.grow("rival", 3)
	ev := evidence().answer(40, saved.grow("flood", 50)).cosign(old, names(0, 25)).mirrors(old, saved, saved)
	stopsShort := func(h history) bool {
		pool := poolOf(t, saved, rival)
		return StopsShort(*ev, pool, pool.Prove(h.tree().Size, h.tree().Root, stitch.Quick)) != nil
	}
	if stopsShort(old) || stopsShort(saved) {
		t.Error("on the mirrors' word alone the trustees are free to choose")
	}
	ev.retain(names(0, 10), saved)
	if !stopsShort(old) || stopsShort(saved) {
		t.Error("only the head without the round stops short")
	}
	ev = evidence().answer(18, saved).answer(18, rival).cosign(old, names(0, 25)).mirrors(saved, rival)
	if stopsShort(old) || stopsShort(saved) || stopsShort(rival) {
		t.Error("between equal rivals the trustees are free to choose")
	}
}

func TestOneMirrorAndALongBranchForceNoUnwitnessedRound(t *testing.T) {
	old := founding.grow("true", 10)
	unwitnessed := old.grow("unwitnessed", 5)
	ev := evidence().answer(40, old.grow("withheld", 3700)).retain(names(0, 40), old).cosign(old, names(0, 25)).mirrors(unwitnessed, old, old)
	pool := poolOf(t, unwitnessed)
	if h := Fallback(*ev, pool); h == nil || h.Tree.Size() != old.tree().Size {
		t.Errorf("the offer is not the witnessed head: %+v", h)
	}
	if StopsShort(*ev, pool, pool.Prove(old.tree().Size, old.tree().Root, stitch.Quick)) != nil {
		t.Error("the witnessed head is said to stop short")
	}
}

func TestAnExtensionThatCannotBeReadHidesNoSavedRound(t *testing.T) {
	old := founding.grow("true", 10)
	saved := old.grow("true", 5)
	extension := saved.grow("liar", 46)
	ev := evidence().answer(40, extension.grow("withheld", 9)).retain(names(0, 12), extension).cosign(old, names(0, 25)).mirrors(extension, saved, old)
	whole, holed := stitch.NewSparse("honest"), stitch.NewSparse("liar")
	whole.AddEntries(0, saved...)
	holed.AddEntries(0, extension[:32]...)
	holed.AddHash(stitch.Span{First: 32, End: 48}, extension[32:48].tree().Root)
	holed.AddEntries(48, extension[48:]...)
	pool := stitch.NewPool(t.Context(), whole, holed)
	if h := Fallback(*ev, pool); h == nil || treeOf(h.Tree) != extension.tree() {
		t.Fatalf("the offer is %+v", h)
	}
	if more := StopsShort(*ev, pool, pool.Prove(old.tree().Size, old.tree().Root, stitch.Quick)); more == nil || treeOf(more) != saved.tree() {
		t.Error("a head without the saved round does not stop short of it")
	}
}

// An archived is a copy that claims to hold all up to its size, as a disk does.
type archived struct{ *stitch.Sparse }

func TestACopyOfAnotherBranchDoesNotTurnAHoleIntoALostBranch(t *testing.T) {
	saved := founding.grow("true", 1021)
	disk := stitch.NewSparse("disk")
	disk.AddEntries(0, saved[:512]...)
	disk.AddHash(stitch.Span{First: 512, End: 768}, saved[512:768].tree().Root)
	disk.AddEntries(768, saved[768:]...)
	junk := founding.grow("junk", 600)
	for name, test := range map[string]struct {
		short, answer history
		isHeld        bool
	}{
		"a backup has junk":         {junk, founding, true},
		"a mirror answers with it":  {junk, junk, true},
		"a backup has the same log": {saved[:603], founding, false},
	} {
		short := stitch.NewSparse("short")
		short.AddEntries(0, test.short...)
		pool := stitch.NewPool(t.Context(), archived{disk}, archived{short})
		if tree := evidence().answer(40, saved).mirrors(test.answer, founding).Prove(pool, saved.tree(), stitch.Exhaustive); (tree != nil) != test.isHeld {
			t.Errorf("%s: the longer history is held: %v", name, tree != nil)
		}
	}
}
