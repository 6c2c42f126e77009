package testenv

import (
	"syscall"
	"testing"
)

// LimitFiles makes writes past that offset fail, as on a full disk, until the
// result is called. It affects the whole process, so no test may run alongside.
func LimitFiles(t testing.TB, bytes uint64) (restore func()) {
	t.Helper()
	var old syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old); err != nil {
		t.Fatal(err)
	}
	set := func(limit syscall.Rlimit) {
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
			t.Fatal(err)
		}
	}
	set(syscall.Rlimit{Cur: bytes, Max: old.Max})
	restore = func() { set(old) }
	t.Cleanup(restore)
	return restore
}
