package incidents

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/sig"
)

// withholdLog has the trust file name relays that pass every call to the mirrors, but those for their segments, and
// for the tiles whose names start so. The first tile passes, since a root cause is read from there.
func (s *incident) withholdLog(tiles string) {
	chain := must(s.Chain())
	addresses := chain.Addresses()
	addresses.Cosigners = map[string]string{}
	for _, m := range s.Mirrors {
		mirror := httputil.NewSingleHostReverseProxy(must(url.Parse(m.URL)))
		addresses.Cosigners[m.Name] = s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, stored.Path) || strings.Contains(r.URL.Path, "/tile/entries/"+tiles) && !strings.HasSuffix(r.URL.Path, "/000") {
				http.Error(w, "not yet", http.StatusServiceUnavailable)
				return
			}
			mirror.ServeHTTP(w, r)
		})
	}
	s.Check(os.WriteFile(s.Trust, chain.WithAddresses(addresses).Marshal(), 0o644))
}

const victimsBlock = "198.51.100.0/24"

// recoverLongLog leaves a seed that names no copy, of a log that names victimsBlock twice, so many chunks apart.
func (s *incident) recoverLongLog(chunks int) (contact, honest, forged intruder.Planted) {
	mole := sig.KeyFromSeed([32]byte{1})
	s.Forge(s.Disk, false, func(in *intruder.Intruder) {
		skipAChunk := func() { s.Check(in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, segment.ChunkSize)...)) }
		contact = must(in.Log(&entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: mole.Public(), Roles: entry.AllRoles}}, []*sig.PrivateKey{mole}))
		honest = must(in.Log(&entry.AddNumbers{Range: site.Block("198.51.100.0/25")}, []*sig.PrivateKey{s.Registrar()}))
		for range chunks {
			skipAChunk()
		}
		forged = must(in.Log(&entry.AddNumbers{Range: site.Block("198.51.100.128/25")}, []*sig.PrivateKey{mole}))
		skipAChunk()
	})
	s.preload()
	s.Forge(s.Disk, true, func(*intruder.Intruder) {})
	s.Recover(0, "--source", s.Disk)
	s.Check(os.Remove(filepath.Join(s.Seed(), "copies")))
	return contact, honest, forged
}

func TestAVictimGetsItsHistoryFromAReplicaThatHasFetchedNothing(t *testing.T) {
	s := breakIn(t)
	contact, honest, forged := s.recoverLongLog(1)
	s.withholdLog("")
	s.Serve()

	text, _ := s.Text("history", "--all", victimsBlock, "--trust", s.Trust)
	s.Expect(text, fmt.Sprintf(`entry %d +\[SET ASIDE`, forged.Index), fmt.Sprintf("root cause: entry %d,", contact.Index), fmt.Sprintf(`entry %d +\[kept`, honest.Index))
	// At a moment of its own the replica stores the first tile, which the relays pass. It must have nothing after that.
	disk := segment.NewDir(filepath.Join(s.Replicas[0].Dir, "log"))
	for _, index := range []uint64{256, forged.Index} {
		held := make([][]byte, 1)
		if err := disk.Read(index, held, new(segment.Buffer)); err == nil && held[0] != nil {
			t.Errorf("the replica fetched entry %d", index)
		}
	}
}

// startFollowerFromState returns the URL of a follower that has another's state, and reaches the mirrors only as the trust file names them.
func (s *incident) startFollowerFromState() string {
	s.Check(s.AddFollowers(2))
	whole, bare := s.Followers[0], s.Followers[1]
	whole.From = s.Mirrors[0].URL
	s.Check(s.Start(s.Context(), whole))
	s.Check(s.Wait(s.Context(), whole))
	follow := s.Command("follow", "--trust", s.Trust, "--dir", bare.Dir, "--listen", strings.TrimPrefix(bare.URL, "http://"), "--start-from", whole.URL)
	follow.Stderr = s.Output()
	s.Check(follow.Start())
	s.Cleanup(func() { _ = follow.Wait() })
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if status, _ := bare.Status(s.Context()); status.Serving {
			return bare.URL
		}
	}
	s.Fatal("the follower does not serve")
	return ""
}

func TestAHistoryIsRefusedWhereNobodyCanSearchAllOfTheLog(t *testing.T) {
	s := breakIn(t)
	s.recoverLongLog(segment.Chunks)
	s.withholdLog("x004/1") // just past the first segment, which a follower copies before it serves
	s.Serve()
	follower := s.startFollowerFromState()
	s.Check(s.Stop(s.Mirrors[1:]...))
	for _, server := range []string{s.Replicas[0].URL, follower} {
		saved := filepath.Join(t.TempDir(), "history")
		for _, how := range []string{"--all", "--json", "--save=" + saved} {
			text, status := s.Text("history", victimsBlock, how, "--trust", s.Trust, "--replica", server)
			if _, err := os.Stat(saved); status == 0 || err == nil {
				t.Errorf("history %s at %s exits with %d, or saves a file", how, server, status)
			}
			s.Expect(text, "cannot search all of its log yet")
		}
	}
}
