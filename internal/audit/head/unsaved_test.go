package head

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/provenlog/stitch"
)

func TestARoundThatTheAnswersProveUnsavedIsLeftOutWithNoRuling(t *testing.T) {
	old := founding.grow("true", 10)
	saved := old.grow("true", 5)
	open, claim, phantom := saved.grow("open", 4), saved.grow("claim", 60), saved.grow("phantom", 99)
	x, y, fork, early := saved.grow("x", 2), saved.grow("y", 2), old.grow("fork", 60), old.grow("early", 2)
	cut := func() *Evidence { return evidence().answer(20, saved).answer(20, open) }
	for name, test := range map[string]struct {
		ev      *Evidence
		held    []history
		want    history
		inDoubt uint64
	}{
		"no mirror has the round":    {cut().mirrors(saved, saved, old), []history{open}, saved, 0},
		"and no source has it":       {cut().mirrors(saved, saved, saved).cosign(saved, names(0, 25)), []history{saved}, saved, 0},
		"a mirror is on a held fork": {cut().mirrors(saved, saved, fork), []history{open, fork}, saved, 0},
		"held branches after a note": {
			evidence().answer(20, x).answer(20, y).mirrors(saved, saved, saved).cosign(saved, names(0, 25)), []history{x, y}, saved, 0,
		},
		"liars fork early": {
			evidence().answer(21, saved).answer(10, open).answer(9, early).mirrors(open, open, open), []history{open}, saved, 0,
		},
		"liars claim a phantom that may extend the round": {
			evidence().answer(15, saved).answer(16, open).answer(9, phantom).mirrors(saved, saved, saved), []history{open}, saved, 0,
		},
		"only the answers vouch, and no checkpoint is where they part": {
			evidence().answer(20, x).answer(20, y).mirrors(founding, founding, fork), []history{x, y, fork}, saved, 0,
		},
		"a mirror claims an extension that every answer excludes": {
			evidence().answer(20, x).answer(20, y).mirrors(saved, saved, claim), []history{x, y, claim}, saved, 0,
		},
		"the liars supply the tail that a quorum of answers needs": {
			evidence().answer(24, saved).answer(7, fork).answer(9, claim).mirrors(saved, saved, claim), []history{fork, claim}, saved, 0,
		},

		// These fit a run in which the round was saved, or in which a quorum witnessed it.
		"two mirrors may be the liar and a laggard": {cut().mirrors(saved, saved), []history{open}, open, 4},
		"one mirror has the round":                  {cut().mirrors(saved, saved, open), []history{open}, open, 4},
		"a mirror claims a phantom":                 {cut().mirrors(saved, saved, phantom), []history{open}, open, 4},
		"all the mirrors have lost their disks":     {cut().mirrors(founding, founding, founding), []history{open}, open, 4},
		"a quorum witnessed it": {
			evidence().answer(15, saved).answer(25, open).mirrors(saved, saved, saved), []history{open}, open, 0,
		},
		"a quorum's note shows it": {cut().mirrors(saved, saved, saved).cosign(open, names(15, 40)), []history{open}, open, 0},
		"the liars' fork may share all but its last entry": {
			evidence().answer(21, saved).answer(10, open).answer(9, saved.grow("liars", 4)).mirrors(open, open, open), []history{open}, open[:len(open)-1], 3,
		},
	} {
		h, err := Find(*test.ev, poolOf(t, test.held...), stitch.Exhaustive)
		if err != nil || treeOf(h.Tree) != test.want.tree() || h.InDoubt != test.inDoubt {
			t.Errorf("%s: want %d entries with %d in doubt, got %+v, %v", name, len(test.want), test.inDoubt, h, err)
		}
	}
}

func TestASingleMirrorProvesNothingUnsaved(t *testing.T) {
	saved := founding.grow("true", 10)
	open := saved.grow("open", 4)
	ev := evidence().answer(20, saved).answer(20, open).mirrors(saved)
	ev.MirrorQuorum, ev.AllMirrors = 1, 1
	if h, err := Find(*ev, poolOf(t, open), stitch.Exhaustive); err != nil || treeOf(h.Tree) != open.tree() {
		t.Fatalf("got %+v, %v", h, err)
	}
}

func TestOnlyARulingGivesUpWhatAQuorumMayHaveWitnessed(t *testing.T) {
	saved := founding.grow("true", 10)
	first := saved.grow("lost", 4)
	ev := evidence().answer(14, saved).answer(13, first).answer(13, first.grow("lost", 4)).mirrors(saved, saved, saved)
	_, err := Find(*ev.cosign(saved, names(0, 25)), poolOf(t, saved), stitch.Exhaustive)
	if _, stuck := errors.AsType[*Stuck](err); !stuck {
		t.Fatalf("got %v", err)
	}
}

func TestAnUpkeepKeepsTheOpenRound(t *testing.T) {
	saved := founding.grow("true", 10)
	open := saved.grow("open", 4)
	ev := evidence().answer(20, saved).answer(20, open).mirrors(saved, saved, saved)
	ev.KeepOpenRound = true
	if h, err := Find(*ev, poolOf(t, open), stitch.Exhaustive); err != nil || treeOf(h.Tree) != open.tree() {
		t.Fatalf("got %+v, %v", h, err)
	}
}
