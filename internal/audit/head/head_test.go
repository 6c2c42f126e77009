package head

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// A history is a log. Those made by grow share their start.
type history [][]byte

func (h history) grow(label string, n int) history {
	h = slices.Clone(h)
	for range n {
		h = append(h, fmt.Appendf(nil, "%s %d", label, len(h)))
	}
	return h
}

func (h history) tree() checkpoint.Tree {
	return checkpoint.Tree{Size: uint64(len(h)), Root: merkle.RootOf(h, 0, nil)}
}

func poolOf(t *testing.T, held ...history) *stitch.Pool {
	var sources []stitch.Source
	for _, h := range held {
		s := stitch.NewSparse("copy")
		s.AddEntries(0, h...)
		sources = append(sources, s)
	}
	return stitch.NewPool(t.Context(), sources...)
}

func names(first, end int) []string {
	var all []string
	for i := first; i < end; i++ {
		all = append(all, fmt.Sprintf("w%02d", i))
	}
	return all
}

var founding = history{}.grow("founding", 3)

func evidence() *Evidence {
	return &Evidence{Quorum: 25, Credible: 10, MirrorQuorum: 2, AllMirrors: 3, Floor: founding.tree()}
}

// answer has the next n witnesses report h.
func (ev *Evidence) answer(n int, h history) *Evidence {
	for _, name := range names(len(ev.Witnesses), len(ev.Witnesses)+n) {
		ev.Witnesses = append(ev.Witnesses, Answer{name, h.tree()})
	}
	return ev
}

func (ev *Evidence) cosign(h history, witnesses []string) *Evidence {
	note := &checkpoint.Signed{Checkpoint: checkpoint.Checkpoint{Tree: h.tree()}}
	ev.Cosigned = append(ev.Cosigned, Cosigned{note, witnesses, true})
	return ev
}

func (ev *Evidence) mirrors(at ...history) *Evidence {
	for i, h := range at {
		ev.Mirrors = append(ev.Mirrors, Answer{fmt.Sprint("m", i), h.tree()})
	}
	return ev
}

func TestLiarsCannotCutASavedUpdateFromTheHead(t *testing.T) {
	found := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		old := founding.grow("true", 1+rng.IntN(40))
		saved := old.grow("true", 1+rng.IntN(9))
		tail, fork, phantom := saved.grow("tail", 4), old.grow("fork", 1+rng.IntN(20)), saved.grow("phantom", 2)
		// 16 honest witnesses and 9 liars cosigned saved. Nobody shows that checkpoint.
		ev := evidence()
		for i := range 40 {
			choices := []history{saved, saved, saved, tail}
			if i >= 31 {
				choices = []history{founding, old, fork, fork, phantom, saved}
			} else if i >= 16 {
				choices = []history{old, old, fork, saved}
			}
			ev.answer(1, choices[rng.IntN(len(choices))])
		}
		rng.Shuffle(40, func(i, j int) { ev.Witnesses[i], ev.Witnesses[j] = ev.Witnesses[j], ev.Witnesses[i] })
		ev.Witnesses = ev.Witnesses[rng.IntN(13):]
		h, err := Find(*ev, poolOf(t, fork, tail), stitch.Exhaustive)
		if err != nil {
			if stuck := new(Stuck); !errors.As(err, &stuck) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			continue
		}
		found++
		if !h.Tree.Contains(saved.tree().Size, saved.tree().Root) || len(h.Within) < 25 && !outsideIsUnsaved(ev, h, tail, fork, phantom) {
			t.Fatalf("seed %d: a head of %d entries with %d answers lacks the saved update", seed, h.Tree.Size(), len(h.Within))
		}
	}
	if found < 100 {
		t.Fatalf("only %d runs found a head", found)
	}
}

// outsideIsUnsaved reports whether a quorum of answers excludes each tree outside the head.
func outsideIsUnsaved(ev *Evidence, h *Head, branches ...history) bool {
	for _, branch := range branches {
		for size := range branch {
			if tree := branch[:size+1].tree(); contains(h.Tree, tree) {
				continue
			}
			extending := 0
			for _, a := range ev.Witnesses {
				if slices.ContainsFunc(branches, func(b history) bool {
					return size < int(a.Tree.Size) && int(a.Tree.Size) <= len(b) && b[:a.Tree.Size].tree() == a.Tree && b[:size+1].tree() == branch[:size+1].tree()
				}) {
					extending++
				}
			}
			if len(ev.Witnesses)-extending < 25 {
				return false
			}
			break // whatever excludes this excludes its extensions
		}
	}
	return true
}

func TestTheHeadIsTheShortestHistoryThatWillDo(t *testing.T) {
	a := founding.grow("a", 10)
	b := a.grow("b", 5)
	c := b.grow("c", 5)
	for name, test := range map[string]struct {
		ev   *Evidence
		want history
	}{
		"a tail that few saw":            {evidence().answer(25, a).answer(15, c), a},
		"a tail that the quorum needs":   {evidence().answer(24, a).answer(1, b).answer(3, c), b},
		"a cosigned checkpoint is shown": {evidence().answer(25, a).cosign(b, names(0, 25)), b},
		"an epoch that never opened":     {evidence().answer(25, nil), founding},
	} {
		h, err := Find(*test.ev, poolOf(t, c), stitch.Quick)
		if err != nil || h.Tree.Root() != test.want.tree().Root {
			t.Errorf("%s: got %+v, %v", name, h, err)
		}
	}
}

func TestOneKeyAtManyAddressesCountsOnce(t *testing.T) {
	ev := evidence().answer(24, founding)
	ev.Witnesses = append(ev.Witnesses, ev.Witnesses[:5]...)
	_, err := Find(*ev, poolOf(t, founding), stitch.Quick)
	if few := new(TooFew); !errors.As(err, &few) || few.Have != 24 {
		t.Fatalf("got %v", err)
	}
}

func TestTwoCosignedHistoriesNameExactlyThoseWhoSignedBoth(t *testing.T) {
	a := founding.grow("a", 10)
	for _, b := range []history{founding.grow("b", 10), founding.grow("b", 17)} {
		ev := evidence().answer(25, a).answer(15, b).cosign(a, names(0, 25)).cosign(b, names(15, 40))
		_, err := Find(*ev, poolOf(t, a, b), stitch.Exhaustive)
		c := new(Conflict)
		if !errors.As(err, &c) || !slices.Equal(c.Liars, names(15, 25)) {
			t.Fatalf("got %v", err)
		}
		if err := c.Longer.Extends(checkpoint.Tree{Size: c.Shorter.Size, Root: c.Prefix}, c.Proof); err != nil || c.Prefix == c.Shorter.Root {
			t.Fatalf("the evidence proves no conflict: %v", err)
		}
	}
}

func TestOnlyARulingThatNamesTheBranchesGetsPastScatteredWitnesses(t *testing.T) {
	saved := founding.grow("true", 10)
	round, x, y := saved.grow("round", 2), saved.grow("x", 3), saved.grow("y", 3)
	ev := evidence().answer(14, x).answer(14, y).cosign(saved, names(0, 25)).mirrors(saved, round, saved)
	_, err := Find(*ev, poolOf(t, round, x), stitch.Exhaustive)
	stuck := new(Stuck)
	if !errors.As(err, &stuck) || len(stuck.Branches) != 3 || len(stuck.Options) != 2 || stuck.Missing != nil {
		t.Fatalf("got %v", err)
	}
	offers := func(want ...checkpoint.Tree) {
		t.Helper()
		for i, option := range stuck.Options {
			if option.Tree.Root() != want[i].Root || (option.Doubt == nil) != (want[i] == saved.tree()) {
				t.Fatalf("option %d has %d entries, and the doubt %+v; want %v", i, option.Tree.Size(), option.Doubt, want[i])
			}
		}
	}
	offers(saved.tree(), round.tree())
	if stuck.Settle(*ev, []checkpoint.Tree{x.tree()}) != nil {
		t.Fatal("settled with 14 answers accounted for")
	}
	h := stuck.Settle(*ev, []checkpoint.Tree{x.tree(), y.tree()})
	if h == nil || h.Tree.Root() != round.tree().Root {
		t.Fatalf("got %+v", h)
	}

	// With the mirrors at odds, the ruling must choose.
	ev.Mirrors[2].Tree = x.tree()
	_, err = Find(*ev, poolOf(t, round, x), stitch.Exhaustive)
	if !errors.As(err, &stuck) || len(stuck.Options) != 2 || stuck.Settle(*ev, []checkpoint.Tree{y.tree()}) != nil {
		t.Fatalf("got %v", err)
	}
	offers(x.tree(), round.tree()) // 14 witnesses and a mirror signed x
	if h = stuck.Settle(*ev, []checkpoint.Tree{x.tree(), y.tree()}); h == nil || h.Tree.Root() != round.tree().Root {
		t.Fatalf("got %+v", h)
	}
}

func TestARefusalNamesItsTrueCause(t *testing.T) {
	saved := founding.grow("true", 10)
	short, long := saved.grow("x", 3), saved.grow("y", 9)
	partly := func(ev *Evidence) *Evidence {
		ev.Cosigned[len(ev.Cosigned)-1].Full = false
		return ev
	}
	start := func() *Evidence { return evidence().cosign(saved, names(0, 25)) }
	for name, test := range map[string]struct {
		ev        *Evidence
		held      []history
		want      string
		turncoats int
	}{
		"a lost tail": {
			start().answer(30, long), []history{saved},
			"a quorum witnessed a history of 22 entries that the sources do not hold: some or all of entries 13 to 21 are in no source", 0,
		},
		"the mirrors hold a longer branch than the quorum's": {
			start().answer(25, short).answer(15, long).mirrors(long, long), []history{long},
			"a quorum witnessed a history of 16 entries that the sources do not hold (theirs, of 22 entries, is another branch): some or all of entries 13 to 15 are in no source", 0,
		},
		"the quorum's branch is held, and some of its witnesses are silent": {
			partly(start().cosign(short, append(names(0, 20), names(35, 40)...))).answer(20, short).answer(15, long).mirrors(long, long), []history{short, long},
			"the witnesses are split: no one history in the sources contains more than 20 of their answers, and it takes 25", 0,
		},
		"witnesses went back on what they cosigned": {
			start().cosign(long, names(15, 40)).answer(25, short).answer(15, long), []history{short, long},
			"a quorum of witnesses answered with one history, and a quorum cosigned another", 10,
		},
	} {
		_, err := Find(*test.ev, poolOf(t, test.held...), stitch.Exhaustive)
		if stuck, ok := errors.AsType[*Stuck](err); !ok || stuck.Error() != test.want || len(stuck.Turncoats) != test.turncoats {
			t.Errorf("%s: %v", name, err)
		}
	}
}
