package monitor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// replaceByUpkeep gives the places of some cosigners to new machines, and returns the new chain.
// The old machines stay up, and the site keeps its founding trust file.
func replaceByUpkeep(s *site.Site, old []*cluster.Node) *trust.Chain {
	dir, roster := s.TempDir(), found.PresentRoster(s.Founding)
	var next []*cluster.Node
	for i, address := range site.Must(cluster.FreePorts(len(old))) {
		was, name := old[i], "new-"+old[i].Name
		file, key, err := s.NewKey(name)
		s.Check(err)
		n := &cluster.Node{Name: name, Role: was.Role, URL: "http://" + address, Key: file, Dir: filepath.Join(dir, name), Log: filepath.Join(dir, name+".log")}
		roster = strings.NewReplacer(site.Must(sig.ReadKeyFile(was.Key)).Public().String(), key.Public().String(), was.URL+"\n", n.URL+"\n").Replace(roster)
		next = append(next, n)
	}
	s.Cleanup(func() { _ = s.Kill(next...) })
	s.Check(s.Start(s.Context(), next...))
	s.Check(s.Wait(s.Context(), next...))
	s.Check(os.WriteFile(filepath.Join(dir, "roster"), []byte(roster), 0o600))
	replica := s.Replicas[0]
	args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", dir, "--roster", filepath.Join(dir, "roster"),
		"--key", s.Keys.Operator, "--replica", site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	s.JSON(0, args...)
	return site.Must(trust.Parse(site.Must(os.ReadFile(filepath.Join(dir, upkeep.TrustFile)))))
}

// forgeIn stops the replicas, and has a forgery cosigned in the chain's newest epoch.
func forgeIn(s *site.Site, chain *trust.Chain) {
	s.StopReplicas()
	in := site.Must(intruder.Break(s.Disk, chain, s.LogKey))
	defer func() { s.Check(in.Close()) }()
	in.AddMole(entry.Pool, sig.GenerateKey().Public(), []*sig.PrivateKey{sig.GenerateKey()})
	site.Must(in.CosignEverywhere(s.Context(), site.Must(in.Seal())))
}

func TestTheMonitorFollowsAnUpkeepOfAllTheWitnesses(t *testing.T) {
	for name, c := range map[string]struct{ mirrorsToo, stopOld bool }{
		"the old ones stay up":           {},
		"the old ones stop":              {stopOld: true},
		"with the mirrors, and all stop": {mirrorsToo: true, stopOld: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := site.FoundSmall(t)
			m := follow(t, s)
			m.await("following from entry")
			// A monitor that is between two questions hears nothing from those that stop.
			s.Check(m.process.Signal(syscall.SIGSTOP))
			old := slices.Clone(s.Witnesses)
			if c.mirrorsToo {
				old = s.Cosigners()
			}
			chain := replaceByUpkeep(s, old)
			if c.stopOld {
				s.Check(s.Stop(old...))
			}
			s.Check(m.process.Signal(syscall.SIGCONT))
			m.awaitTimes("following from entry", 2)
			forgeIn(s, chain)
			m.await("ALARM: the witnessed log holds")
		})
	}
}

func TestAnAuditWithAnOldTrustFileFindsTheEpochOfNewCosigners(t *testing.T) {
	s := site.FoundSmall(t)
	chain := replaceByUpkeep(s, s.Cosigners())
	forgeIn(s, chain)
	wantForgery := func(more ...string) {
		t.Helper()
		output, status := s.Text(append([]string{"audit", "--trust", s.Trust, "--dir", t.TempDir()}, more...)...)
		if status != findings.FoundStatus {
			t.Errorf("status %d:\n%s", status, output)
		}
	}
	wantForgery() // from the replaced cosigners, since the replicas are down
	s.Check(s.Stop(s.Cosigners()...))
	wantForgery("--source", chain.Current().Config.Mirrors.Members[0].URL, "--source", chain.Current().Config.Mirrors.Members[1].URL)
}

func TestAnAuditDoesNotPassAFencedEpoch(t *testing.T) {
	s := site.FoundSmall(t)
	e := s.Founding.Current()
	order := e.Fence("a test")
	for _, key := range s.Trustees() {
		order.Sign(key)
	}
	client := cosign.NewClient(nil)
	defer client.Close()
	for _, c := range e.Config.Cosigners() {
		site.Must(client.Fence(t.Context(), c, s.Founding, order))
	}
	// Nothing tells this from cosigners that were replaced, and never given the record.
	if output, status := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir); status != 1 || !strings.Contains(output, "epoch 1 is fenced") {
		t.Errorf("status %d:\n%s", status, output)
	}
}
