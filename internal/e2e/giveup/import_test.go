package giveup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
)

// manifestOf saves an import of so many chunks, each with one holder.
func manifestOf(t *testing.T, count int) (path string, chunks [][]byte) {
	chunks = make([][]byte, count)
	var next entry.Hash
	for i := count - 1; i >= 0; i-- {
		var one entry.Manifest
		if err := one.Add(entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(fmt.Sprint("holder", i))}); err != nil {
			t.Fatal(err)
		}
		_, made := one.Finish()
		chunks[i], next = made[0], entry.LinkImport(made[0], next)
	}
	path = filepath.Join(t.TempDir(), "manifest")
	if err := (&importer.Result{First: next, Chunks: slices.Values(chunks)}).Save(path); err != nil {
		t.Fatal(err)
	}
	return path, chunks
}

func TestNoRefusalOffersToGiveUpAPartOfTheImport(t *testing.T) {
	testenv.Slow(t)
	manifest, chunks := manifestOf(t, 800)
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Imports: []string{manifest}})
	s.Enrol(s.Client(), "FIRST")
	add := &entry.AddNumbers{Range: site.Must(number.Parse("10.200.0.0/24"))}
	receipt := filepath.Join(t.TempDir(), "receipt") // whose proof has a hash above the lost chunk
	s.Check(os.WriteFile(receipt, site.Must(s.Client().Do(t.Context(), add, site.Keys{s.Registrar()})).Marshal(), 0o644))
	flags := append(s.LoseEntry(chunks[300]), "--receipt", receipt)
	text, status := s.Text(s.RecoverArgs(flags...)...)
	if f := site.Must(findings.Read(s.AuditDir)); status != 2 || f.Refusal.GiveUp != nil || !strings.Contains(text, "part of the import") {
		t.Fatalf("status %d, and %d entries would be quarantined: %s", status, f.Quarantined, text)
	}
	if f := site.Must(findings.Read(s.AuditDir)); f.Quarantined < 200 {
		t.Errorf("the refusal says that the rest of the import falls, and only %d entries do", f.Quarantined)
	}
	away := testenv.RefusingURL(t)
	s.Expect(s.Recover(2, append(flags, "--source", away)...).Refusal.WayOn, "were not read", away, "!give_up")
	s.Recover(0, append(flags, "--source", s.Replicas[0].Seed)...)
	if f := site.Must(findings.Read(s.AuditDir)); f.Quarantined+len(f.Missing) > 0 {
		t.Errorf("with the founding's seed, %d are quarantined and %v missing", f.Quarantined, f.Missing)
	}
}
