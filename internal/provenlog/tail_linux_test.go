package provenlog_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

// withoutPrivilege runs do so that files' modes hold, even if the test runs as root.
func withoutPrivilege(do func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const nobody = 65534
	_ = syscall.Setfsuid(nobody) // only root can, and only root needs to
	defer func() { _ = syscall.Setfsuid(os.Geteuid()) }()
	do()
}

func TestATailThatCannotBeReadIsNotTakenForAShorterLog(t *testing.T) {
	dir := t.TempDir()
	a, err := archive.Open(dir, archive.Options{})
	logtest.Must(t, err)
	logtest.Must(t, errors.Join(a.Log.Append(logtest.Tiny(0, 0, 10)), a.Close()))
	logtest.Must(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755)))
	for mode, unread := range map[os.FileMode]bool{0o644: false, 0: true} {
		logtest.Must(t, os.Chmod(filepath.Join(archive.LogDir(dir), "0000000.tail"), mode))
		var c *archive.Copy
		withoutPrivilege(func() { c, err = archive.OpenCopy(t.Context(), dir, nil) })
		if errors.Is(err, os.ErrPermission) {
			testenv.Lacks(t, "other users cannot reach the temporary directory: %v", err)
		}
		logtest.Must(t, err)
		_, reason := provenlog.NewSource(t.Context(), c).Unread()
		if (c.Log.Size() == 0) != unread || (reason != "") != unread {
			t.Errorf("with mode %o it has %d entries, and is unread for the reason %q", mode, c.Log.Size(), reason)
		}
	}
}
