package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
)

// ask joins all the verified pages of an answer, passing each query as text.
func ask(t *testing.T, s *State, q Query) *Answer {
	t.Helper()
	q, err := ParseQuery(q.String())
	if err != nil {
		t.Fatal(err)
	}
	a, err := Verify(s.Root(), q, s.AppendProof(nil, q))
	if err != nil {
		t.Fatalf("%s: %v", q, err)
	}
	direct, _ := s.Lookup(q)
	same(t, "the unproven answer", direct, a)
	if a.Next != nil {
		rest := ask(t, s, *a.Next)
		a.Records, a.Holdings = append(a.Records, rest.Records...), append(a.Holdings, rest.Holdings...)
		if q.Kind == QueryHolder {
			a.Holder.Contacts = append(a.Holder.Contacts, rest.Holder.Contacts...)
		}
	}
	return a
}

func describe[T any](list []T, f func(T) any) (out []string) {
	for _, x := range list {
		out = append(out, fmt.Sprint(f(x)))
	}
	return out
}

func shown(list []Holding) []string {
	return describe(list, func(h Holding) any { return []any{h.Range, h.Holder} })
}

func stored(list []rules.Holding) []string {
	return describe(list, func(h rules.Holding) any { return []any{h.Range, h.Holder} })
}

func (w *world) checkNumbers(t *testing.T, s *State, r number.Range, limit int) {
	a := ask(t, s, Query{Kind: QueryNumbers, Range: r, Limit: limit})
	want := w.overlapping(r)
	if contained := len(want) == 1 && want[0].Range.Contains(r); contained != (a.Holding != nil) {
		t.Fatalf("%s: got holding %v of %v", r, a.Holding, want)
	} else if contained {
		a.Holdings = append(a.Holdings, *a.Holding)
		same(t, "holder", a.Holder.ID, want[0].Holder)
	}
	same(t, "holdings of "+r.String(), shown(a.Holdings), stored(want))
	if a.Holder != nil {
		held := slices.DeleteFunc(want, func(h rules.Holding) bool { return h.Holder != a.Holder.ID })
		var ranges []number.Range
		for _, h := range held {
			ranges = append(ranges, h.Range)
		}
		same(t, "numbers that the named holder lacks", r.Without(ranges), []number.Range{})
	}

	var covering, inside []string
	for _, name := range w.names(r) {
		for p := range w.records[name].Pieces(name) { // here, live pieces never abut
			if text := fmt.Sprint([]any{name, p.Range, p.Cell.Open().Fields.Map()}); p.Cell.Live() && p.Range.Contains(r) {
				covering = append(covering, text)
			} else if p.Cell.Live() && r.Contains(p.Range) {
				inside = append(inside, text)
			}
		}
	}
	text := func(rec Record) any { return []any{rec.Name, rec.Range, rec.Fields} }
	same(t, "covering "+r.String(), slices.Sorted(slices.Values(describe(a.Records, text))), slices.Sorted(slices.Values(covering)))
	same(t, "inside "+r.String(), describe(ask(t, s, Query{Kind: QueryInside, Range: r, Limit: limit}).Records, text), inside)
}

func (w *world) checkHolder(t *testing.T, s *State, id entry.HolderID, limit int) {
	var held []rules.Holding
	for _, f := range number.Families {
		held = append(held, slices.DeleteFunc(w.overlapping(f.All()), func(h rules.Holding) bool { return h.Holder != id })...)
	}
	same(t, "holdings", shown(ask(t, s, Query{Kind: QueryHoldings, Holder: id, Limit: limit}).Holdings), stored(held))

	var keys []string
	for i := range 6 {
		if key := (sig.PublicKey{byte(i)}); w.contacts[contactName{id, key}].Live {
			keys = append(keys, key.String())
		}
	}
	contacts := ask(t, s, Query{Kind: QueryHolder, Holder: id, Limit: limit}).Holder.Contacts
	same(t, "contacts", describe(contacts, func(c Contact) any { return c.Key }), keys)

	var named []entry.HolderID
	for i := range byte(3) {
		if strings.EqualFold(w.holders[entry.HolderID{i}].Handle(), "a") {
			named = append(named, entry.HolderID{i})
		}
	}
	a := ask(t, s, Query{Kind: QueryHolder, Handle: "a", Limit: limit})
	if a.Holder != nil {
		a.Ambiguous = append(a.Ambiguous, a.Holder.ID)
	}
	same(t, "holders of a handle", a.Ambiguous, named)
	same(t, "whether one is chosen", a.Holder != nil, len(named) == 1)
	same(t, "the index of handles", s.HoldersByHandle("A"), named)
}

func TestProvenAnswersMatchASearchOfEverything(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(15) {
		w := newWorld(seed)
		for range 250 {
			s, limit := w.txn.Commit(), w.rng.IntN(4)
			w.checkNumbers(t, s, w.someRange(), limit)
			w.checkHolder(t, s, w.someHolder(), limit)
			w.step()
		}
		same(t, "trustees", ask(t, w.txn.Commit(), Query{Kind: QueryMeta}).Meta.Trustees, w.meta.Trustees)
	}
	if a := ask(t, Empty(), Query{Kind: QueryHoldings}); a.Holder != nil {
		t.Error("the empty state has a pool")
	}
}

func TestMostSpecificIsSmallestThenLowestThenAssignment(t *testing.T) {
	x := newWorld(1).txn
	want := []entry.Name{
		{Kind: entry.KindAssignment, Range: parse("10.0.0.6-10.0.0.9")},
		{Kind: entry.KindAssignment, Range: parse("10.0.0.8/30")},
		{Kind: entry.KindAssignment, Range: parse("10.0.0.0/8")}, // what is left of it is 10.0.0.0/25
		{Kind: entry.KindAssignment, Range: parse("10.0.0.0/24")},
		{Kind: entry.KindHolding, Range: parse("10.0.0.0/24")},
	}
	for _, name := range want {
		x.PutRecord(name, imported(name, nil))
	}
	x.PutRecord(want[2], new(rules.Editor).Drop(want[2], x.Record(want[2]), []number.Range{parse("10.0.0.128-10.255.255.255")}, 9))
	a := ask(t, x.Commit(), Query{Kind: QueryNumbers, Range: parse("10.0.0.8")})
	same(t, "order", describe(a.Records, func(r Record) any { return r.Name }), want)
}

func TestTombstonesCannotMakeOneHugeProof(t *testing.T) {
	x, all := Empty().Begin(), []number.Range{number.IPv4.All()}
	for i := range uint64(30000) {
		name := entry.Name{Range: number.Single(number.IPv4, number.From64(i))}
		if x.PutRecord(name, imported(name, nil)); i < 29999 {
			x.PutRecord(name, new(rules.Editor).Drop(name, x.Record(name), all, 9))
		}
	}
	s, q := x.Commit(), Query{Kind: QueryInside, Range: all[0]}
	if first, _ := s.Lookup(q); first.Next == nil || len(ask(t, s, q).Records) != 1 {
		t.Error("want several pages, with one record in all")
	}
}

// The thief holds the log key, and so can have any root cosigned.
func TestHostileRootGivesNoNumberTwoHolders(t *testing.T) {
	victim, thief := entry.HolderID{1}, entry.HolderID{2}
	block, part := parse("10.0.0.0/16"), parse("10.0.1.0/24")
	raw := func(r number.Range) []byte {
		it := item{heldName(r), appendHolding(nil, rules.Holding{Holder: thief})}
		return append(it.appendHead(nil), it.body...)
	}
	var key keyBuffer
	for name, forge := range map[string]func(x *Txn){
		"holding inside":          func(x *Txn) { x.PutHolding(rules.Holding{Range: part, Holder: thief}) },
		"holding around":          func(x *Txn) { x.PutHolding(rules.Holding{Range: parse("10.0.0.0/8"), Holder: thief}) },
		"holding across":          func(x *Txn) { x.PutHolding(rules.Holding{Range: parse("9.255.255.0-10.0.1.9"), Holder: thief}) },
		"holding in same bucket":  func(x *Txn) { x.PutHolding(rules.Holding{Range: parse("10.0.1.0-10.0.200.0"), Holder: thief}) },
		"holding filed elsewhere": func(x *Txn) { x.put(key.numbers(parse("10.1.0.0/24")), raw(parse("10.0.0.0/15"))) },
		"holding filed too high":  func(x *Txn) { x.put(key.numbers(parse("10.0.0.0/8")), raw(part)) },
		"holding above the space": func(x *Txn) { x.put(trie.Key{}, raw(part)) },
		"lying index":             func(x *Txn) { x.put(key.held(thief, block)) },
		"malformed index":         func(x *Txn) { x.put(key.join(spaceHeld, thief[:], []byte{4})) },
	} {
		x := newWorld(1).txn
		x.PutHolding(rules.Holding{Range: block, Holder: victim})
		forge(x)
		s, rejected := x.Commit(), 0
		var accepted []Holding
		for _, text := range []string{
			"10.0.1.1", "10.0.1.0/24", "10.0.0.0/16", "10.0.0.0/8", "10.0.255.0", "10.1.0.1", "9.255.255.1", "0.0.0.0/0",
			"holdings:" + victim.String(), "holdings:" + thief.String(),
		} {
			q, _ := ParseQuery(text)
			a, err := Verify(s.Root(), q, s.AppendProof(nil, q))
			if errors.Is(err, trie.ErrProof) {
				rejected++
			} else if accepted = append(accepted, a.Holdings...); a.Holding != nil {
				accepted = append(accepted, *a.Holding)
			}
		}
		for _, a := range accepted {
			if slices.ContainsFunc(accepted, func(b Holding) bool { return a.Range.Overlaps(b.Range) && a.Holder != b.Holder }) {
				t.Errorf("%s: %s was given two holders", name, a.Range)
			}
		}
		if rejected == 0 {
			t.Errorf("%s: no query noticed", name)
		}
	}
}

func TestProofForAWiderQueryCannotHideAnAssignment(t *testing.T) {
	x := newWorld(1).txn
	x.PutHolding(rules.Holding{Range: parse("10.0.0.0/16")})
	name := entry.Name{Kind: entry.KindAssignment, Range: parse("10.0.1.0/24")}
	x.PutRecord(name, imported(name, nil))
	s := x.Commit()
	proof := s.AppendProof(nil, Query{Kind: QueryNumbers, Range: parse("10.0.0.0/16")})
	if _, err := Verify(s.Root(), Query{Kind: QueryNumbers, Range: parse("10.0.1.1")}, proof); !errors.Is(err, trie.ErrProof) {
		t.Errorf("got %v", err)
	}
}

func TestQueriesAreReadAsPeopleTypeThem(t *testing.T) {
	digits := strings.Repeat("1", 64)
	for text, want := range map[string]string{
		" 192.0.2.7/24 ": "192.0.2.0/24", "as 64496": "AS64496", "64496": "AS64496", "2001:DB8::1": "2001:db8::1",
		"192.0.2.1 - 192.0.2.9": "192.0.2.1-192.0.2.9", "ORG-X1": "holder:ORG-X1", "holder 310248": "holder:310248", digits: "holder:" + digits,
		"Inside: 10/8 limit=5": "inside:10.0.0.0/8 limit=5", "meta:": "meta:", "ASTRA": "holder:ASTRA",
		"": "", "10.0.0.300": "", "AS4294967296": "", "inside:x": "", "holder:": "", "meta:x": "", "10.0.0.1 limit=1001": "", "10.0.0.1 after=00": "",
	} {
		if q, err := ParseQuery(text); (err != nil) != (want == "") || err == nil && q.String() != want {
			t.Errorf("%q: got %q, %v; want %q", text, q, err, want)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("inside:10.0.0.0/8 after=01040a0000000a0000ff limit=3")
	f.Add("holdings:a")
	w := newWorld(1)
	for range 100 {
		w.step()
	}
	s := w.txn.Commit()
	f.Fuzz(func(t *testing.T, text string) {
		if q, err := ParseQuery(text); err == nil {
			if _, err := Verify(s.Root(), q, s.AppendProof(nil, q)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// FuzzHostileValue plants any bytes at any key, under a root that matches.
func FuzzHostileValue(f *testing.F) {
	f.Add([]byte{4, 0, 0, 0, 0}, uint8(34), []byte{2, 4, 0, 0, 0, 0, 0, 0, 0, 63, 1, 1})
	f.Add([]byte{spaceHolder, 1}, uint8(255), []byte{1})
	w := newWorld(1)
	for range 100 {
		w.step()
	}
	base := w.txn.Commit()
	f.Fuzz(func(t *testing.T, key []byte, bits uint8, value []byte) {
		x := base.Begin()
		x.put(trie.Key{Bytes: append(key, make([]byte, 64)...), Bits: 2 * int(bits)}, value)
		s := x.Commit()
		for _, text := range []string{"0.0.0.1", "::/0", "inside:0.0.0.0/0", "inside:::/0", "holder:a", "holdings:b", "holdings:" + entry.Pool.String(), "meta:"} {
			q, _ := ParseQuery(text)
			_, direct := s.Lookup(q)
			if _, err := Verify(s.Root(), q, s.AppendProof(nil, q)); direct != nil && err == nil {
				t.Fatalf("%s: the verifier missed: %v", q, direct)
			}
		}
	})
}
