package recovery_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
)

func TestASourceLostBeforeTheMirrorsAreFedIsNotCalledTooFewCosigners(t *testing.T) {
	s := generate(t, history.Standard, 70_000)
	only := t.TempDir()
	s.check(archive.Clone(s.history.Copy("mirror0"), only))
	s.startWitnesses()
	s.loseMirrors()
	s.options.Sources.Locations, s.options.Patience = []string{only}, 20*time.Second
	s.onLog(func(line string) {
		if strings.Contains(line, "opening epoch") {
			s.check(os.RemoveAll(archive.LogDir(only)))
			s.check(os.RemoveAll(s.file(workdir.CopyDir)))
		}
	})
	_, _ = s.refused(findings.MissingEntries)
}

func TestFeedingEmptyMirrorsMayOutlastThePatience(t *testing.T) {
	s := generate(t, history.Standard, 140_000)
	only := t.TempDir()
	s.check(archive.Clone(s.history.Copy("mirror0"), only))
	s.startWitnesses()
	s.loseMirrors()
	s.options.Sources.Locations, s.options.Patience = []string{only}, 15*time.Second
	for _, n := range s.mirrors {
		honest := *n.handler.Load()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The log takes at least 17 uploads.
			if strings.HasSuffix(r.URL.Path, "/add-entries") {
				sleep.For(r.Context(), time.Second)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	s.recover()
}
