package gate_test

import (
	"net/http"
	"net/url"
	"testing"

	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
)

func inTerm(g *gate.Gate, number uint64, req gate.Request) gate.Request {
	req.Term = gate.NewTerm(number, g.Chain.Current().Origin, g.Key, tt.Key("log-1"))
	return req
}

func TestRequestOfAnEarlierLeaderIsRefused(t *testing.T) {
	g := at(t, log, 12)
	heldUp := inTerm(g, 5, request(g, fork, 12, 20))
	approved, err := g.Check(heldUp, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := add(g, inTerm(g, 6, request(g, log, 3, 12))); gate.StatusOf(err) != http.StatusConflict {
		t.Fatal(err) // its term counts all the same
	}
	if latest, ok := gate.AtOf(add(g, heldUp), http.StatusPreconditionFailed); !ok || latest != 6 {
		t.Fatal(latest, ok)
	}
	if _, err := g.Advance(approved); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Fatalf("a mirror finished the earlier leader's round: %v", err)
	}
	if _, err := g.Check(inTerm(g, 6, request(g, log, 12, 30)), approved); err != nil {
		t.Fatalf("the earlier leader's pending checkpoint bars the next: %v", err)
	}
	if err := push(g, log, 30); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Fatalf("a plain tlog-witness request: %v", err)
	}
}

func TestTermForAnotherCosignerShutsOutNobody(t *testing.T) {
	g := at(t, log, 12)
	passedOn := request(g, log, 12, 12)
	passedOn.Term = gate.NewTerm(1<<60, g.Chain.Current().Origin, tt.Key("witness-1").Public(), tt.Key("log-1"))
	if err := add(g, passedOn); gate.StatusOf(err) != http.StatusForbidden {
		t.Fatal(err)
	}
	if err := add(g, inTerm(g, 2, request(g, log, 12, 20))); err != nil {
		t.Fatal(err)
	}
}

func FuzzParseTerm(f *testing.F) {
	f.Add(gate.NewTerm(7, "origin", tt.Key("witness-0").Public(), tt.Key("log-1")).Query())
	parse := func(query string) (gate.Term, error) {
		u, err := url.Parse("/" + query)
		if err != nil {
			return gate.Term{}, err
		}
		return gate.ParseTerm(u.Query())
	}
	f.Fuzz(func(t *testing.T, query string) {
		if term, err := parse(query); err == nil && term.Number != 0 {
			if again, err := parse(term.Query()); again != term {
				t.Fatal(term, again, err)
			}
		}
	})
}
