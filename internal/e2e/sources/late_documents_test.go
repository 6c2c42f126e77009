package sources

import (
	"bytes"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
)

// deliverTo is the flag that sends the seed to the first replica.
func deliverTo(s *site.Site) string {
	return "--deliver=" + must(keyfile.ReadPublic(s.Replicas[0].Key)).String() + "@" + s.Replicas[0].Peer
}

func TestARunWithoutDeliverDoesNotForgetDocumentsThatNoReplicaHas(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Mirrors: cluster.NoMirrors})
	_, key, doc := s.Person(s.Client())
	s.StopReplicas()
	bare := s.Clone(s.Disk)
	s.Check(os.RemoveAll(archive.DocumentDir(bare)))
	s.Check(s.ReplaceWithWaitingReplicas(s.Context(), "", s.NewLogKey))
	awaitListening(s)
	// A source that answers nothing leaves the document unread.
	gone := s.Mock("127.0.0.1:0", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	s.Recover(6, "--source", bare, "--source", gone, deliverTo(s))
	s.Check(s.WaitServing(s.Context()))
	for range 2 {
		s.Recover(6, "--source", s.Disk)
	}
	s.Recover(0, deliverTo(s))
	s.Check(os.RemoveAll(s.Disk))
	if _, err := s.Client().Document(t.Context(), doc.Index, doc.Hash, key); err != nil {
		t.Errorf("the new replica lacks the document: %v", err)
	}
}

func TestAReplicaGetsTheDocumentsThatTheFirstRunRestoresAfterItsSeed(t *testing.T) {
	deliverFromBackup(t, func(s *site.Site, run func(...string), deliver string) { run("--source", s.Disk, deliver) })
}

func TestADeliveredReplicaGetsWhatOnlyTheDirectoriesHold(t *testing.T) {
	deliverFromBackup(t, func(_ *site.Site, run func(...string), deliver string) { run(deliver) })
}

func TestAReplicaThatIsDeliveredAfterTheFinalReportGetsWhatOnlyTheDirectoriesHold(t *testing.T) {
	deliverFromBackup(t, func(_ *site.Site, run func(...string), deliver string) {
		run()
		run(deliver)
	})
}

// deliverFromBackup recovers from a backup that the new replica cannot read, after the mirrors and the old replica's
// disk have lost some documents. It wants the new replica to have those after the runs.
func deliverFromBackup(t *testing.T, runs func(s *site.Site, run func(flags ...string), deliver string)) {
	testenv.Slow(t)
	t.Parallel()
	if runtime.GOOS != "linux" {
		testenv.Lacks(t, "it needs /proc")
	}
	s := site.FoundSmall(t)
	c := s.Client()
	holder, key := s.Enrol(c, "ACME")
	var docs []document.Key
	for range 6 { // more than a seed waits for
		d := entry.NewDocument(bytes.Repeat([]byte("x"), 1<<20))
		r := must(c.Do(t.Context(), &entry.SetDetails{Holder: holder, Key: key.Public(), Details: d.Hash()}, site.Keys{key}, d))
		docs = append(docs, document.Key{Index: r.Index, Hash: d.Hash()})
	}
	s.StopReplicas()
	home := t.TempDir()
	s.Check(os.CopyFS(filepath.Join(home, "backup"), os.DirFS(s.Disk)))
	for _, dir := range []string{s.Disk, s.Mirrors[0].Dir, s.Mirrors[1].Dir, s.Mirrors[2].Dir} {
		for _, pack := range must(filepath.Glob(filepath.Join(archive.DocumentDir(dir), "*.pack"))) {
			s.Check(os.WriteFile(pack, bytes.ReplaceAll(must(os.ReadFile(pack)), []byte("xxxx"), []byte("yyyy")), 0o600))
		}
	}
	s.Check(s.ReplaceWithWaitingReplicas(s.Context(), "", s.NewLogKey))
	awaitListening(s)
	runs(s, func(flags ...string) {
		// By that path only the recovery sees the backup, as if the replica were on another machine.
		run := s.Command(s.RecoverArgs(append(flags, "--source", "/proc/self/cwd/backup", "--timeout", "2m")...)...)
		run.Dir = home
		if text, err := run.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, text)
		}
	}, deliverTo(s))
	for _, doc := range docs {
		if _, err := document.NewDir(archive.DocumentDir(s.Replicas[0].Dir)).Get(doc); err != nil {
			t.Fatalf("the new replica lacks a document: %v", err)
		}
	}
}

func awaitListening(s *site.Site) {
	for {
		if conn, err := net.Dial("tcp", s.Replicas[0].Peer); err == nil {
			s.Check(conn.Close())
			return
		}
		if !s.Running(s.Replicas[0]) || !sleep.For(s.Context(), 20*time.Millisecond) {
			s.Fatal("the replica does not wait:", s.Replicas[0].LogTail())
		}
	}
}
