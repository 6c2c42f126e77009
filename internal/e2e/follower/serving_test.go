package follower

import (
	"bytes"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
)

func TestFollowersServeReadersAndSendWritersToAReplica(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	c := s.Client()
	holder, key, _ := s.Person(c)
	s.Allocate(c, holder, key, "10.200.0.0/24")
	s.awaitCurrent()
	s.restart(s.second, unharmed) // so that it checks an archive whose entries name a document
	s.awaitCurrent()
	s.await(s.second, "complete", func(api.Status) bool {
		log := string(site.Must(os.ReadFile(s.second.Log)))
		return strings.Contains(log[strings.LastIndex(log, "starting"):], "the archive is complete")
	})

	for _, n := range s.Followers {
		for protocol, answer := range s.answers(n, "10.200.0.1") {
			if !strings.Contains(answer, "ACME") || strings.Contains(answer, "raised an alarm") {
				t.Errorf("%s's %s answer:\n%s", n.Name, protocol, answer)
			}
		}
		if text := s.succeed("history", "--trust", s.Trust, "--replica", n.URL, "10.200.0.0/24"); !strings.Contains(text, "transfer 10.200.0.0/24 from the pool") {
			t.Errorf("%s's history:\n%s", n.Name, text)
		}
		text, status := s.Text("pool", "add", "203.0.113.0/24", "--trust", s.Trust, "--key", s.Keys.Registrars[0], "--replica", n.URL)
		if status == 0 || !strings.Contains(text, "this is a follower") || !strings.Contains(text, s.Replicas[0].URL) {
			t.Errorf("a change sent to %s ended with status %d:\n%s", n.Name, status, text)
		}
		if status, _ := s.SignedRequest(n.URL, s.Trustees()[0], http.MethodGet, site.AllDocuments, nil); status == http.StatusOK {
			t.Errorf("%s serves documents", n.Name)
		}
		s.Check(s.Stop(n))
		s.Check(filepath.WalkDir(n.Dir, func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() && bytes.Contains(site.Must(os.ReadFile(path)), []byte(site.PersonalData)) {
				t.Errorf("%s holds personal data", path)
			}
			return err
		}))
	}

	s.StopReplicas()
	if text, status := s.Text("follow", "--trust", s.Trust, "--dir", s.Disk, "--listen", "127.0.0.1:0"); status == 0 || !strings.Contains(text, "a --dir of its own") {
		t.Errorf("a follower in a replica's directory ended with status %d:\n%s", status, text)
	}
}

func TestAFollowerMendsItsDiskAndAnswersOnlyOnceCurrent(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	flip := func(name string) func(string) error {
		return func(dir string) error {
			b := site.Must(os.ReadFile(filepath.Join(dir, name)))
			b[len(b)/2] ^= 1
			return os.WriteFile(filepath.Join(dir, name), b, 0o644)
		}
	}
	c := s.Client()
	for name, harm := range inOrder(map[string]func(string) error{
		"OLD": s.keepDisk(s.first), "EMPTY": os.RemoveAll, "STATE": flip("state"), "MARKS": flip("follower.json"), "TAIL": flip("log/0000000.tail"),
		"NO-LOG": func(dir string) error { return os.RemoveAll(archive.LogDir(dir)) },
	}) {
		s.awaitCurrent()
		s.Check(s.Stop(s.first))
		s.Enrol(c, name)
		s.restart(s.first, harm)
		s.awaitCurrent()
		if a := site.Must(s.clientOf(s.first).Find(t.Context(), name)); a.Holder == nil {
			t.Errorf("%s: the follower lacks the new holder", name)
		}
	}

	upstreams := slices.Concat(s.Replicas, s.Mirrors)
	s.Check(s.Stop(s.first))
	s.Check(s.Stop(upstreams...))
	s.restart(s.first, unharmed)
	s.await(s.first, "loaded", func(st api.Status) bool { return st.Checked != nil })
	for range 10 {
		if time.Sleep(20 * time.Millisecond); isServed(s.first.URL + api.PathHealth) {
			t.Fatal("it answers, though it cannot tell how old its disk is")
		}
	}
	s.Check(s.Start(t.Context(), upstreams...))
	s.Check(s.Wait(t.Context(), s.first))
}

func TestAFollowerStartsFromAnothersStateAndSaysSo(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	c := s.Client()
	for name, from := range inOrder(map[string]string{"FOLLOWER": s.first.URL, "REPLICA": s.Replicas[0].URL}) {
		s.awaitCurrent()
		want := s.newest().Size
		if name == "REPLICA" { // whose state nobody has checked
			want = 0
		}
		s.flags = []string{"--start-from", from}
		s.restart(s.second, os.RemoveAll)
		s.awaitCurrent()
		s.Enrol(c, name)
		s.awaitCurrent()
		s.Check(s.Stop(s.second))
		s.flags = nil
		s.restart(s.second, unharmed)
		if st := s.await(s.second, "serving", func(st api.Status) bool { return st.Serving }); st.Checked.ChangesFrom != want {
			t.Errorf("from a %s: it says that it has checked from entry %d, want %d", name, st.Checked.ChangesFrom, want)
		}
	}
}

func TestAFollowerOutlastsAnyUpstream(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	replica := s.Replicas[0].URL
	stale := site.Get(replica + "/log/checkpoint")
	type lie func(r *http.Request, truth []byte) []byte
	var told atomic.Pointer[lie]
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		truth, _ := archive.NewRemote(replica, nil, nil).Get(r.Context(), r.URL.RequestURI(), 1<<20)
		_, _ = w.Write((*told.Load())(r, truth))
	}))
	defer liar.Close()
	defer func() { s.Check(s.Kill(s.second)) }()
	s.second.From = liar.URL

	c := s.Client()
	for name, tell := range inOrder(map[string]lie{
		"JUNK":   func(*http.Request, []byte) []byte { return []byte("\x01\xff\xff") },
		"SILENT": func(r *http.Request, _ []byte) []byte { <-r.Context().Done(); return nil },
		"STALE": func(r *http.Request, _ []byte) []byte {
			if r.URL.Path == api.PathRounds {
				return api.Rounds{Checkpoint: stale}.Marshal()
			}
			return stale
		},
		"FALSE-ENTRIES": func(_ *http.Request, truth []byte) []byte {
			return bytes.ReplaceAll(truth, []byte("FALSE-ENTRIES"), []byte("OTHER-ENTRIES"))
		},
	}) {
		told.Store(&tell)
		s.restart(s.second, unharmed)
		s.awaitCurrent()
		s.Enrol(c, name)
		s.awaitCurrent()
		if a := site.Must(s.clientOf(s.second).Find(t.Context(), name)); a.Holder == nil {
			t.Errorf("%s: the follower lacks the new holder", name)
		}
	}
}

func TestAFollowersLogServesAnAuditAndARecovery(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.Person(s.Client())
	s.awaitCurrent()
	s.Check(s.Stop(s.second))
	s.AuditDir = s.second.Dir
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir, "--source", s.first.URL, "--document-key", s.Keys.Trustees[0])
	if f := site.Must(findings.Read(s.AuditDir)); f.Sources[0].Name != s.second.Dir || f.Sources[0].Agreed != f.Head.Size {
		t.Errorf("the audit's sources are %+v", f.Sources)
	}
	s.Recover(0)
	s.Serve()
	s.restart(s.second, unharmed)
	s.awaitCurrent()
}
