//go:build unix

package durable

import (
	"syscall"
	"testing"
)

func TestAClosedLockIsNotKeptByACopyOfItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	// A child has such a copy between its fork and its exec.
	inherited, err := syscall.Dup(int(first.(lock).file.Fd()))
	if err != nil || first.Close() != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Close(inherited) }()
	second, err := Lock(dir)
	if err != nil || second.Close() != nil {
		t.Fatal(err)
	}
}
