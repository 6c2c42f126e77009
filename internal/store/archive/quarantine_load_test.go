package archive

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestVerdictsThatCannotBeCopiedAreNeitherEmptyNorDamaged(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	verdicts := make(verdict.List, 600_000) // too many to keep in memory
	for i := range verdicts {
		verdicts[i] = verdict.Verdict{Index: uint64(i), Class: verdict.Unauthorized, Fault: rules.NoAuthority}
	}
	dir := t.TempDir()
	must(t, PutQuarantine(dir, verdicts))
	_, err := LoadQuarantine(QuarantinePath(dir), filepath.Join(dir, "gone"), verdicts.Root())
	if !errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrOtherVerdicts) {
		t.Errorf("got %v, and not the disk's error", err)
	}
	if _, err := LoadQuarantine(QuarantinePath(dir), dir, verdicts[:1].Root()); !errors.Is(err, ErrOtherVerdicts) {
		t.Errorf("another list gives %v", err)
	}
}
