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

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/stored"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// withholdLog has the trust file name relays that pass every call to the mirrors, but those for their log.
// The first tile passes, since a root cause is read from there.
func (s *incident) withholdLog() {
	chain := must(s.Chain())
	addresses := chain.Addresses()
	addresses.Cosigners = map[string]string{}
	for _, m := range s.Mirrors {
		mirror := httputil.NewSingleHostReverseProxy(must(url.Parse(m.URL)))
		addresses.Cosigners[m.Name] = s.Mock("127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, stored.Path) || strings.Contains(r.URL.Path, "/tile/entries/") && !strings.HasSuffix(r.URL.Path, "/000") {
				http.Error(w, "not yet", http.StatusServiceUnavailable)
				return
			}
			mirror.ServeHTTP(w, r)
		})
	}
	s.Check(os.WriteFile(s.Trust, chain.WithAddresses(addresses).Marshal(), 0o644))
}

func TestAVictimGetsItsHistoryFromAReplicaThatHasFetchedNothing(t *testing.T) {
	s := breakIn(t)
	mole, block := sig.KeyFromSeed([32]byte{1}), site.Block("198.51.100.0/24")
	var contact, forged, honest intruder.Planted
	s.Forge(s.Disk, false, func(in *intruder.Intruder) {
		skipAChunk := func() { s.Check(in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, segment.ChunkSize)...)) }
		contact = must(in.Log(&entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: mole.Public(), Roles: entry.AllRoles}}, []*sig.PrivateKey{mole}))
		honest = must(in.Log(&entry.AddNumbers{Range: site.Block("198.51.100.0/25")}, []*sig.PrivateKey{s.Registrar()}))
		skipAChunk()
		forged = must(in.Log(&entry.AddNumbers{Range: site.Block("198.51.100.128/25")}, []*sig.PrivateKey{mole}))
		skipAChunk()
	})
	s.preload()
	s.Forge(s.Disk, true, func(*intruder.Intruder) {})
	s.Recover(0, "--source", s.Disk)
	s.Check(os.Remove(filepath.Join(s.Seed(), "copies")))
	s.withholdLog()
	s.Serve()

	text, _ := s.Text("history", "--all", block.String(), "--trust", s.Trust)
	s.Expect(text, fmt.Sprintf(`entry %d +\[SET ASIDE`, forged.Index), fmt.Sprintf("root cause: entry %d,", contact.Index), fmt.Sprintf(`entry %d +\[kept`, honest.Index))
	if held := must(filepath.Glob(filepath.Join(s.Replicas[0].Dir, "log", "*.seg"))); len(held) > 0 {
		t.Errorf("the replica fetched %v", held)
	}
}
