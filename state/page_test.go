package state

import (
	"bytes"
	"reflect"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// heavyHoldings is a state of n single addresses with 255 documents each. Every hundredth
// has a record, and as many records reach across several of them.
func heavyHoldings(n uint64) (s *State, records int) {
	x := Empty().Begin()
	x.PutHolder(entry.Pool, rules.Holder{})
	for i := range n {
		at := number.Single(number.IPv4, number.From64(i))
		x.PutHolding(rules.Holding{Range: at, Evidence: make([]rules.DocumentRef, 255)})
		if i%100 == 0 {
			across := number.Range{Family: number.IPv4, First: number.From64(i + 20), Last: number.From64(i + 130)}
			for _, name := range []entry.Name{{Range: at}, {Kind: entry.KindAssignment, Range: across}} {
				x.PutRecord(name, imported(name, nil))
				records++
			}
		}
	}
	return x.Commit(), records
}

func TestHoldingsCannotMakeOneHugePage(t *testing.T) {
	s, records := heavyHoldings(2400)
	q := Query{Kind: QueryInside, Range: number.IPv4.All()}
	if size := len(s.AppendProof(nil, q)); size > 2*cutPageBytes {
		t.Fatalf("the first page has %d bytes", size)
	}
	var want []entry.Name
	for name := range s.Records(q.Range) {
		want = append(want, name)
	}
	got := describe(ask(t, s, q).Records, func(r Record) any { return r.Name })
	same(t, "the records of all pages", got, describe(want, func(n entry.Name) any { return n }))
	same(t, "their number", len(got), records)
}

// Release 0.4.0 proves and verifies every page as if no number of holdings could end it.
func TestAPageThatOlderClientsCanReadIsProvenAsTheyExpect(t *testing.T) {
	s, _ := heavyHoldings(600)
	q := Query{Kind: QueryInside, Range: number.IPv4.All()}
	whole, _ := s.appendPage(nil, q, 0)
	if len(whole) < 2*cutPageBytes || !bytes.Equal(s.AppendProof(nil, q), whole) {
		t.Fatalf("a page of %d bytes is not served whole", len(whole))
	}
	if a, err := Verify(s.Root(), q, whole); err != nil || a.Next != nil {
		t.Fatalf("the whole page: %v", err)
	}
}

func TestACutPageCannotPassForTheLast(t *testing.T) {
	s, _ := heavyHoldings(1200)
	q := Query{Kind: QueryInside, Range: number.IPv4.All()}
	cut := s.AppendProof(nil, q)
	if _, err := Verify(s.Root(), q, cut[1:]); cut[0] != cutPage || err == nil {
		t.Error("a cut page verifies without its mark")
	}
	q.Range = number.Single(number.IPv4, number.From64(7))
	if _, err := Verify(s.Root(), q, s.AppendProof([]byte{cutPage}, q)); err == nil {
		t.Error("a whole page verifies with the mark")
	}
}

func TestTheNextPageStartsJustWhereACutOneEnded(t *testing.T) {
	const holdings = 1300
	for _, kind := range []entry.Kind{entry.KindHolding, entry.KindAssignment} {
		x := Empty().Begin()
		x.PutHolder(entry.Pool, rules.Holder{})
		for i := range uint64(holdings) {
			name := entry.Name{Kind: kind, Range: number.Single(number.IPv4, number.From64(i))}
			x.PutHolding(rules.Holding{Range: name.Range, Evidence: make([]rules.DocumentRef, rules.MaxEvidence)})
			x.PutRecord(name, imported(name, nil))
		}
		s := x.Commit()
		listed, cut := uint64(0), 0
		for q := (&Query{Kind: QueryInside, Range: number.IPv4.All(), Limit: MaxLimit}); q != nil; {
			proof := s.AppendProof(nil, *q)
			proven, err := Verify(s.Root(), *q, proof)
			if err != nil {
				t.Fatal(err)
			}
			if local, err := s.Lookup(*q); err != nil || !reflect.DeepEqual(local.Next, proven.Next) {
				t.Fatalf("after %d records, a lookup and its proof lead to different pages: %v", listed, err)
			}
			for _, r := range proven.Records {
				if r.Range.First != number.From64(listed) {
					t.Fatalf("%s comes after %d records", r.Name, listed)
				}
				listed++
			}
			if proof[0] == cutPage {
				cut++
			}
			q = proven.Next
		}
		if listed != holdings || cut == 0 {
			t.Errorf("%d records are listed, with %d cut pages", listed, cut)
		}
	}
}
