package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// LockFile waits for the lock on a file, which it creates if need be. It is for
// work of a moment. The file stays, since others may already be waiting on it.
func LockFile(path string) (io.Closer, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", path, err), f.Close())
	}
	return lock{f}, nil
}
