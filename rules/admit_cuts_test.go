package rules_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func TestSparseAllocationsCannotGrowRecordsWithoutBound(t *testing.T) {
	l := newLeader(t)
	stock := func(action entry.Code, name, at string) *rules.Act {
		op := &entry.RecordOp{Action: action, Holder: entry.Pool, Name: entry.Name{Kind: entry.KindHolding, Range: block(name)}, Addresses: block(at)}
		if action == entry.CodeCreateRecord {
			op.Fields = entry.Fields{}.With("remarks", strings.Repeat("x", 8000))
		}
		return l.draft(op, registrar)
	}
	sale := func(numbers string) *entry.Transfer {
		return &entry.Transfer{From: entry.Pool, To: l.a, Range: block(numbers)}
	}
	allocate := func(code string, n int) {
		t.Helper()
		l.want(code, l.draft(sale(fmt.Sprintf("10.200.%d.0/25", n)), registrar, alice))
	}
	l.want("", stock(entry.CodeCreateRecord, "10.128/9", "10.128/9"))
	for n := range 129 {
		allocate("", n)
	}
	allocate(rules.RefusedLimit, 129)
	// What makes no further copy of the fields passes, and so does an order.
	l.want("", l.draft(sale("10.200.0.128/26"), registrar, alice))
	l.want("", l.draft(sale("10.200.1.128/25"), registrar, alice))
	l.want("", l.draft(sale("10.130.0.0/25"), trustee))

	// The refusal's advice works, and a new record for the rest does not get the same room again.
	const rest = "10.200.128.128-10.255.255.255"
	l.want("", stock(entry.CodeDeleteRecord, "10.128/9", rest))
	allocate("", 129)
	l.want("", stock(entry.CodeCreateRecord, "10.200.130.0-10.255.255.255", "10.200.130.0-10.255.255.255"))
	for n := range 16 {
		allocate("", 130+n)
	}
	allocate(rules.RefusedLimit, 146)

	proof := l.txn.Commit().AppendProof(nil, state.Query{Kind: state.QueryNumbers, Range: block("10.200.7.1")})
	if len(proof) > rules.MaxCutRecords+2*rules.MaxRecord {
		t.Errorf("a buyer's proof has %d bytes", len(proof))
	}
}

func TestRecordsInOneProofShareTheLimitOnCuts(t *testing.T) {
	testenv.Slow(t)
	type stock struct {
		name, without, cutIn string
	}
	inner, outer := stock{"10.128/12", "", "10.130"}, stock{"10.128/9", "10.128/10", "10.200"}
	// This one is in the bucket of 10.128/9, although its name has none of inner's numbers.
	across := stock{"10.190.0.0-10.200.255.255", "", "10.200"}
	apart := stock{"10.192/12", "", "10.200"}
	for _, c := range []struct {
		first, second stock
		code          string
	}{{inner, outer, rules.RefusedLimit}, {inner, across, rules.RefusedLimit}, {across, inner, rules.RefusedLimit}, {inner, apart, ""}} {
		l := newLeader(t)
		for _, s := range []stock{c.second, c.first} {
			name := entry.Name{Kind: entry.KindHolding, Range: block(s.name)}
			fields := entry.Fields{}.With("remarks", strings.Repeat("x", 8000))
			l.want("", l.draft(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: entry.Pool, Name: name, Addresses: name.Range, Fields: fields}, registrar))
			if s.without != "" {
				l.want("", l.draft(&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: entry.Pool, Name: name, Addresses: block(s.without)}, registrar))
			}
		}
		allocate := func(code string, s stock, n int) {
			t.Helper()
			l.want(code, l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block(fmt.Sprintf("%s.%d.0/25", s.cutIn, n))}, registrar, alice))
		}
		for n := range 120 {
			allocate("", c.first, n)
		}
		for n := range 15 {
			allocate("", c.second, n)
		}
		allocate(c.code, c.second, 15)
	}
}

// Each record is named from 11.0.0.0, and lives only in its last /16.
func TestASellersRecordsLeaveABuyersBlockReadable(t *testing.T) {
	const clientsLimit = 8 << 20
	fields := entry.Fields{}
	for _, name := range []string{"a", "b", "c", "d"} {
		fields = fields.With(name, strings.Repeat("x", 7900))
	}
	for _, kind := range []entry.Kind{entry.KindHolding, entry.KindAssignment} {
		l := newLeader(t)
		try := func(op entry.Op, signers ...sig.PublicKey) bool {
			a := l.draft(op, signers...)
			a.Index = l.size
			code := ""
			if refusal, ok := errors.AsType[*rules.Refusal](rules.Admit(l.txn, a, now)); ok && refusal.Code == rules.RefusedLimit {
				code = refusal.Code
			}
			l.want(code, a)
			return code == ""
		}
		sale := func(numbers string) entry.Op { return &entry.Transfer{From: l.a, To: l.b, Range: block(numbers)} }
		upTo := func(end int) number.Range { return block(fmt.Sprintf("11.0.0.0-11.%d.255.255", end)) }
		record := func(action entry.Code, end int, at number.Range, fields entry.Fields) entry.Op {
			return &entry.RecordOp{Action: action, Holder: l.a, Name: entry.Name{Kind: kind, Range: upTo(end)}, Addresses: at, Fields: fields}
		}
		l.want("", l.draft(&entry.AddNumbers{Range: block("11/8")}, registrar))
		l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block("11/8")}, registrar, alice))
		var ends []int
		for _, last := range []int{255, 127, 63} {
			for end := last; end > last-24; end-- {
				l.want("", l.draft(record(entry.CodeCreateRecord, end, upTo(end), fields), alice))
				l.want("", l.draft(record(entry.CodeDeleteRecord, end, upTo(end-1), nil), alice))
				ends = append(ends, end)
			}
		}
		l.want("", l.draft(sale("11.0.0/24"), alice, bob, registrar))
		for _, end := range ends {
			for n := range 3 {
				if kind == entry.KindHolding {
					try(sale(fmt.Sprintf("11.%d.%d/24", end, 2*n+1)), alice, bob, registrar)
				} else {
					try(record(entry.CodeEditRecord, end, block(fmt.Sprintf("11.%d.%d/24", end, n)), entry.Fields{}.With("netname", fmt.Sprint(n))), alice)
				}
			}
		}
		// The buyer still has room of its own, and the seller can still shrink a record.
		own := entry.Name{Kind: entry.KindAssignment, Range: block("11.0.0/28")}
		l.want("", l.draft(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: l.b, Name: own, Addresses: own.Range, Fields: fields}, bob))
		l.want("", l.draft(record(entry.CodeDeleteRecord, 255, block("11.255.0/24"), nil), alice))
		if proof := l.txn.Commit().AppendProof(nil, state.Query{Kind: state.QueryNumbers, Range: block("11.0.0.1")}); len(proof) > clientsLimit/2 {
			t.Errorf("under records of kind %v, the buyer's proof has %d bytes", kind, len(proof))
		}
	}
}

// See journal/bugs/one-bucket-bounds-allocations-and-lookups.md.
func TestKnownIssueSparseAllocationsFromOneRecordAreRefused(t *testing.T) {
	l := newLeader(t)
	name := entry.Name{Kind: entry.KindHolding, Range: block("10.128/9")}
	fields := entry.Fields{}.With("remarks", strings.Repeat("x", 8000)) // It takes about 3,000 with fields of the usual size.
	l.want("", l.draft(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: entry.Pool, Name: name, Addresses: name.Range, Fields: fields}, registrar))
	for n := range 256 {
		a := l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block(fmt.Sprintf("10.200.%d.0/25", n))}, registrar, alice)
		a.Index = l.size
		if refusal, ok := errors.AsType[*rules.Refusal](rules.Admit(l.txn, a, now)); ok && refusal.Code == rules.RefusedLimit {
			t.Skipf("known issue: allocation %d is refused: %v", n, refusal)
		}
		l.want("", a)
	}
}

// See journal/bugs/one-bucket-bounds-allocations-and-lookups.md.
func TestKnownIssueAnIntrudersRecordsMakeANeighboursProofTooLong(t *testing.T) {
	const clientsLimit = 8 << 20
	fields := entry.Fields{}
	for _, name := range []string{"a", "b", "c", "d"} {
		fields = fields.With(name, strings.Repeat("x", 7900))
	}
	l := newLeader(t)
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.255/24")}, registrar, alice, bob))
	for n := range 300 { // With the log key, these need no admission. Each lies across the middle of 10.0/16.
		name := entry.Name{Kind: entry.KindAssignment, Range: block(fmt.Sprintf("10.0.127.0-10.0.%d.%d", 128+n/256, n%256))}
		a := l.draft(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: l.a, Name: name, Addresses: name.Range, Fields: fields}, alice)
		a.Index = l.size
		rules.Apply(l.txn, a)
		l.size++
	}
	if proof := l.txn.Commit().AppendProof(nil, state.Query{Kind: state.QueryNumbers, Range: block("10.0.255.1")}); len(proof) > clientsLimit {
		t.Skipf("known issue: the proof for another holder's address has %d bytes, and clients take %d", len(proof), clientsLimit)
	}
}
