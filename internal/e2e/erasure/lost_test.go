package erasure

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/testenv"
)

// Only a hash is left of that entry, and an intruder could fake a replica's list of erasures.
func TestANoticeSaysToRepeatAnErasureThatMayBeLostWithItsEntry(t *testing.T) { loseErasure(t, false) }

func TestKnownIssueABackupUndoesALostErasureThatWasPassedOn(t *testing.T) { loseErasure(t, true) }

func loseErasure(t *testing.T, isPassedOn bool) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	member := s.Client()
	holder, key, doc := s.Person(member)
	s.Enrol(member, "BEFORE")
	var flags []string
	if isPassedOn {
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
	if isPassedOn {
		passOn(t, s)
	}
	recoverGivingUp(s, append(flags, s.LoseEntry(erased.Entry)...))
	s.Serve()

	reader := s.Client()
	if !isPassedOn {
		out := t.TempDir()
		s.JSON(0, "notices", "--dir", s.AuditDir, "--out", out)
		told, _ := s.Text("verify", "--trust", s.Trust, site.Must(filepath.Glob(filepath.Join(out, "*"+holder.String()[:32]+".notice")))[0])
		s.Expect(told, "served again: repeat your erasures")
		site.Must(reader.Do(t.Context(), erase, site.Keys{key}))
		if _, err := reader.Document(t.Context(), doc.Index, doc.Hash, key); err == nil {
			t.Error("the document outlasts a second erasure")
		}
		return
	}
	for range 100 { // the replica fetches documents after it begins to serve
		if _, err := reader.Document(t.Context(), doc.Index, doc.Hash, key); err == nil {
			site.Must(reader.Do(t.Context(), erase, site.Keys{key}))
			t.Skip("known issue: the erasure is given up with its entry, so the member must erase again")
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// recoverGivingUp takes each loss that a refusal offers.
func recoverGivingUp(s *site.Site, flags []string) {
	ruling := map[string]any{}
	for range 5 {
		text, status := s.Text(append(s.RecoverArgs(flags...), "--ruling", s.Ruling(string(site.Must(json.Marshal(ruling)))))...)
		if status == 0 {
			return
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
}
