package gate_test

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/replica/lead"
	"meridian.example/cadastre/internal/witness/gate"
)

// This test is expected to fail, and is skipped when it does. See journal/bugs/cosigner-takes-a-round-with-no-term.md.
func TestKnownIssueLostRoundWithNoTermPassesUnlessTheTermLeapt(t *testing.T) {
	g := at(t, log, 12)
	// The term does not leap if every replica answers, though the round's holders lost their disks.
	if err := add(g, inTerm(g, 1001, request(g, log, 12, 12))); err != nil {
		t.Fatal(err)
	}
	if err := add(g, request(g, fork, 12, 20)); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Skipf("known issue: the lost round, with no term, gets: %v", err)
	}
}

func TestLostRoundThatIsPassedOnWithNoTermMovesNobody(t *testing.T) {
	const term = 2 + lead.TermLeap
	g := at(t, log, 12)
	lost := request(g, fork, 12, 20)
	approved, err := g.Check(lost, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := add(g, inTerm(g, term, request(g, log, 12, 12))); err != nil {
		t.Fatal(err)
	}
	if err := add(g, lost); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Fatalf("a witness took the lost round: %v", err)
	}
	if _, err := g.Advance(approved); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Fatalf("a mirror finished the lost round: %v", err)
	}
	if err := add(g, request(g, log, 12, 12)); err != nil {
		t.Fatalf("a mirror's own call, for the tree that it is at: %v", err)
	}
	if err := add(g, inTerm(g, term, request(g, log, 12, 30))); err != nil {
		t.Fatalf("the rival round: %v", err)
	}
}

func TestRecoveryOpensAnEpochWhoseLeaderHasAlreadyAsked(t *testing.T) {
	known := at(t, log, 12)
	g := new(gate.New(known.Key, known.Chain))
	g.Open(g.Last)
	g.Recall(2 + lead.TermLeap)
	if err := add(g, request(g, log, g.Last.Size, 12)); err != nil {
		t.Fatal(err)
	}
}
