package irregular

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// longRevival logs enough for a trial, a key's removal as the last entry of a chunk, and that key's forgery as the first of the next.
func (s *scene) longRevival() (removal, forged uint64) {
	former := sig.GenerateKey()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.AddContact{Holder: s.acme, Contact: entry.Contact{Key: former.Public(), Roles: entry.AllRoles}}, site.Keys{s.acmeKey}))
		var seals [][]byte
		for index := in.Size(); index < 1<<18+segment.ChunkSize-1; index++ {
			seals = append(seals, entry.Seal(sha256.Sum256(fmt.Append(nil, index))))
		}
		s.Check(in.Raw(seals...))
		removal = site.Must(in.Log(&entry.RemoveContact{Holder: s.acme, Key: former.Public()}, site.Keys{s.acmeKey})).Index
		forged = in.AddMole(s.acme, sig.GenerateKey().Public(), site.Keys{former}).Index
	})
	return removal, forged
}

// zeroOldEntries damages the replica's only segment, far from both of its ends.
func (s *scene) zeroOldEntries() {
	path := site.Must(filepath.Glob(filepath.Join(archive.LogDir(s.Disk), "*.seg")))[0]
	file := site.Must(os.ReadFile(path))
	clear(file[len(file)/4:][:4096])
	s.Check(errors.Join(os.Remove(path), os.WriteFile(path, file, 0o644)))
}

func TestTrialsListARevivalAndLeadToNoRecordOnEntriesThatAreGone(t *testing.T) {
	testenv.Slow(t)
	s := found(t)
	s.StopReplicas()
	removal, forged := s.longRevival()
	onlyDisk := []string{"--source", s.Disk}
	for _, m := range s.Founding.Current().Config.Mirrors.Members {
		onlyDisk = append(onlyDisk, "--skip-mirror", m.Name)
	}
	under := func(more string) []string {
		return append(slices.Clip(onlyDisk), "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]%s}`, removal, more)))
	}
	s.says(findings.FoundStatus, "Replayed:", s.auditArgs(onlyDisk...)...)
	agreed := under(fmt.Sprintf(`, "revive": [%d]`, forged))
	// The second trial starts from the state that the first one kept.
	for _, trial := range [][]string{under(""), agreed} {
		text, _ := s.Text(s.auditArgs(trial...)...)
		if f := s.findings(); !f.Trial || len(f.Revived) != 1 || f.Revived[0].Index != forged || f.Skipped(removal) == nil {
			t.Fatalf("want a trial in which entry %d revives:\n%s", forged, text)
		}
	}
	s.zeroOldEntries()
	s.Refused(findings.MissingEntries, nil, agreed...)
	if s.has(recovery.RecordFile) {
		t.Error("a record was drafted")
	}
}
