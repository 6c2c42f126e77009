package erasure

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestDraftTakesNoMirrorsWordForWhatIsSaved(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundSmall(t)
	_, key, doc := s.Person(s.Client())
	keyFile, file := filepath.Join(t.TempDir(), "member.key"), filepath.Join(t.TempDir(), "erasures")
	s.Check(sig.WriteKeyFile(keyFile, key))
	before := site.Get(s.Replicas[0].URL + "/archive/checkpoint")
	s.JSON(0, "document", "erase", "ACME", fmt.Sprint(doc.Index), "--key", keyFile, "--trust", s.Trust)
	within(t, "a mirror lists the erasure", func() bool { return strings.Contains(string(site.Get(s.Mirrors[0].URL+"/erasures")), "\nerasure ") })

	faulty, honest := s.Mirrors[2], httputil.NewSingleHostReverseProxy(site.Must(url.Parse(s.Mirrors[0].URL)))
	invented := []trust.Erasure{{By: 1000, Index: doc.Index, Document: doc.Hash}, {By: doc.Index, Index: doc.Index, Document: doc.Hash}}
	var lags atomic.Bool
	s.Check(s.Stop(faulty))
	s.Mock(faulty.Address(), func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/erasures" && lags.Load():
			_, _ = w.Write(s.Founding.Current().Erasures(nil).Marshal())
		case r.URL.Path == "/erasures":
			_, _ = w.Write(s.Founding.Current().Erasures(invented).Marshal())
		case r.URL.Path == "/archive/checkpoint" && lags.Load():
			_, _ = w.Write(before)
		default:
			honest.ServeHTTP(w, r)
		}
	})
	for _, fault := range []string{"invents erasures", "lags"} {
		lags.Store(fault == "lags")
		text, status := s.Text("erasures", "draft", "--out", file, "--trust", s.Trust)
		draft := site.Must(trust.ParseErasures(site.Must(os.ReadFile(file))))
		if len(draft.List) != 1 || status != command.UnfinishedStatus || !strings.Contains(text, "may remain at "+faulty.Name) {
			t.Errorf("with a mirror that %s, the draft has %d erasures, and status %d: %s", fault, len(draft.List), status, text)
		}
	}
}

func TestDraftHasAnErasureThatWasOnlyJustSavedAndKeepsItBetweenEpochs(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundSmall(t)
	c := s.Client()
	holder, key, doc := s.Person(c)
	wantInDraft := func(when string) {
		t.Helper()
		text, status := s.Text("erasures", "draft", "--out", filepath.Join(t.TempDir(), "erasures"), "--trust", s.Trust)
		if status != 0 || !strings.Contains(text, "with 1 erasures") {
			t.Errorf("%s, status %d: %s", when, status, text)
		}
	}
	site.Must(c.Do(t.Context(), &entry.Erase{Holder: holder, Index: doc.Index, Document: doc.Hash}, site.Keys{key}))
	wantInDraft("just after the erasure")

	s.StopReplicas()
	s.Recover(0)
	for _, m := range s.Mirrors {
		within(t, m.Name+" has read its log", func() bool {
			list, err := mirror.AskErasures(t.Context(), m.URL, nil)
			return err == nil && len(list.List) == 1
		})
	}
	wantInDraft("before a new replica has started")
}
