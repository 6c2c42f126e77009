package operators

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
)

func TestBareKeyOnAnEmptyDiskIsFromBeforeTheRecovery(t *testing.T) {
	t.Parallel()
	for _, now := range history(t)[2:] {
		if Open(t.TempDir(), []Grant{{Key: stolen}}, now, quiet).Has(now, stolen) {
			t.Errorf("it counts in epoch %d, after a recovery that named no operator", now.Current().Number)
		}
	}
}

func TestDiskFromBeforeARecoveryCannotDateAKey(t *testing.T) {
	t.Parallel()
	chains, dir := history(t, fresh), t.TempDir()
	Open(dir, nil, chains[0], quiet)
	for _, now := range chains[2:] {
		if s := Open(dir, []Grant{{Key: stolen}, {Key: fresh}}, now, quiet); s.Has(now, stolen) || !s.Has(now, fresh) {
			t.Errorf("in epoch %d the keys have the epochs %v", now.Current().Number, s)
		}
	}
}

func TestFileOfVersion1KeepsItsKeys(t *testing.T) {
	t.Parallel()
	now, dir := history(t)[3], t.TempDir()
	file := durable.Stamp("cadastre operators v1") + durable.Stamp(fresh.String()+"@3\nend")
	if err := os.WriteFile(filepath.Join(dir, File), []byte(file), 0o644); err != nil {
		t.Fatal(err)
	}
	for start := range 2 {
		if !Open(dir, []Grant{{Key: fresh}}, now, quiet).Has(now, fresh) {
			t.Errorf("at start %d, a key that was noted after the recovery counts for nothing", start)
		}
	}
}
