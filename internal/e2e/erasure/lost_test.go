package erasure

import (
	"cmp"
	"encoding/json"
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
	if _, err := s.Client().Document(t.Context(), erase.Index, erase.Document, key); err == nil {
		t.Error("the document is served until the order is saved")
	}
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

func TestALostErasureThatAnAuditSawWithholdsItsDocumentUntilTheOperatorReleasesIt(t *testing.T) {
	s, erase, key, flags := loseErasure(t, byAnAudit)
	again := recoverGivingUp(s, flags, 6)
	s.Serve()
	isServed := func() bool {
		_, err := s.Client().Document(t.Context(), erase.Index, erase.Document, key)
		return err == nil
	}
	if isServed() {
		t.Fatal("the erased document is served again")
	}
	s.StopReplicas()
	s.StartReplicas()
	if isServed() {
		t.Fatal("the erased document is served after a restart")
	}

	text, _ := s.Text(again...)
	s.Expect(text, "Replicas that start from the seed withhold them", "documents.pending", document.WithheldName)
	s.StopReplicas()
	s.Check(os.Remove(filepath.Join(s.AuditDir, "documents.pending")))
	for _, dir := range []string{s.Seed(), s.Replicas[0].Dir} {
		s.Check(os.Remove(filepath.Join(archive.DocumentDir(dir), document.WithheldName)))
	}
	s.StartReplicas()
	within(t, "the document is served", isServed)
	if text, status := s.Text(again...); status != 0 {
		t.Errorf("status %d: %s", status, text)
	}
	if keys := site.Must(document.ReadWithheld(archive.DocumentDir(s.Seed()))); len(keys) > 0 {
		t.Error("a further run has the seed withhold the document again")
	}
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
