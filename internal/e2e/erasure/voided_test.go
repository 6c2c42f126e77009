package erasure

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/testenv"
)

// voidPassedErasure returns a registry whose recovery has voided an erasure that the mirrors had obeyed.
func voidPassedErasure(t *testing.T) (*site.Site, *entry.Erase) {
	s, erase, ruling := passOnATheft(t)
	s.Recover(0, "--ruling", ruling, "--source", s.Replicas[0].URL)
	s.Serve()
	return s, erase
}

// passOnATheft returns a registry in which no node has a document, and the ruling that voids its erasure.
func passOnATheft(t *testing.T) (_ *site.Site, _ *entry.Erase, ruling string) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 3, Witnesses: 7, Quorum: 5})
	holder, key, doc := s.Person(s.Client())
	erase := &entry.Erase{Holder: holder, Index: doc.Index, Document: doc.Hash}
	erased := site.Must(s.Client().Do(t.Context(), erase, site.Keys{key}))
	passOn(t, s)
	return s, erase, s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, erased.Index))
}

// passOn has the trustees send the mirrors the one erasure that waits.
func passOn(t *testing.T, s *site.Site) {
	file := filepath.Join(t.TempDir(), "erasures")
	run := func(args ...string) (string, int) { return s.Text(append(args, "--trust", s.Trust)...) }
	within(t, "every mirror lists the erasure", func() bool {
		text, status := run("erasures", "draft", "--out", file)
		return status == 0 && strings.Count(text, ": 1.\n") == len(s.Mirrors)
	})
	signAndSend(t, s, file)
}

func signAndSend(t *testing.T, s *site.Site, file string) {
	for _, trustee := range s.Keys.Trustees[:3] {
		s.JSON(0, "erasures", "sign", file, "--key", trustee, "--trust", s.Trust, "--yes")
	}
	within(t, "every mirror takes it", func() bool { _, status := s.Text("erasures", "send", file, "--trust", s.Trust); return status == 0 })
}

func auditDocuments(s *site.Site) (string, int) {
	return s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--document-key", s.Keys.Trustees[0])
}

func TestAnOrderEndsTheAlarmsOverAnErasureThatWasPassedOnAndThenVoided(t *testing.T) {
	s, erase := voidPassedErasure(t)
	if text, _ := auditDocuments(s); !strings.Contains(text, "1 missing") {
		t.Errorf("the document stands again and is nowhere, and the audit says: %s", text)
	}
	site.Must(s.Client().Do(t.Context(), erase, s.Trustees()))
	if text, status := auditDocuments(s); status != 0 {
		t.Errorf("status %d: %s", status, text)
	}
	within(t, "a backup is whole", func() bool { // the first replica may not have the order yet
		_, status := s.Text("backup", "--trust", s.Trust, "--key", s.NewPoolKey, "--from", s.Replicas[0].Dir, "--to", filepath.Join(t.TempDir(), "backup"))
		return status == 0
	})
}

// Only a person knows whether an older backup still has the document, and none may be thrown away on this one's word.
func TestNoBackupPassesForWholeWhileAVoidedErasureHasCostADocument(t *testing.T) {
	s, _ := voidPassedErasure(t)
	var status int
	within(t, "a backup is made", func() bool {
		_, status = s.Text("backup", "--trust", s.Trust, "--key", s.NewPoolKey, "--from", s.Replicas[0].Dir, "--to", filepath.Join(t.TempDir(), "backup"))
		return status == 0 || status == 4
	})
	if status != 4 {
		t.Error("the backup lacks a document that stands, and exits 0")
	}
}

func TestAnAuditNamesAVoidedErasureAndBlamesNoMirrorThatHadToObeyIt(t *testing.T) {
	s, _ := voidPassedErasure(t)
	if text, status := auditDocuments(s); status != 4 || strings.Contains(text, "lost or altered") || !strings.Contains(text, "erase it again") {
		t.Errorf("status %d: %s", status, text)
	}
}

// The recovery drops that key, which the mirrors then refuse. The old replica refuses the new log key.
func TestARecoveryWithTheOperatorsKeyEndsThoughADocumentIsNowhere(t *testing.T) {
	s, _, ruling := passOnATheft(t)
	s.Recover(0, "--ruling", ruling, "--source", s.Replicas[0].URL, "--document-key", s.Keys.Operator)
	if f := site.Must(findings.Read(s.AuditDir)); f.DocumentsMissing != 1 || f.DocumentsUnread != 0 {
		t.Errorf("%d documents are missing, and %d unread", f.DocumentsMissing, f.DocumentsUnread)
	}
}

func TestKnownIssueAVoidedErasureThatWasPassedOnLosesItsDocument(t *testing.T) {
	s, erase := voidPassedErasure(t)
	keepsIt := func(n *cluster.Node) bool {
		_, err := document.NewDir(archive.DocumentDir(n.Dir)).Get(erasure.Named(erase))
		return err == nil
	}
	if !slices.ContainsFunc(slices.Concat(s.Mirrors, s.Replicas), keepsIt) {
		t.Skipf("known issue: the erasure is void, and no node has the document of entry %d", erase.Index)
	}
	trustee := s.Trustees()[0]
	within(t, "the document is served", func() bool {
		_, err := s.Client().Document(t.Context(), erase.Index, erase.Document, trustee)
		return err == nil
	})
}
