package rules_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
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
