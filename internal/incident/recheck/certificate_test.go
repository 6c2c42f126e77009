package recheck_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// The trustees can sign any roots. Only the log shows whether they are true.
func TestRecomputingCatchesRootsThatTrusteesSignedInError(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := history.Dir(t.TempDir())
	planted, err := history.Generate(t.Context(), dir, history.Options{Changes: history.MinChanges, Attack: history.Standard, Seed: 1, OldKind: true}, nil)
	check(err)
	file, _ := os.ReadFile(dir.Trust())
	founded, err := trust.Parse(file)
	check(err)
	truth, err := dir.TrueState()
	check(err)
	e := founded.Current()
	for want, slip := range map[string]func(*trust.Record){
		"":              func(*trust.Record) {},
		"verdicts":      func(r *trust.Record) { r.QuarantineRoot = planted.Verdicts[1:].Root() },
		"verdict index": func(r *trust.Record) { r.V2, r.VerdictIndex = true, r.QuarantineRoot },
		"state root":    func(r *trust.Record) { r.StateRoot = truth.Root() },
	} {
		record := e.Draft(trust.Recovery, planted.Head, e.Fence("test"), nil)
		record.Config.LogKey, record.Pool = planted.Key("new log").Public(), e.Record.Pool
		for _, w := range e.Config.Witnesses.Members {
			a := trust.Answer{Cosigner: w.Name, Tree: e.Record.Head}
			a.Sign(record.Fence, planted.Key(w.Name))
			record.Answers = append(record.Answers, a)
		}
		txn := truth.Begin()
		rules.OpenEpoch(txn, record.Effect())
		record.StateRoot, record.QuarantineRoot = txn.Root(), planted.Verdicts.Root()
		slip(record)
		for _, s := range []trust.Statement{record.Fence, record} {
			for _, trustee := range e.Config.Trustees {
				s.Sign(planted.Key(trustee.Name))
			}
		}
		chain, err := founded.Extend(record)
		check(err)
		_, err = recheck.Recompute(t.Context(), "", nil, &certificate.Verified{Chain: chain, Record: record}, provenlog.Sources{Locations: []string{dir.Copy("replica0")}}, nil)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("with the wrong %q: %v", want, err)
		}
		if want == "" {
			_, err = recheck.Recompute(t.Context(), "", nil, &certificate.Verified{Chain: chain, Record: record}, provenlog.Sources{Locations: []string{servedWithABreak(t, dir.Copy("replica0"))}}, nil)
			check(err)
		}
	}
}

// servedWithABreak returns the URL of a copy whose link is down for half a second, from the first request for entries.
func servedWithABreak(t *testing.T, dir string) string {
	a, err := archive.Open(dir, archive.Options{})
	if err != nil {
		t.Fatal(err)
	}
	files, brokenAt := a.Handler(nil), sync.OnceValue(time.Now)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/tile/entries/") && time.Since(brokenAt()) < time.Second/2 {
			panic(http.ErrAbortHandler)
		}
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { server.Close(); _ = a.Close() })
	return server.URL
}
