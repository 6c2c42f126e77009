package backup

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
)

func TestABackupThatStartsNoReplicaFailsItsCheck(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	const firstChecksum = len("cadastre tail 1\n") + 32 + 4 + 8
	for pattern, spoil := range map[string]func([]byte) []byte{
		"log/*.tail":       func(b []byte) []byte { b[firstChecksum] ^= 1; return b },
		"copies":           func([]byte) []byte { return []byte(durable.Stamp("cadastre copies 9")) },
		"documents/erased": func([]byte) []byte { return []byte(durable.Stamp("cadastre erased 9")) },
	} {
		dir := filepath.Join(t.TempDir(), "backup")
		_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
		must(t, err)
		path := filepath.Join(dir, pattern)
		if found, _ := filepath.Glob(path); len(found) > 0 {
			path = found[0]
		}
		content, _ := os.ReadFile(path)
		must(t, os.WriteFile(path, spoil(content), 0o644))
		_, err = Sign(t.Context(), dir, registrar)
		must(t, err)
		if _, err := Check(t.Context(), dir, chain, nil); err == nil {
			t.Errorf("it passes with %s spoilt, and as a seed it gives: %v", pattern, archive.CheckSeed(dir, chain))
		}
	}
}
