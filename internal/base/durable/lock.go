package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// ErrLocked is why Lock fails if the directory is in use.
var ErrLocked = errors.New("another process is using that directory; stop it first")

// Lock keeps other processes from locking dir until the result is closed or
// this process ends. It writes nothing. In a browser, each tab is a process.
func Lock(dir string) (io.Closer, error) {
	d, err := open(dir, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return take(d, false)
}

// LockFile waits for the lock on a file, which it creates if need be. It is for
// work of a moment. The file stays, since others may already be waiting on it.
func LockFile(path string) (io.Closer, error) {
	f, err := open(path, os.O_RDONLY|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	return take(f, true)
}

func take(f *os.File, wait bool) (io.Closer, error) {
	unlock, err := lockOpen(f, wait)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", f.Name(), err), f.Close())
	}
	return lock{f, unlock}, nil
}

type lock struct {
	file   *os.File
	unlock func()
}

// Close unlocks first. A child process that is just being started shares the
// descriptor, and closing would leave the lock with it.
func (l lock) Close() error {
	l.unlock()
	return l.file.Close()
}
