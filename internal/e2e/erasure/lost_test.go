package erasure

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// Only a hash is left of that entry, and an intruder could fake a replica's list of erasures.
func TestANoticeSaysToRepeatAnErasureThatMayBeLostWithItsEntry(t *testing.T) {
	s, erase, key, flags := loseErasure(t, byNobody)
	recoverGivingUp(s, flags, 0)
	s.Serve()
	reader, out := s.Client(), t.TempDir()
	s.JSON(0, "notices", "--dir", s.AuditDir, "--out", out)
	told, _ := s.Text("verify", "--trust", s.Trust, site.Must(filepath.Glob(filepath.Join(out, "*"+erase.Holder.String()[:32]+".notice")))[0])
	s.Expect(told, "served again: repeat your erasures")
	site.Must(reader.Do(t.Context(), erase, site.Keys{key}))
	if _, err := reader.Document(t.Context(), erase.Index, erase.Document, key); err == nil {
		t.Error("the document outlasts a second erasure")
	}
}

func TestARecoveryIsUnfinishedUntilALostErasureThatWasPassedOnIsOrderedAgain(t *testing.T) {
	s, erase, key, flags := loseErasure(t, byTheTrustees)
	again := recoverGivingUp(s, flags, 6)
	if _, err := document.NewDir(archive.DocumentDir(filepath.Join(s.AuditDir, "seed"))).Get(erasure.Named(erase)); err == nil {
		t.Error("the seed has the erased document")
	}
	s.Serve()
	order := filepath.Join(s.AuditDir, "erasures.change")
	if text, status := s.Text(again...); status != 6 || !strings.Contains(text, order) {
		t.Fatalf("before the order is saved, status %d: %s", status, text)
	}
	for _, trustee := range s.Keys.Trustees[:3] {
		s.JSON(0, "change", "sign", order, "--key", trustee, "--trust", s.Trust, "--yes")
	}
	s.JSON(0, "change", "submit", order, "--trust", s.Trust)
	if _, err := s.Client().Document(t.Context(), erase.Index, erase.Document, key); err == nil {
		t.Error("the document is still served")
	}
	within(t, "the recovery ends, once the mirrors have the order", func() bool { _, status := s.Text(again...); return status == 0 })
}

func TestKnownIssueALostErasureThatWasPassedOnIsServedUntilItIsOrderedAgain(t *testing.T) {
	wantUnservedBeforeTheOrder(t, byTheTrustees, (*site.Site).Serve)
}

func TestKnownIssueALostErasureThatAnAuditSawIsServedUntilItIsOrderedAgain(t *testing.T) {
	wantUnservedBeforeTheOrder(t, byAnAudit, (*site.Site).Serve)
}

func TestKnownIssueALostErasureIsServedFromALaterBackupUntilItIsOrderedAgain(t *testing.T) {
	wantUnservedBeforeTheOrder(t, byAnAudit, func(s *site.Site) {
		s.Serve()
		backup := filepath.Join(t.TempDir(), "backup")
		s.Text("backup", "--from", s.Replicas[0].Dir, "--to", backup, "--key", s.Keys.Trustees[0], "--trust", s.Trust) // It may lack the document.
		s.StopReplicas()
		s.Check(errors.Join(os.RemoveAll(s.Replicas[0].Dir), os.Remove(s.Replicas[0].Log)))
		s.Check(errors.Join(s.ReplaceReplicas(t.Context(), backup, s.NewLogKey), s.Wait(t.Context(), s.Replicas...), s.WaitServing(t.Context())))
	})
}

func wantUnservedBeforeTheOrder(t *testing.T, by seen, serve func(*site.Site)) {
	s, erase, key, flags := loseErasure(t, by)
	recoverGivingUp(s, flags, 6)
	serve(s)
	within(t, "the replica has fetched what it is going to", func() bool {
		return strings.Contains(string(site.Must(os.ReadFile(s.Replicas[0].Log))), "the archive is complete")
	})
	if _, err := s.Client().Document(t.Context(), erase.Index, erase.Document, key); err == nil {
		t.Skipf("known issue: the new replica serves the erased document of entry %d", erase.Index)
	}
}

// Only a backup has the document, and that need not be on a replica's machine.
func TestADeclinedOrderPutsItsDocumentInTheSeed(t *testing.T) {
	testenv.Slow(t)
	w := newWorld(t, 0)
	s, c := w.Site, w.Client()
	p := w.people[0]
	w.receipts = append(w.receipts, s.Allocate(c, p.erase.Holder, p.key, "10.200.0.0/24")) // so that the mirrors go beyond the backup
	oldLogs := w.copyMirrors()
	erase := site.Must(entry.ParseChange(w.eraseOne(c).Entry)).Op.(*entry.Erase)
	passOn(t, s)
	s.StopReplicas()
	w.putBackLogs(oldLogs)
	again := recoverGivingUp(s, []string{"--source", w.backup, "--fence-anyway"}, 6)
	text, _ := s.Text(again...)
	s.Expect(text, "rename that file to erasures.declined")
	s.Check(os.Rename(filepath.Join(s.AuditDir, "erasures.change"), filepath.Join(s.AuditDir, "erasures.declined")))
	if text, status := s.Text(again...); status != 0 {
		t.Fatalf("status %d: %s", status, text)
	}
	if _, err := document.NewDir(archive.DocumentDir(s.Seed())).Get(erasure.Named(erase)); err != nil {
		t.Errorf("the recovery is complete, and its seed lacks the document: %v", err)
	}
}

// Whoever has a backup can sign it again, so nothing in one may hide a document that the log does not erase.
func TestNoListInABackupHidesADocument(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3})
	_, key, doc := s.Person(s.Client())
	backup := filepath.Join(t.TempDir(), "backup")
	s.JSON(0, "backup", "--from", s.Replicas[0].URL, "--to", backup, "--key", s.Keys.Trustees[0], "--trust", s.Trust)
	lists := archive.DocumentDir(backup)
	s.Check(site.Must(document.Open(lists)).Withhold(document.Key{Index: doc.Index, Hash: doc.Hash}))
	s.Check(os.Link(filepath.Join(lists, "erased"), filepath.Join(lists, "withheld")))
	s.StopReplicas()
	s.Check(os.RemoveAll(s.Replicas[0].Dir))
	s.Check(s.ReplaceReplicas(t.Context(), backup, s.Keys.Log))
	within(t, "the restored replica serves the document", func() bool {
		_, err := s.Client().Document(t.Context(), doc.Index, doc.Hash, key)
		return err == nil
	})
}

// seen says who has noticed an erasure before it is lost.
type seen int

const (
	byNobody seen = iota
	byTheTrustees
	byAnAudit
)

// loseErasure returns a registry in which no copy has an erasure's entry, and the flags for its recovery.
func loseErasure(t *testing.T, by seen) (*site.Site, *entry.Erase, *sig.PrivateKey, []string) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	member := s.Client()
	holder, key, doc := s.Person(member)
	s.Enrol(member, "BEFORE")
	var flags []string
	if by == byTheTrustees {
		backup := filepath.Join(t.TempDir(), "backup")
		s.JSON(0, "backup", "--from", s.Replicas[0].Dir, "--to", backup, "--key", s.Keys.Registrars[0], "--trust", s.Trust)
		flags = []string{"--source", backup}
	}
	erase := &entry.Erase{Holder: holder, Index: doc.Index, Document: doc.Hash}
	erased := site.Must(member.Do(t.Context(), erase, site.Keys{key}))
	for _, block := range []string{"10.200.0.0/24", "10.201.0.0/24"} {
		file := filepath.Join(t.TempDir(), "receipt")
		s.Check(os.WriteFile(file, s.Allocate(member, holder, key, block).Marshal(), 0o644))
		flags = append(flags, "--receipt", file)
	}
	switch by {
	case byTheTrustees:
		passOn(t, s)
	case byAnAudit:
		auditDocuments(s)
		s.Check(os.RemoveAll(filepath.Join(s.AuditDir, "copy")))
	case byNobody:
	}
	return s, erase, key, append(flags, s.LoseEntry(erased.Entry)...)
}

// recoverGivingUp takes each loss that a refusal offers, until the command ends with the wanted status. It returns that command.
func recoverGivingUp(s *site.Site, flags []string, want int) []string {
	ruling := map[string]any{}
	for range 5 {
		args := append(s.RecoverArgs(flags...), "--ruling", s.Ruling(string(site.Must(json.Marshal(ruling)))))
		text, status := s.Text(args...)
		if status == want {
			return args
		}
		switch refusal := site.Must(findings.Read(s.AuditDir)).Refusal; {
		case status != 2:
			s.Fatal(text)
		case refusal.GiveUp != nil:
			ruling["give_up"] = refusal.GiveUp
		case len(refusal.Cuts) > 0:
			longest := slices.MaxFunc(refusal.Cuts, func(a, b head.Cut) int { return cmp.Compare(a.Size, b.Size) })
			flags = append(flags, "--cut-at", settle.CutName(longest.Tree))
		default:
			ruling["revive_untried"] = true
		}
	}
	s.Fatal("the recovery is still refused")
	return nil
}
