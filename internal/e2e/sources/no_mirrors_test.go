package sources

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestRecoveryWithNoMirrorsTakesTheDocumentsFromTheOldReplicas(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Mirrors: cluster.NoMirrors})
	_, key, doc := s.Person(s.Client())
	s.Recover(0, "--source", s.Replicas[0].URL, "--document-key", s.Keys.Operator)
	s.Serve()
	if _, err := s.Client().Document(t.Context(), doc.Index, doc.Hash, key); err != nil {
		t.Errorf("the new replica lacks the document: %v", err)
	}
}

// refusingDocuments stops the old replica, and returns a URL that serves its archive but gives no key a document.
// A replica that ran on would hear of the recovery within seconds, and then admit the new log key and the new mirror.
func refusingDocuments(s *site.Site) string {
	s.StopReplicas()
	a := must(archive.Open(s.Clone(s.Disk), archive.Options{}))
	s.Cleanup(func() { _ = a.Close() })
	return s.Mock("127.0.0.1:0", a.Handler(func(sig.PublicKey) bool { return false }).ServeHTTP)
}

func TestRecoveryIsNotOverWhileADocumentIsUnread(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Mirrors: cluster.NoMirrors})
	_, key, doc := s.Person(s.Client())
	source := refusingDocuments(s)
	for range 2 {
		text, status := s.Text(s.RecoverArgs("--source", source, "--document-key", s.NewPoolKey)...)
		if status == 0 || !strings.Contains(text, "1 documents") || !archive.Exists(s.Seed()) {
			t.Fatalf("status %d: %s", status, text)
		}
	}
	s.Serve()
	s.Recover(0, "--source", s.Disk)
	s.Check(os.RemoveAll(s.Disk))
	if _, err := s.Client().Document(t.Context(), doc.Index, doc.Hash, key); err != nil {
		t.Errorf("the new replica lacks the document: %v", err)
	}
}

func TestDocumentsThatALaterRunFindsReachAReplicaThatCannotSeeTheSeed(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Mirrors: cluster.NoMirrors})
	_, key, doc := s.Person(s.Client())
	s.Recover(6, "--source", refusingDocuments(s), "--document-key", s.NewPoolKey)
	s.Serve()
	moved := filepath.Join(s.TempDir(), "elsewhere")
	s.Check(os.Rename(s.AuditDir, moved))
	s.AuditDir = moved
	s.Recover(0, "--source", s.Disk, "--deliver", must(keyfile.ReadPublic(s.Replicas[0].Key)).String()+"@"+s.Replicas[0].Peer)
	s.Check(os.RemoveAll(s.Disk))
	if _, err := s.Client().Document(t.Context(), doc.Index, doc.Hash, key); err != nil {
		t.Errorf("the new replica lacks the document: %v", err)
	}
}

func TestWithNoMirrorsADocumentThatTheOldReplicasLackIsMissingAndNotUnread(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Mirrors: cluster.NoMirrors})
	s.Person(s.Client())
	s.Check(s.Stop(s.Replicas...))
	s.Check(os.RemoveAll(archive.DocumentDir(s.Replicas[0].Dir)))
	s.Check(os.RemoveAll(filepath.Join(s.Replicas[0].Dir, "raft"))) // whose log would bring the document back
	s.Check(s.Start(t.Context(), s.Replicas...))
	s.Check(s.Wait(t.Context(), s.Replicas...))
	if text, status := s.Text(s.RecoverArgs("--source", s.Replicas[0].URL, "--document-key", s.Keys.Trustees[0])...); status != 0 || !strings.Contains(text, "1 missing") {
		t.Errorf("status %d: %s", status, text)
	}
}

func TestABackupHasEveryRecoverysVerdicts(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	c := s.Client()
	holder, key := s.Enrol(c, "ACME")
	for n := range 3 { // the third recovery's audit needs only the second's list
		c := s.Client()
		void := must(c.Do(t.Context(), &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("descr", fmt.Sprint(n))}, site.Keys{key}))
		s.StopReplicas()
		s.NewAttempt(fmt.Sprint("attempt", n))
		s.Recover(0, "--source", s.Replicas[0].Dir, "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, void.Index)))
		s.Check(s.ReplaceReplicas(s.Context(), s.Seed(), s.NewLogKey))
		s.Check(s.WaitServing(s.Context()))
	}
	s.JSON(0, "backup", "--trust", s.Trust, "--key", s.NewPoolKey, "--from", s.Replicas[0].Dir, "--to", filepath.Join(t.TempDir(), "backup"))
}
