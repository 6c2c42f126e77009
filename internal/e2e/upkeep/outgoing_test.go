package upkeep

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// newMirror starts a mirror that no record lists yet, and returns it with its directory.
// It has the log and no documents, so the leader feeds it only what is new.
func newMirror(s *site.Site, name string) (trust.Cosigner, string) {
	dir, key, seed := s.TempDir(), sig.GenerateKey(), s.Clone(s.Disk)
	s.Check(os.RemoveAll(archive.DocumentDir(seed)))
	m := site.Must(mirror.Open(mirror.Config{Dir: dir, Seed: seed, Key: key, Chain: s.Founding, Logger: slog.New(slog.DiscardHandler)}))
	server := httptest.NewServer(m.Handler())
	var running sync.WaitGroup
	running.Go(func() { m.Run(s.Context()) })
	s.Cleanup(func() { server.CloseClientConnections(); server.Close(); running.Wait(); _ = m.Close() })
	return trust.Cosigner{Name: name, Key: key.Public(), URL: server.URL}, dir
}

// rosterFile writes the founding roster with an edit.
func rosterFile(s *site.Site, edit func(*trust.Record)) string {
	epoch := s.Founding.Current()
	record := *epoch.Record
	record.Config = record.Config.Clone()
	edit(&record)
	record.Signatures = nil
	for _, key := range s.Trustees() {
		record.Sign(key)
	}
	path := filepath.Join(s.TempDir(), "roster")
	s.Check(os.WriteFile(path, []byte(found.PresentRoster(site.Must(trust.Parse(record.Marshal())))), 0o600))
	return path
}

func TestAnUpkeepLeavesNoDocumentAtTheMirrorsThatItDrops(t *testing.T) {
	for name, stay := range map[string]int{"all are replaced": 0, "one stays, and lacks it": 1} {
		t.Run(name, func(t *testing.T) {
			s := site.FoundSmall(t)
			s.Check(s.Stop(s.Mirrors[:stay]...))
			member := s.Client()
			_, _, doc := s.Person(member)
			s.Enrol(member, "LATER")
			// The replica's copy rots, which it would find only at its daily check.
			for _, pack := range site.Must(filepath.Glob(filepath.Join(archive.DocumentDir(s.Disk), "*.pack"))) {
				rotten := bytes.ReplaceAll(site.Must(os.ReadFile(pack)), []byte(site.PersonalData), bytes.ToUpper([]byte(site.PersonalData)))
				s.Check(os.WriteFile(pack, rotten, 0o600))
			}
			next := sig.GenerateKey()
			s.Check(os.RemoveAll(s.NextLogKey()))
			s.Check(sig.WriteKeyFile(s.NextLogKey(), next))
			var dirs []string
			roster := rosterFile(s, func(r *trust.Record) {
				c := &r.Config
				c.LogKey = next.Public()
				c.Witnesses.Members = c.Witnesses.Members[1:]
				c.Mirrors.Members = c.Mirrors.Members[:stay]
				for i := range 2 {
					m, dir := newMirror(s, fmt.Sprint("successor", i))
					c.Mirrors.Members, dirs = append(c.Mirrors.Members, m), append(dirs, dir)
				}
			})
			replica := s.Replicas[0]
			args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", t.TempDir(), "--roster", roster,
				"--key", s.Keys.Operator, "--replica", site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
			for _, key := range s.Keys.Trustees[:3] {
				args = append(args, "--trustee-key", key)
			}
			s.JSON(0, args...)
			for _, dir := range dirs {
				awaitDocument(s, dir, doc)
			}
			client := cosign.NewClient(nil)
			defer client.Close()
			dropped := s.Founding.Current().Config.Witnesses.Members[0]
			if status := site.Must(client.Status(t.Context(), dropped, s.Founding)); status.Epoch != 2 {
				t.Errorf("a dropped witness tells those who ask of epoch %d only", status.Epoch)
			}
		})
	}
}

// Its record drops the mirror that it skips, as that of a recovery from a lying mirror should.
func TestARecoveryThatSkipsAndDropsAMirrorCanBeRunAgain(t *testing.T) {
	s := site.FoundSmall(t)
	s.StopReplicas()
	roster := rosterFile(s, func(r *trust.Record) {
		r.Config.Mirrors.Members = r.Config.Mirrors.Members[1:]
		r.Config.LogKey = site.Must(sig.ReadKeyFile(s.NewLogKey)).Public()
	})
	registrar := fmt.Sprintf("registrar %s\n", site.Must(sig.ReadKeyFile(s.NewPoolKey)).Public())
	s.Check(os.WriteFile(roster, append(site.Must(os.ReadFile(roster)), registrar...), 0o600))
	skipping := func(status int, name string) {
		args := s.RecoverArgs("--source", s.Disk, "--roster", roster, "--skip-mirror", name)
		at := slices.Index(args, "--pool-key") // the roster has it
		s.JSON(status, slices.Delete(args, at, at+2)...)
	}
	skipping(0, s.Mirrors[0].Name)
	s.Check(os.RemoveAll(s.Seed()))
	skipping(0, s.Mirrors[0].Name)
	skipping(1, s.Witnesses[0].Name)
	s.Serve()
}

func awaitDocument(s *site.Site, dir string, doc document.Key) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		_, err := document.NewDir(archive.DocumentDir(dir)).Get(doc)
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			s.Errorf("a new mirror never got the document: %v", err)
			return
		}
	}
}
