package client_test

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/state"
)

func TestHolderOfMoreThanAPageOfHoldingsIsFound(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	for i := range state.MaxLimit/2 + 1 { // each splits the holding twice
		evidence := entry.NewDocument(nil)
		part := servertest.Range(fmt.Sprintf("10.1.%d.%d/27", i/4, i%4*64))
		must(c.Do(t.Context(), &entry.AddEvidence{Holder: alice, Range: part, Document: evidence.Hash()}, keys("ALICE"), evidence))
	}
	block := servertest.Range("10.1.0.0/16")
	if id, err := c.HolderOf(t.Context(), block); id != alice {
		t.Errorf("the holder is %s: %v", id, err)
	}
	holder, extent, err := c.SoleHolder(t.Context(), must(c.Find(t.Context(), "10.1.0.0/16")))
	if holder == nil || holder.Handle != "ALICE" || extent != block {
		t.Errorf("the holder is %v, of %s: %v", holder, extent, err)
	}
	if id, err := c.HolderOf(t.Context(), servertest.Range("10.1.0.0-10.2.0.0")); err == nil {
		t.Errorf("%s is said to hold a number of the pool's", id)
	}
}

func TestAssignmentAcrossAnEdgeIsFoundInAllItsPieces(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	for _, block := range []string{"10.1.0.250-10.1.1.9", "10.1.1.250-10.1.2.9", "10.1.0.0/22", "10.1.1.16/28", "10.1.3.0/28"} {
		r.Do(assignment(alice, block), "ALICE")
	}
	split := assignment(alice, "10.1.0.250-10.1.1.9")
	split.Action, split.Addresses, split.Fields = entry.CodeEditRecord, servertest.Range("10.1.1.4/30"), entry.Fields{}.With("netname", "PART")
	r.Do(split, "ALICE")
	c, within := open(t, r.Trust, t.TempDir(), r.URL()), servertest.Range("10.1.1.0/24")
	if pieces, count := must(c.Assignments(t.Context(), within)), must(c.CountAssignments(t.Context(), within)); len(pieces) != 6 || count != 4 {
		t.Errorf("found %d assignments in %d pieces, want 4 in 6", count, len(pieces))
	}
}
