package recovery_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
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
		}
	})
	_, _ = s.refused(audit.MissingEntries)
}
