package upkeep

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestAKeyRuledStolenDoesNotComeBackByUpkeep(t *testing.T) {
	s := site.FoundSmall(t)
	stolen := sig.GenerateKey()
	s.StopReplicas()
	s.Recover(0, "--source", s.Disk, "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": 1, "unused": true}]}`, stolen.Public())))
	s.Serve()

	dir, replica := filepath.Join(t.TempDir(), "change"), s.Replicas[0]
	rotateTo := func(key *sig.PrivateKey) (string, int) {
		s.Check(os.RemoveAll(s.NextLogKey()))
		s.Check(sig.WriteKeyFile(s.NextLogKey(), key))
		args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", dir, "--log-key", key.Public().String(),
			"--key", s.Keys.Operator, "--replica", site.Must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
		for _, trustee := range s.Keys.Trustees[:3] {
			args = append(args, "--trustee-key", trustee)
		}
		return s.Text(args...)
	}
	if output, status := rotateTo(stolen); status != 1 || !strings.Contains(output, "is ruled stolen, and would be the log key") {
		t.Fatalf("exit status %d: %s", status, output)
	}
	if _, err := os.Stat(filepath.Join(dir, "fence")); err == nil {
		t.Error("the trustees were asked for a fence before the refusal")
	}
	if output, status := rotateTo(sig.GenerateKey()); status != 0 {
		t.Fatalf("with an innocent key, exit status %d: %s", status, output)
	}

	// A trustee's machine refuses such a record too, whoever drafted it.
	record := site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(dir, "record")))))
	record.Config.LogKey, record.Signatures = stolen.Public(), nil
	chain := site.Must(trust.Parse(site.Must(os.ReadFile(filepath.Join(dir, "trust"))))).UpTo(record.Epoch - 1)
	draft, trustFile := filepath.Join(t.TempDir(), "record"), filepath.Join(t.TempDir(), "trust")
	s.Check(os.WriteFile(draft, trust.MarshalDraft(record), 0o644))
	s.Check(os.WriteFile(trustFile, chain.Marshal(), 0o644))
	output, status := s.Text("trustee", "sign", draft, "--trust", trustFile, "--key", s.Keys.Trustees[4], "--yes")
	if status != 1 || !strings.Contains(output, "is ruled stolen, and would be the log key") {
		t.Errorf("trustee sign, exit status %d: %s", status, output)
	}
}
