package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// Lock keeps other processes from locking dir until the result is closed or
// this process ends. It writes nothing.
func Lock(dir string) (io.Closer, error) {
	d, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(d.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errors.New("another process is using that directory; stop it first")
		}
		return nil, errors.Join(fmt.Errorf("locking %s: %w", dir, err), d.Close())
	}
	return lock{d}, nil
}

type lock struct{ dir *os.File }

// Close unlocks first. A child process that is just being started shares the
// descriptor, and closing would leave the lock with it.
func (l lock) Close() error {
	_ = syscall.Flock(int(l.dir.Fd()), syscall.LOCK_UN) // if it fails, so does Close
	return l.dir.Close()
}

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
