package gate_test

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/gate"
)

func TestLostRoundThatIsPassedOnWithNoTermMovesNobody(t *testing.T) {
	// The term does not leap if every replica answers, though the round's holders lost their disks.
	for _, term := range []uint64{1001, 2 + lead.TermLeap} {
		passOnLostRound(t, term)
	}
}

func passOnLostRound(t *testing.T, term uint64) {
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
