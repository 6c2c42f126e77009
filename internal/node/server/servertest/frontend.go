package servertest

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
)

// Front serves another protocol for backend on loopback, and returns its host:port.
func Front(t testing.TB, backend server.Backend, limits server.Limits, frontend func(net.Listener) server.Frontend) string {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := server.New(backend, server.Config{Limits: limits, Logger: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- frontend(ln)(ctx, s) }()
	t.Cleanup(func() {
		stop()
		if <-done != nil {
			t.Error("the frontend failed")
		}
	})
	return ln.Addr().String()
}

// Describe creates a record for a member, from pairs of names and values.
func (r *Registry) Describe(handle string, kind entry.Kind, numbers string, pairs ...string) {
	r.t.Helper()
	values := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		values[pairs[i]] = pairs[i+1]
	}
	name := entry.Name{Kind: kind, Range: Range(numbers)}
	signers := []string{handle}
	if kind == entry.KindHolding { // which may have the registry's facts
		signers = append(signers, "registrar")
	}
	op := &entry.RecordOp{
		Action:    entry.CodeCreateRecord,
		Holder:    r.View().State.HoldersByHandle(handle)[0],
		Name:      name,
		Addresses: name.Range,
		Fields:    entry.NewFields(values),
	}
	r.Store(op, op.Fields, signers...)
}

// Store is Do for an op that writes the given fields. If one breaks its standard,
// it logs op unchecked, as a leader of an earlier release did.
func (r *Registry) Store(op entry.Op, written entry.Fields, signers ...string) {
	r.t.Helper()
	for name, value := range written.All() {
		if !fields.Valid(name, value) {
			change := r.Change(op, signers...)
			r.Forge(change, change)
			return
		}
	}
	r.Do(op, signers...)
}

// Sample returns a registry with something of everything that readers show.
// ALPHA has 10.1.0.0/16, 2001:db8::/32 and AS64496-AS64499, and BETA 10.2.0.0/16.
func Sample(t testing.TB) *Registry { return SampleUnder(t, rules.Version) }

// SampleUnder is Sample, under a version of the rules.
func SampleUnder(t testing.TB, version uint32) *Registry {
	r := NewUnder(t, version)
	alpha := r.Member("ALPHA", "10.1.0.0/16")
	r.Member("BETA", "10.2.0.0/16")
	for _, numbers := range []string{"2001:db8::/32", "AS64496-AS64499"} {
		r.Do(&entry.AddNumbers{Range: Range(numbers)}, "registrar")
		r.Do(&entry.Transfer{From: entry.Pool, To: alpha, Range: Range(numbers)}, "ALPHA", "registrar")
	}
	r.Do(&entry.SetFields{Holder: alpha, Fields: entry.NewFields(map[string]string{
		"name":          "Alpha Networks",
		"abuse-mailbox": "abuse@alpha.example",
		"e-mail":        "noc@alpha.example",
		"address":       "1 Rua São João\nLisboa",
	})}, "ALPHA", "registrar")
	r.Describe("ALPHA", entry.KindHolding, "10.1.0.0/16", "netname", "ALPHA-NET", "country", "pt", "created", "2020-02-03")
	r.Describe("ALPHA", entry.KindAssignment, "10.1.0.0/20", "netname", "REGION")
	r.Describe("ALPHA", entry.KindAssignment, "10.1.1.0/24", "netname", "TOWN")
	r.Describe("ALPHA", entry.KindAssignment, "10.1.1.0-10.1.1.11", "netname", "SHOP", "abuse-mailbox", "abuse@shop.example")
	r.Describe("ALPHA", entry.KindAssignment, "10.1.32.0/24", "netname", "FARM")
	r.Describe("ALPHA", entry.KindAssignment, "2001:db8:1::/48", "netname", "SIX")
	return r
}
