package reading

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/internal/web/bridge/bridgetest"
	"meridian.example/cadastre/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// openAt is a tab whose registry is at some addresses.
func openAt(t *testing.T, r *servertest.Registry, dir string, at trust.Addresses) *Reader {
	reader := must(Open(r.Trust.WithAddresses(at), dir, Site{}))
	t.Cleanup(reader.client.Close)
	return reader
}

func open(t *testing.T, r *servertest.Registry, dir string) *Reader {
	return openAt(t, r, dir, trust.Addresses{Replicas: []string{servertest.Serve(t, r, server.Config{Index: r.Index()})}})
}

func TestTheScriptsTypesAreThoseOfGo(t *testing.T) {
	bridgetest.CheckTypes(t, "../page", "ReadingCalls", open(t, servertest.New(t), t.TempDir()).Calls())
}

func TestEachKindOfLookupSaysWhatItFound(t *testing.T) {
	r := servertest.Sample(t)
	reader := open(t, r, t.TempDir())
	for query, want := range map[string]struct {
		kind, summary     string
		holdings, records int
	}{
		" 10.1.1.5 ":         {"numbers", "Alpha Networks (ALPHA) holds 10.1.0.0/16, which includes 10.1.1.5.", 1, 4},
		"10.200.0.1":         {"numbers", "is in the registry's pool", 1, 0},
		"192.0.2.1":          {"numbers", "Nothing is registered", 0, 0},
		"10.0.0.0/14":        {"numbers", "No one holder has all", 4, 0},
		"inside:10.1.0.0/16": {"inside", "The records and routes of", 0, 5},
		"inside:10.2.0.0/16": {"inside", "No record lies inside", 0, 0},
		"alpha":              {"holder", "with its contacts", 3, 0},
		"holdings:BETA":      {"holdings", "The numbers that BETA holds", 1, 0},
		"NOBODY":             {"other", "No holder has the handle", 0, 0},
	} {
		l := must(reader.lookup(t.Context(), LookupRequest{Query: query}))
		if l.Kind != want.kind || !strings.Contains(l.Summary, want.summary) || len(l.Holdings) != want.holdings || len(l.Records) != want.records {
			t.Errorf("%q is of kind %s, with %d holdings and %d records: %s", query, l.Kind, len(l.Holdings), len(l.Records), l.Summary)
		}
		if w := l.Proof.Witnesses; len(w.Signed) != 5 || w.Quorum != 4 || l.Proof.AgeSeconds == nil {
			t.Errorf("%q has the proof %+v", query, l.Proof)
		}
	}
	if _, err := reader.lookup(t.Context(), LookupRequest{Query: "10.1.0.0/33"}); bridge.KindOf(err) != bridge.Input {
		t.Errorf("a bad prefix gives: %v", err)
	}
}

func TestARouteIsShownOnlyWhileItIsInForce(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("ALPHA", entry.KindHolding, "10.1.64.0/23", "route-as64496", "max-length 24")
	reader := open(t, r, t.TempDir())
	routesIn := func(query string) (all []Route) {
		for _, routing := range must(reader.lookup(t.Context(), LookupRequest{Query: query})).Routing {
			all = append(all, routing.Routes...)
		}
		return all
	}
	queries := []string{"10.1.64.1", "inside:10.1.0.0/16", "inside:10.1.64.0/23"}
	for _, query := range queries {
		if got := routesIn(query); !slices.Equal(got, []Route{{"10.1.64.0/23", "AS64496", 24}}) {
			t.Errorf("%s has the routes %v", query, got)
		}
	}
	holders := r.View().State.HoldersByHandle
	r.Do(&entry.Transfer{From: holders("ALPHA")[0], To: holders("BETA")[0], Range: servertest.Range("10.1.65.0/24")}, "ALPHA", "BETA", "registrar")
	for _, query := range append(queries, "inside:10.1.64.0/24") {
		if got := routesIn(query); got != nil {
			t.Errorf("after half is sold, %s has the routes %v", query, got)
		}
	}
}

func TestAnAnswerSaysIfItIsOldOrFromTheFuture(t *testing.T) {
	for shift, check := range map[time.Duration]func(Lookup) bool{
		-time.Hour: func(l Lookup) bool { return *l.Proof.AgeSeconds >= 3600 },
		time.Hour:  func(l Lookup) bool { return l.Proof.AgeSeconds == nil && l.Warnings[0].Kind == "clock" },
	} {
		r := servertest.New(t)
		r.Clock = func() time.Time { return time.Now().Add(shift) }
		r.Member("ALICE", "10.1.0.0/16")
		if l := must(open(t, r, t.TempDir()).lookup(t.Context(), LookupRequest{Query: "ALICE"})); !check(l) {
			t.Errorf("signed %s from now: %+v, %v", shift, l.Proof, l.Warnings)
		}
	}
}

func TestAHistoryHasNamesAndLeavesSignedValuesAlone(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	r.Describe("ALICE", entry.KindAssignment, "10.1.1.0/24", "remarks", `a "quoted" `+alice.Short())
	h := must(open(t, r, t.TempDir()).history(t.Context(), HistoryRequest{Subject: "alice"}))
	newest := h.Entries[0]
	if h.Title != "ALICE" || !strings.Contains(newest.Says, "for ALICE") || !strings.Contains(newest.Says, alice.Short()) || newest.Signers[0].Name != "a contact of ALICE" {
		t.Errorf("the history of %s begins with %+v", h.Title, newest)
	}
	if !slices.ContainsFunc(h.Proof.NotProven, func(s string) bool { return strings.Contains(s, "complete") }) {
		t.Errorf("it does not say that entries may be missing: %q", h.Proof.NotProven)
	}
}

func TestAHistoryDoesNotGoOnAcrossARecovery(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	r.Recover(func(*trust.Record) {})
	reader := open(t, r, t.TempDir())
	for before, fails := range map[string]bool{"2:5": false, "1:5": true, "5": true, "2:0": true} {
		if _, err := reader.history(t.Context(), HistoryRequest{Subject: "ALICE", Before: before}); (err != nil) != fails {
			t.Errorf("from %s: %v", before, err)
		}
	}
}

func TestASavedAnswerVerifiesAndNoOtherFileDoes(t *testing.T) {
	reader := open(t, servertest.Sample(t), t.TempDir())
	saved := *must(reader.lookup(t.Context(), LookupRequest{Query: "10.1.0.1", Save: true})).Receipt
	if v := must(reader.verify(t.Context(), VerifyRequest{File: saved})); v.Outcome != "valid" || !strings.Contains(v.Text, "ALPHA") {
		t.Errorf("%+v", v)
	}
	for want, file := range map[string][]byte{
		"more than a page can hold": bytes.Repeat([]byte("{},"), mostValues+1),
		"is empty":                  nil, "not UTF-8": {0xff}, "not a receipt": []byte("{}"), "": bytes.Replace(saved.Data, []byte("registry.example"), []byte("registry.exampla"), 1),
	} {
		_, err := reader.verify(t.Context(), VerifyRequest{File: bridge.Attachment{Name: "file", Data: file}})
		kind := bridge.Input
		if want == "" {
			kind = bridge.False
		}
		if err == nil || bridge.KindOf(err) != kind || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got: %v", want, err)
		}
	}
}

func TestAFileFromBeforeARecoveryIsNotValidOnAReplicasSilence(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	r.Describe("ALICE", entry.KindAssignment, "10.1.1.0/24", "netname", "N")
	first := open(t, r, t.TempDir())
	answer := *must(first.lookup(t.Context(), LookupRequest{Query: "10.1.1.1", Save: true})).Receipt
	index := must(first.history(t.Context(), HistoryRequest{Subject: "ALICE"})).Entries[0].Index
	receipt := bridge.Attachment{Data: must(first.client.Entry(t.Context(), index)).Marshal()}
	if v := must(first.verify(t.Context(), VerifyRequest{File: receipt})); v.Outcome != valid || !strings.Contains(v.Entries[0].Says, "for ALICE") {
		t.Errorf("%+v", v)
	}
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = [32]byte{1} }) // whose verdicts no replica shows
	for _, file := range []bridge.Attachment{receipt, answer} {
		// This browser has not heard of the recovery.
		if v := must(open(t, r, t.TempDir()).verify(t.Context(), VerifyRequest{File: file})); v.Outcome != undecided || !strings.Contains(v.NotProven[0], "epoch 2") {
			t.Errorf("%+v", v)
		}
	}
}

func TestWarningsReachEveryTabUntilTheyEnd(t *testing.T) {
	r, dir := servertest.Sample(t), t.TempDir()
	active, idle := open(t, r, dir), open(t, r, dir)
	expect := func(kinds ...string) {
		t.Helper()
		must(active.lookup(t.Context(), LookupRequest{Query: "ALPHA"}))
		for i, tab := range []*Reader{active, idle, open(t, r, dir)} {
			var got []string
			for _, w := range must(tab.notes.list(t.Context(), bridge.Nothing{})).Warnings {
				got = append(got, w.Kind)
			}
			if !slices.Equal(got, kinds) {
				t.Errorf("tab %d has %q, want %q", i, got, kinds)
			}
		}
	}
	expect()
	r.Fence(trusttest.Approve(r.Trust.Current().Fence("a theft")))
	expect("fence")
	r.Recover(func(*trust.Record) {})
	expect("recovery")
	must(idle.notes.dismiss(t.Context(), DismissRequest{"2"}))
	expect()
}
