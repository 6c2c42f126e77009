package backup

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

// killedWhilePublishing returns a target into which a killed run has moved all but the manifest.
func killedWhilePublishing(t *testing.T) (dir string, again func() error) {
	a, chain := live(t)
	dir = t.TempDir()
	_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	must(t, err)
	must(t, os.Mkdir(filepath.Join(dir, unfinishedName), 0o755))
	must(t, os.Rename(filepath.Join(dir, manifestName), filepath.Join(dir, unfinishedName, manifestName)))
	return dir, func() error {
		if _, err := Make(t.Context(), a.Dir, dir, chain, registrar); err != nil {
			return err
		}
		_, err := Check(t.Context(), dir, chain, nil)
		return err
	}
}

func TestABackupKilledAsItMovesItsFilesIsNotInTheWayOfTheNext(t *testing.T) {
	t.Parallel()
	_, again := killedWhilePublishing(t)
	must(t, again())
}

func TestClearingAKilledBackupDeletesNothingElse(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for _, name := range []string{"notes", "log/notes", manifestName} {
		dir, again := killedWhilePublishing(t)
		path := filepath.Join(dir, name)
		must(t, os.WriteFile(path, []byte("the operator's"), 0o600))
		if again() == nil {
			t.Errorf("a directory with %s was taken for empty", name)
		}
		_, err := os.Stat(path)
		must(t, err)
	}
}
