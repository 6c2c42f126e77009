package watch

import (
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// positionAfter returns where a watch stops that reads a sale on a copy of the registry, and then runs once more.
func positionAfter(t *testing.T, branch *servertest.Registry, sale *entry.Transfer) Position {
	w := newResumer(t, branch)
	branch.Do(sale, "ALICE", "THIEF", "registrar")
	w.wantFlagged()
	w.wantFlagged()
	return w.position
}

func TestAnEarlierRunsSaleThatIsUndoneAndHiddenIsNamed(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	stopped, undone := positionAfter(t, r.Clone(), op), logVoided(r, op)
	w := newResumer(t, r, undone.Index)
	w.position = stopped
	w.recover(r, undone)
	stealUnnamed(r, alice, thief, "10.1.5.0/24")
	w.flagged()
	if !w.warned("10.1.5.0/24") {
		t.Errorf("it warned %q", w.warnings)
	}
}

func TestAnEarlierRunsSaleThatStandsIsNotNamed(t *testing.T) {
	r, alice, buyer, _ := aliceAndThief(t)
	w := newResumer(t, r)
	r.Do(&entry.Transfer{From: alice, To: buyer, Range: servertest.Range("10.1.5.0/24")}, "ALICE", "THIEF", "registrar")
	w.wantFlagged()
	w.recover(r, logVoided(r, &entry.Transfer{From: entry.Pool, To: buyer, Range: servertest.Range("10.9.0.0/24")}))
	r.Do(&entry.Transfer{From: buyer, To: entry.Pool, Range: servertest.Range("10.1.5.0/24")}, "THIEF", "registrar")
	w.wantFlagged()
	if len(w.warnings) > 0 {
		t.Errorf("it warned %q", w.warnings)
	}
}

func TestATheftIsFlaggedAfterTheBranchOfAnEarlierRunsSaleWasGivenUp(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	w, branch := newResumer(t, r), r.Clone()
	w.position = positionAfter(t, branch, &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")})
	r.Recover(func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: uint64(branch.View().Tree.N), Root: branch.View().Tree.Hash}}
		record.QuarantineRoot = verdict.List{}.Root()
	})
	w.wantFlagged(stealUnnamed(r, alice, thief, "10.1.5.0/24"))
	if w.position.Held != "10.1.0.0/16" {
		t.Errorf("it stopped at %s", w.position)
	}
}

func TestAPositionWithVeryManySalesFitsAndLosesNone(t *testing.T) {
	var sold []sale
	for i := range uint64(10 * maxSold) {
		sold = append(sold, sale{index: i + 1, stamp: entry.Stamp{Seen: i, Seq: 7}, order: i%2 == 0, numbers: servertest.Range("2001:db8::/48")})
	}
	sold = append(sold, sale{index: 9000, withdrawn: entry.ID{1}})
	o := overflow{t.TempDir()}
	p, err := Position{Epoch: 1, Next: 9999}.withSold(o, sold)
	if err != nil || len(p.String()) > 100*maxSold {
		t.Fatalf("the position has %d bytes: %v", len(p.String()), err)
	}
	if p, err = ParsePosition(p.String()); err != nil {
		t.Fatal(err)
	}
	if l, err := p.lists(o); err != nil || !slices.Equal(l.sold, sold) {
		t.Errorf("it kept %d sales: %v", len(l.sold), err)
	}
	if l, err := p.lists(overflow{t.TempDir()}); err != nil || !l.missingSold || !slices.Equal(l.sold, sold[len(sold)-maxSold:]) {
		t.Errorf("without its file it kept %d sales: %v", len(l.sold), err)
	}
}
