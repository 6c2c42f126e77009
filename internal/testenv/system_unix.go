//go:build unix

package testenv

import (
	"fmt"
	"syscall"
	"testing"
)

// RefusingURL returns a URL whose connections are refused until the test ends. The port of a closed
// server would not do, since another test may take it. So the port stays bound, and nobody listens.
func RefusingURL(t testing.TB) string {
	t.Helper()
	syscall.ForkLock.RLock() // so that no child inherits it
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		t.Fatal(err)
	}
	bound, err := syscall.Getsockname(socket)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("http://127.0.0.1:%d", bound.(*syscall.SockaddrInet4).Port)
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
