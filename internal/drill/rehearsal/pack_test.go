package rehearsal

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/testenv"
)

// The nodes start from copies of the kit's files, at new addresses, once the history is gone.
func TestAPackedKitServesElsewhereWithItsBasesAndRuling(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	h := generate(t, history.Options{Changes: 20_000, Records: 1000, Holders: 20, Attack: history.Board, Seed: 1, Witnesses: 7})
	kit, err := Pack(t.Context(), h, 2)
	incidenttest.Check(t, err)
	expected, err := h.Dir.Expected()
	incidenttest.Check(t, err)
	if kit.Base == 0 || kit.Base > expected.Ruling.Reach() {
		t.Errorf("the base is at entry %d, and the ruling reaches entry %d", kit.Base, expected.Ruling.Reach())
	}

	elsewhere := t.TempDir()
	incidenttest.Check(t, os.CopyFS(elsewhere, os.DirFS(h.Dir.Scratch())))
	moved := func(path string) string {
		relative, err := filepath.Rel(h.Dir.Scratch(), path)
		incidenttest.Check(t, err)
		return filepath.Join(elsewhere, relative)
	}
	keyFiles, dirs := []string{kit.LogKey}, []string(nil)
	for _, n := range kit.Cosigners {
		keyFiles, dirs = append(keyFiles, n.Key), append(dirs, moved(n.Dir))
	}
	keys, err := cluster.ReadKeys(keyFiles...)
	incidenttest.Check(t, err)
	chain, err := (&cluster.Cluster{Trust: kit.Trust}).Chain()
	incidenttest.Check(t, err)
	incidenttest.Check(t, os.RemoveAll(string(h.Dir)))

	c, err := cluster.Adopt(cluster.Options{Dir: t.TempDir(), Replicas: 1, Binary: h.Binary}, cluster.Existing{
		Chain: chain, LogKey: keys[0], Witnesses: keys[1:8], Mirrors: keys[8:],
		WitnessDirs: dirs[:7], MirrorDirs: dirs[7:], ReplicaDirs: []string{moved(kit.Replica)},
	})
	incidenttest.Check(t, err)
	defer func() { incidenttest.Check(t, c.Kill(c.Nodes()...)) }()
	incidenttest.Check(t, c.Up(t.Context()))
	runBriefly(t, elsewhere, findings.FoundStatus, "audit", "--trust", c.Trust, "--dir", "audit", "--ruling", moved(kit.Ruling))
	found, err := findings.Read(filepath.Join(elsewhere, "audit"))
	incidenttest.Check(t, err)
	if grade := expected.Grade(found.Verdicts()); grade != (history.Grade{}) {
		t.Errorf("the kit's ruling gives %+v", grade)
	}
	if slices.ContainsFunc(c.Mirrors, func(n *cluster.Node) bool { return !fileExists(basesOf(n)) }) {
		t.Error("a mirror has no bases")
	}
}
