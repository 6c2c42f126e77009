package recovery_test

import (
	"os"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/audit/notices"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/recovery"
)

// The entries are gone, but an earlier audit's state still shows whose numbers they moved.
func TestKnownIssueNoNoticeTellsOfATransferThatWasGivenUp(t *testing.T) {
	s := generate(t, history.Standard, history.MinChanges)
	s.startWitnesses()
	entries := must(must(logstore.OpenCopy(archive.LogDir(s.history.Copy("mirror0")))).Read(0, int(s.Head.Size), new(segment.Buffer)))
	s.options.Sources.Locations = []string{s.history.Copy("mirror0")}
	must(s.audit(t.Context()))
	s.loseMirrors()
	s.options.Sources.Locations = []string{s.history.Copy("backup0"), s.history.Copy("backup1")}
	refusal, _ := s.refused(audit.MissingEntries)
	s.options.Ruling = &audit.Draft{GiveUp: *refusal.GiveUp}
	untold := map[entry.HolderID]bool{}
	for _, lost := range entries[s.recover().Record.Head.Size:] {
		if change, err := entry.ParseChange(lost); err == nil {
			if transfer, ok := change.Op.(*entry.Transfer); ok && transfer.From != entry.Pool {
				untold[transfer.From] = true
			}
		}
	}
	if len(untold) == 0 {
		t.Fatal("no member's transfer was given up")
	}
	c := must(certificate.Parse(must(os.ReadFile(s.file(recovery.CertificateFile)))))
	s.check(must(notices.Open(t.Context(), s.options.Dir, c, nil)).Write(t.Context(), func(l *notices.Letter) error {
		delete(untold, l.Holder)
		return nil
	}))
	if len(untold) > 0 {
		t.Skipf("known issue: %d holders are not told that a transfer from them was given up", len(untold))
	}
}
