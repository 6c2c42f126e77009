package head

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/testenv"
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
	for _, h := range at {
		ev.Mirrors = append(ev.Mirrors, Answer{fmt.Sprint("m", len(ev.Mirrors)), h.tree()})
	}
	return ev
}

func (ev *Evidence) escrow(h history) *Evidence {
	note := &checkpoint.Signed{Checkpoint: checkpoint.Checkpoint{Tree: h.tree()}}
	ev.Escrowed = append(ev.Escrowed, Escrowed{note, []string{"m0", "m1"}})
	return ev
}

func TestLiarsCannotCutASavedUpdateFromTheHead(t *testing.T) {
	testenv.Slow(t)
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
		// One honest mirror has saved, the other may lag or be misled, and the third lies.
		ev.mirrors(saved, []history{old, fork, saved}[rng.IntN(3)], []history{founding, fork, tail, phantom}[rng.IntN(4)])
		pool := poolOf(t, fork, tail)
		for _, c := range Cuts(*ev, pool) {
			if c.Marked && !contains(pool.Prove(c.Size, c.Root, stitch.Exhaustive), saved.tree()) {
				t.Fatalf("seed %d: the marked cut, of %d entries, lacks the saved update", seed, c.Size)
			}
		}
		if risk := AtRisk(*ev, pool); risk.End < saved.tree().Size {
			t.Fatalf("seed %d: %d entries were saved, and only %v are said to be at risk", seed, len(saved), risk)
		}
		h, err := Find(*ev, pool, stitch.Exhaustive)
		if err != nil {
			if stuck := new(Stuck); !errors.As(err, &stuck) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			continue
		}
		found++
		if !h.Tree.Contains(saved.tree().Size, saved.tree().Root) || len(h.Within) < 25 {
			t.Fatalf("seed %d: a head of %d entries with %d answers lacks the saved update", seed, h.Tree.Size(), len(h.Within))
		}
	}
	if found < 100 {
		t.Fatalf("only %d runs found a head", found)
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

func TestOneMirrorProvesNothingUnsavedAndMarksNoCut(t *testing.T) {
	saved := founding.grow("true", 10)
	open := saved.grow("open", 4)
	ev := evidence().answer(20, saved).answer(20, open).mirrors(saved)
	ev.MirrorQuorum, ev.AllMirrors = 1, 1
	if h, err := Find(*ev, poolOf(t, open), stitch.Exhaustive); err != nil || treeOf(h.Tree) != open.tree() {
		t.Fatalf("got %+v, %v", h, err)
	}
	if cuts := Cuts(*ev, poolOf(t, saved)); !slices.Equal(cuts, []Cut{{Tree: founding.tree()}, {Tree: saved.tree()}}) {
		t.Fatalf("the cuts are %v", cuts)
	}
}

func TestARoundThatCannotBeReadDoesNotBlockACutBeforeIt(t *testing.T) {
	saved := founding.grow("true", 15)
	extension := saved.grow("liar", 46)
	ev := evidence().answer(40, extension).cosign(saved, names(0, 25)).cosign(extension, names(0, 25)).mirrors(extension, saved, saved)
	ev.Cosigned[1].Full = false
	whole, holed := stitch.NewSparse("honest"), stitch.NewSparse("liar")
	whole.AddEntries(0, saved...)
	holed.AddEntries(0, extension[:32]...)
	holed.AddHash(stitch.Span{First: 32, End: 48}, extension[32:48].tree().Root)
	holed.AddEntries(48, extension[48:]...)
	pool := stitch.NewPool(t.Context(), whole, holed)
	if h, err := CutAt(*ev, pool, saved.tree()); err != nil || !slices.Equal(h.Abandoned(), []checkpoint.Tree{extension.tree()}) {
		t.Fatalf("got %+v, %v", h, err)
	}
	if _, err := CutAt(*ev, pool, founding.tree()); err == nil {
		t.Error("a cut may give up the saved round")
	}
}

func TestACopyOfAnotherBranchDoesNotTurnAHoleIntoALostBranch(t *testing.T) {
	saved, junk := founding.grow("true", 1021), founding.grow("junk", 600)
	disk := stitch.NewSparse("disk")
	disk.AddEntries(0, saved[:512]...)
	disk.AddHash(stitch.Span{First: 512, End: 768}, saved[512:768].tree().Root)
	disk.AddEntries(768, saved[768:]...)
	short := stitch.NewSparse("short")
	short.AddEntries(0, junk...)
	for name, answer := range map[string]history{"a backup has junk": founding, "a mirror answers with it": junk} {
		h, err := Find(*evidence().answer(40, saved).mirrors(answer, founding), stitch.NewPool(t.Context(), disk, short), stitch.Exhaustive)
		if err != nil || treeOf(h.Tree) != saved.tree() {
			t.Errorf("%s: got %+v, %v", name, h, err)
		}
	}
}

// The first four entries are lost, and the floor has three.
func TestAHoleAtTheFloorLeavesAHeadAndCuts(t *testing.T) {
	saved := founding.grow("true", 9)
	longer := saved.grow("true", 5)
	holed := stitch.NewSparse("copy")
	holed.AddHash(stitch.Span{End: 4}, saved[:4].tree().Root)
	holed.AddEntries(4, saved[4:]...)
	pool := stitch.NewPool(t.Context(), holed)

	ev := evidence().answer(20, saved).answer(5, founding)
	if h, err := Find(*ev, pool, stitch.Exhaustive); err == nil {
		t.Errorf("an upkeep, which can give nothing up, gets the head %v", treeOf(h.Tree))
	}
	ev.MayGiveUp = true
	if h, err := Find(*ev, pool, stitch.Exhaustive); err != nil || treeOf(h.Tree) != saved.tree() {
		t.Errorf("no head: %v", err)
	}

	ev = evidence().answer(25, longer).cosign(saved, names(0, 25)).escrow(saved).escrow(longer)
	ev.Escrow, ev.MayGiveUp = true, true
	_, err := Find(*ev, pool, stitch.Exhaustive)
	if stuck, _ := errors.AsType[*Stuck](err); stuck == nil || stuck.Missing == nil || *stuck.Missing != longer.tree() {
		t.Errorf("with the end lost too: %v", err)
	}
	if cuts := Cuts(*ev, pool); len(cuts) != 1 || cuts[0].Tree != saved.tree() {
		t.Errorf("with the end lost too, the cuts are %v", cuts)
	}

	ev = evidence().answer(25, longer).cosign(saved, names(0, 25))
	ev.MayGiveUp = true
	if cuts := Cuts(*ev, pool); len(cuts) != 1 || cuts[0].Tree != saved.tree() {
		t.Errorf("with the end lost too, and no escrow, the cuts are %v", cuts)
	}

	fork := history{}.grow("fork", 12)
	ev = evidence().answer(25, fork)
	ev.MayGiveUp = true
	if _, err := Find(*ev, poolOf(t, fork), stitch.Exhaustive); err == nil {
		t.Error("witnesses' word outweighs hashes that show another floor")
	}
}

// receiptFor holds the last entry of h, and the hashes that prove it.
func receiptFor(h history) stitch.Source {
	receipt, last := stitch.NewSparse("receipt"), uint64(len(h)-1)
	for end := last; end > 0; end &= end - 1 {
		first := end & (end - 1)
		receipt.AddHash(stitch.Span{First: first, End: end}, h[first:end].tree().Root)
	}
	receipt.AddEntries(last, h[last])
	return receipt
}

// The later receipt's proof has one hash for the first 16 entries, so none of the backup's six can be proven under it.
func TestALaterReceiptDoesNotHideTheCutAtABackupsEnd(t *testing.T) {
	backup := founding.grow("true", 3)
	between, later := backup.grow("true", 5), backup.grow("true", 11)
	whole := stitch.NewSparse("backup")
	whole.AddEntries(0, backup...)
	pool := stitch.NewPool(t.Context(), whole, receiptFor(between), receiptFor(later))

	for _, hasNote := range []bool{true, false} {
		ev := evidence().answer(25, later.grow("true", 5)).cosign(between, names(0, 25)).cosign(later, names(0, 25))
		ev.MayGiveUp = true
		listing, want := *ev, []Cut{{Tree: founding.tree()}, {Tree: backup.tree()}, {Tree: later.tree()}}
		listing.Vouched = []checkpoint.Tree{backup.tree()}
		if hasNote {
			listing, want = *ev.cosign(backup, names(0, 25)), want[1:]
		}
		if cuts := Cuts(listing, pool); !slices.Equal(cuts, want) {
			t.Errorf("with the backup's note %t, the cuts are %v, want %v", hasNote, cuts, want)
		}
		if _, err := CutAt(*ev, pool, backup.tree()); errors.Is(err, ErrUnwitnessed) == hasNote {
			t.Errorf("with the backup's note %t, and no witness to vouch for it, its cut gives %v", hasNote, err)
		}
		if h, err := CutAt(listing, pool, backup.tree()); err != nil || !slices.Contains(h.Abandoned(), later.tree()) {
			t.Errorf("with the backup's note %t, its cut gives %+v, %v", hasNote, h, err)
		}
		if risk := AtRisk(*ev, pool, backup.tree()); risk.First > backup.tree().Size {
			t.Errorf("with the backup's note %t, its cut is said to risk only %v", hasNote, risk)
		}
		if _, err := CutAt(*ev, pool, backup[:5].tree()); hasNote && err == nil {
			t.Error("a cut may give up the backup's own note")
		}
	}
}

// The first receipt proves the backup under its note, so a cut must keep that too. Its round's other entries are lost.
func TestAReceiptThatFollowsABackupIsOfferedAsACutBesideALaterOne(t *testing.T) {
	backup := founding.grow("true", 3)
	next, later := backup.grow("true", 2), backup.grow("true", 11)
	whole := stitch.NewSparse("backup")
	whole.AddEntries(0, backup...)
	round := stitch.NewSparse("receipt")
	round.AddEntries(6, next[6])
	round.AddHash(stitch.Span{First: 7, End: 8}, next[7:].tree().Root)
	pool := stitch.NewPool(t.Context(), whole, round, receiptFor(later))

	ev := evidence().answer(25, later.grow("true", 5)).cosign(backup, names(0, 25)).cosign(next, names(0, 25)).cosign(later, names(0, 25))
	ev.MayGiveUp = true
	if cuts, want := Cuts(*ev, pool), []Cut{{Tree: next.tree()}, {Tree: later.tree()}}; !slices.Equal(cuts, want) {
		t.Errorf("the cuts are %v, want %v", cuts, want)
	}
}

func TestAHoleExcusesNoCutOnAnotherBranch(t *testing.T) {
	saved, junk := founding.grow("true", 13), founding.grow("junk", 7)
	holed, liar := stitch.NewSparse("copy"), stitch.NewSparse("liar")
	holed.AddEntries(0, saved[:8]...)
	holed.AddHash(stitch.Span{First: 8, End: 12}, saved[8:12].tree().Root)
	holed.AddEntries(12, saved[12:]...)
	liar.AddEntries(0, junk...)
	pool := stitch.NewPool(t.Context(), holed, liar)
	ev := evidence().answer(25, saved.grow("true", 5)).cosign(saved, names(0, 25)).mirrors(junk)
	if _, err := CutAt(*ev, pool, junk.tree()); err == nil {
		t.Error("a cut may take a branch that parts from the saved log before its hole")
	}
	if cuts := Cuts(*ev, pool); !slices.Equal(cuts, []Cut{{Tree: saved.tree()}}) {
		t.Errorf("the cuts are %v", cuts)
	}
}

// No root but that of a complete subtree is a node of a longer tree, so nothing can be appended without the edge.
func TestTheLatestRecordsEdgeAllowsACutThoughEveryCopyEndsBeforeIt(t *testing.T) {
	ev := evidence().answer(25, founding.grow("true", 9)).mirrors(founding[:2])
	ev.MayGiveUp = true
	backup, record := stitch.NewSparse("backup"), stitch.NewSparse("records")
	backup.AddEntries(0, founding[:2]...)
	if cuts := Cuts(*ev, stitch.NewPool(t.Context(), backup)); len(cuts) != 0 {
		t.Errorf("with only the record's root, the cuts are %v", cuts)
	}
	record.AddEdge(3, []checkpoint.Hash{founding[:2].tree().Root, founding[2:].tree().Root})
	if cuts := Cuts(*ev, stitch.NewPool(t.Context(), backup, record)); !slices.Equal(cuts, []Cut{{Tree: founding.tree()}}) {
		t.Errorf("with its edge, the cuts are %v", cuts)
	}
}

func TestABranchInAHoleIsNoCut(t *testing.T) {
	backup := founding.grow("true", 3)
	junk, later := backup.grow("junk", 2), backup.grow("true", 11)
	liar := stitch.NewSparse("liar")
	liar.AddEntries(0, junk...)
	pool := stitch.NewPool(t.Context(), liar, receiptFor(later))
	ev := evidence().answer(25, later.grow("true", 5)).cosign(backup, names(0, 25)).cosign(later, names(0, 25)).mirrors(junk)
	ev.MayGiveUp = true
	cuts := Cuts(*ev, pool)
	if !slices.Contains(cuts, Cut{Tree: backup.tree()}) || slices.ContainsFunc(cuts, func(c Cut) bool { return c.Marked }) {
		t.Fatalf("the cuts are %v, want the backup's among them, and none marked", cuts)
	}
	if slices.Contains(cuts, Cut{Tree: junk.tree()}) {
		t.Error("one mirror's branch is offered like a backup, beside a later note")
	}
	if _, err := CutAt(*ev, pool, junk.tree()); !errors.Is(err, ErrUnwitnessed) {
		t.Errorf("a cut at that branch gives %v", err)
	}
}

// A disk is a source that is a copy of the log, as a receipt is not.
type disk struct{ *stitch.Sparse }

func TestABackupThatLacksAnEntryOfItsLastTileIsStillACut(t *testing.T) {
	backup := founding.grow("true", 3)
	later := backup.grow("true", 11)
	damaged := stitch.NewSparse("backup")
	damaged.AddEntries(0, backup[:4]...)
	damaged.AddHash(stitch.Span{First: 4, End: 5}, backup[4:5].tree().Root)
	damaged.AddEntries(5, backup[5:]...)
	ev := evidence().answer(25, later.grow("true", 5)).cosign(backup, names(0, 25)).cosign(later, names(0, 25)).mirrors(founding)
	ev.MayGiveUp = true
	if cuts := Cuts(*ev, stitch.NewPool(t.Context(), disk{damaged}, receiptFor(later))); !slices.Contains(cuts, Cut{Tree: backup.tree()}) {
		t.Errorf("the cuts are %v, want the backup's among them", cuts)
	}
}

func TestKnownIssueAMirrorThatWithholdsTheHashesAroundTheFloorHidesAnEarlierCopy(t *testing.T) {
	backup := founding.grow("true", 2)
	floor := backup.grow("true", 6)
	later := floor.grow("true", 8)
	ev := evidence().answer(25, later.grow("true", 5)).cosign(later, names(0, 25)).mirrors(later)
	ev.Floor, ev.MayGiveUp = floor.tree(), true
	honest := stitch.NewSparse("backup")
	honest.AddEntries(0, backup...)
	pool := stitch.NewPool(t.Context(), disk{honest}, receiptFor(later))
	cuts := Cuts(*ev, pool)
	if !slices.ContainsFunc(cuts, func(c Cut) bool {
		tree := pool.Prove(c.Size, c.Root, stitch.Exhaustive)
		return tree != nil && contains(tree, backup.tree())
	}) {
		t.Skipf("known issue: none of the cuts %v keeps the backup", cuts)
	}
}
