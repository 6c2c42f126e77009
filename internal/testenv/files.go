package testenv

import (
	"flag"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// RanApart runs a top-level test in a process of its own, and reports true, if "go test" has this one
// list the files that it opens. That list is a file too, and a write to it under LimitFiles fails the package.
func RanApart(t *testing.T) bool {
	t.Helper()
	if list := flag.Lookup("test.testlogfile"); list == nil || list.Value.String() == "" {
		return false
	}
	if out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return true
}

// LimitFiles makes writes past that offset fail, as on a full disk, until the
// result is called. It affects the whole process, so no test may run alongside. Call RanApart first.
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
