package restore_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/backup"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

func TestEveryKindOfBackupRestoresARegistryThatLostEveryReplica(t *testing.T) {
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 3, Witnesses: 4, Quorum: 3})
	c := s.Client()
	acme, key, doc := s.Person(c)
	restoreEach(s, s.Allocate(c, acme, key, "10.200.0.0/24"), doc, s.Keys.Registrars[0])
}

func TestEveryKindOfBackupRestoresARecoveredRegistry(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	c := s.Client()
	acme, key, doc := s.Person(c)
	rival, rivalKey := s.Enrol(c, "RIVAL")
	earlier := backUp(s, s.Disk, s.Allocate(c, acme, key, "10.200.0.0/24").Index)
	s.StopReplicas()
	// The log keeps this theft for good, so a restore must leave it out as the recovery did.
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.Transfer{From: acme, To: rival, Range: site.Block("10.200.0.0/24")}, site.Keys{rivalKey, s.Registrar()}))
	})
	if r := s.Recover(0, "--source", s.Disk); r.Quarantined == 0 {
		t.Fatal("the recovery quarantined nothing")
	}
	s.Serve()
	// That backup starts no replica now, so its check must not pass it.
	signer := site.Must(sig.ReadKeyFile(s.Keys.Trustees[0])).Public()
	if text, status := s.Text("backup", "check", earlier, "--trust", s.Trust, "--signer", signer.String()); status != 4 {
		t.Errorf("the check of a backup from before the recovery exits %d:\n%s", status, text)
	}
	transfer := &entry.Transfer{From: entry.Pool, To: acme, Range: site.Block("10.201.0.0/24")}
	last := site.Must(s.Client().Do(t.Context(), transfer, site.Keys{key, site.Must(sig.ReadKeyFile(s.NewPoolKey))}))
	restoreEach(s, last, doc, s.NewPoolKey)
}

// restoreEach makes a backup of each kind that holds the last change, and starts fresh replicas from each in turn.
func restoreEach(s *site.Site, last *receipt.Receipt, doc document.Key, registrarFile string) {
	sources := []string{s.Replicas[0].Dir, s.Replicas[0].URL, s.Mirrors[0].Dir, s.Mirrors[0].URL}
	var backups []string
	for _, from := range sources {
		backups = append(backups, backUp(s, from, last.Index))
	}
	for i, dir := range backups {
		s.Log("restoring from a backup of", sources[i])
		s.Check(s.ReplaceReplicas(s.Context(), dir, s.Keys.Log))
		s.Check(s.Wait(s.Context(), s.Replicas...))
		s.Check(s.WaitServing(s.Context()))
		if holder := s.HolderOf(s.Client(), "10.200.0.0/24"); holder != "ACME" {
			s.Fatalf("the holder is %s", holder)
		}
		site.Must(site.Must(archive.OpenCopy(s.Context(), s.Replicas[0].Dir, nil)).Document(doc))
		s.JSON(0, "pool", "add", fmt.Sprintf("198.18.%d.0/24", i), "--trust", s.Trust, "--key", registrarFile)
	}
}

// backUp makes and checks a backup that has the entry at index. A node stores its checkpoint a little after the receipt.
func backUp(s *site.Site, from string, index uint64) string {
	signer := site.Must(sig.ReadKeyFile(s.Keys.Trustees[0])).Public()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); sleep.For(s.Context(), 200*time.Millisecond) {
		c := site.Must(archive.OpenCopy(s.Context(), from, nil))
		if held, err := c.Prove(s.Founding); err != nil || held.Checkpoint.Tree.Size <= index {
			continue
		}
		dir := filepath.Join(s.TempDir(), "backup")
		text, status := s.Text("backup", "--trust", s.Trust, "--key", s.Keys.Trustees[0], "--from", from, "--to", dir)
		if status == 4 { // a mirror that missed a round gets its documents later
			continue
		}
		if status != 0 {
			s.Fatal(text)
		}
		var checked backup.Summary
		s.Check(json.Unmarshal(s.JSON(0, "backup", "check", dir, "--trust", s.Trust, "--signer", signer.String()).All, &checked))
		if checked.MissingDocuments > 0 || checked.MissingVerdicts || checked.Checkpoint.Size <= index {
			s.Fatalf("the backup of %s is not whole: %+v", from, checked)
		}
		return dir
	}
	s.Fatalf("%s gives no whole backup with entry %d", from, index)
	return ""
}

func TestABackupThatLacksADocumentIsKeptAndDoesNotExitWithZero(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	_, _, doc := s.Person(s.Client())
	whole := backUp(s, s.Disk, doc.Index)
	s.Check(os.RemoveAll(archive.DocumentDir(whole)))
	dir := filepath.Join(t.TempDir(), "backup")
	s.JSON(4, "backup", "--trust", s.Trust, "--key", s.Keys.Registrars[0], "--from", whole, "--to", dir)
	s.JSON(4, "backup", "check", dir, "--trust", s.Trust)
}

// The signer chooses where a backup ends, so the backup cannot show the removal.
func TestCheckRefusesARemovedRegistrarsBackupOfAnEarlierCopy(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	c, successor := s.Client(), trusttest.Key("successor")
	_, _, doc := s.Person(c)
	dir := filepath.Join(t.TempDir(), "backup")
	s.JSON(0, "backup", "--trust", s.Trust, "--key", s.Keys.Registrars[0], "--from", backUp(s, s.Disk, doc.Index), "--to", dir)
	check := []string{"backup", "check", dir, "--trust", s.Trust}
	s.JSON(0, check...)
	site.Must(c.Submit(t.Context(), s.Draft(c, &entry.AddContact{Contact: entry.Contact{Key: successor.Public(), Roles: entry.AllRoles}, Holder: entry.Pool}, s.Registrar())))
	site.Must(c.Submit(t.Context(), s.Draft(c, &entry.RemoveContact{Holder: entry.Pool, Key: s.Registrar().Public()}, successor)))
	if text, status := s.Text(check...); status != 4 || !strings.Contains(text, "removed") {
		t.Errorf("status %d: %s", status, text)
	}
	s.JSON(0, append(check, "--signer", s.Registrar().Public().String())...)

	s.StopReplicas() // as before a restore
	var checked backup.Summary
	if s.Check(json.Unmarshal(s.JSON(0, append(check, "--timeout", "1s")...).All, &checked)); !checked.SignerUnconfirmed {
		t.Error("the check does not say that it could not ask the registry")
	}
}

// A replica that was cut off may not know of a removal.
func TestAnOldAnswerDoesNotConfirmABackupsSigner(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	_, _, doc := s.Person(s.Client())
	dir := filepath.Join(t.TempDir(), "backup")
	s.JSON(0, "backup", "--trust", s.Trust, "--key", s.Keys.Registrars[0], "--from", backUp(s, s.Disk, doc.Index), "--to", dir)
	s.Check(s.Stop(s.Witnesses...))
	time.Sleep(16 * time.Second) // so that every answer is older than a check allows
	var checked backup.Summary
	if s.Check(json.Unmarshal(s.JSON(0, "backup", "check", dir, "--trust", s.Trust).All, &checked)); !checked.SignerUnconfirmed {
		t.Error("the check does not say that the registry's answer is old")
	}
}
