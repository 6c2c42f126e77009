package reading_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

// manyHoldings gives BETA 10.8.0.0/13 as 2,048 holdings, each with this many documents of evidence.
func manyHoldings(t *testing.T, documents int) *servertest.Registry {
	r := servertest.Sample(t)
	beta := r.View().State.HoldersByHandle("BETA")[0]
	var evidence []entry.Hash
	for i := range documents {
		evidence = append(evidence, entry.Hash{1, byte(i)})
	}
	var batch []server.Submission
	for i := range 2048 {
		op := &entry.Transfer{From: entry.Pool, To: beta, Range: servertest.Range(fmt.Sprintf("10.%d.%d.0/24", 8+i/256, i%256)), Evidence: evidence}
		batch = append(batch, server.Submission{Change: r.Change(op, "BETA", "registrar")})
	}
	for _, result := range r.Submit(t.Context(), batch) {
		if result.Outcome != api.Saved {
			t.Fatal(result.Reason)
		}
	}
	return r
}

func TestARecordOverManyHoldingsIsTheSameAtEveryAddress(t *testing.T) {
	testenv.Slow(t)
	for _, kind := range []entry.Kind{entry.KindHolding, entry.KindAssignment} {
		r := manyHoldings(t, 0)
		r.Describe("BETA", kind, "10.8.0.0/13", "netname", "WIDE")
		web, text := protocols(t, r)
		shows := func(first, last string, queries ...string) {
			t.Helper()
			for _, query := range queries {
				if got, want := text.listed(t, r, "-r -L "+query), first+" - "+last+" BETA"; !slices.Contains(got, want) {
					t.Errorf("%s gives %q, and not %q", query, got, want)
				}
				answer := web.proven(t, r, "/ip/"+query)
				if !strings.Contains(answer, `"startAddress":"`+first+`","endAddress":"`+last+`"`) || !strings.Contains(answer, `"handle":"BETA"`) {
					t.Errorf("/ip/%s gives %.400s", query, answer)
				}
			}
		}
		shows("10.8.0.0", "10.15.255.255", "10.8.0.1", "10.11.240.1", "10.15.255.1", "10.12.0.0/16", "10.8.0.0/13")
		order(r, "BETA", "ALPHA", "10.8.1.0/24")
		order(r, "BETA", "ALPHA", "10.15.7.0/24")
		shows("10.8.2.0", "10.15.6.255", "10.8.2.1", "10.12.0.1", "10.15.6.255", "10.12.0.0/16")
		shows("10.15.8.0", "10.15.255.255", "10.15.8.0", "10.15.200.1")
	}
}

func TestAnObjectWhoseHoldingsAreTooManyToProveIsWholeAndNamesNoHolder(t *testing.T) {
	testenv.Slow(t)
	r := manyHoldings(t, 128)
	r.Describe("BETA", entry.KindAssignment, "10.8.0.0/13", "netname", "WIDE")
	web, _ := protocols(t, r)
	answer := web.proven(t, r, "/ip/10.8.0.1")
	if !strings.Contains(answer, `"startAddress":"10.8.0.0","endAddress":"10.15.255.255"`) || strings.Contains(answer, `"handle":"BETA"`) {
		t.Errorf("got %.900s", answer)
	}
}

func TestOnlyALookupThatProvesManyHoldingsWaitsForATurn(t *testing.T) {
	r := manyHoldings(t, 0)
	r.Describe("BETA", entry.KindAssignment, "10.8.0.0/14", "netname", "WIDE")
	r.Describe("BETA", entry.KindAssignment, "10.12.0.0/22", "netname", "NARROW")
	r.Describe("BETA", entry.KindHolding, "10.14.0.0/15", "netname", "OWN")
	errNoTurn := errors.New("no turn")
	for address, want := range map[string]error{"10.8.0.1": errNoTurn, "10.12.1.1": nil, "10.14.0.1": nil} {
		lookup := reading.Begin(new(reading.Head), r.View().State, address)
		lookup.AwaitTurn = func() error { return errNoTurn }
		lookup.Covering(servertest.Range(address))
		if !errors.Is(lookup.Err(), want) || len(lookup.Proof()) > 64<<10 {
			t.Errorf("%s, after a proof of %d bytes: %v", address, len(lookup.Proof()), lookup.Err())
		}
	}
}
