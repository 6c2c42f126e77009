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
func Lock(dir string) (io.Closer, error) { return lockDir(dir, alone) }

// LockShared is Lock for holders who keep out only those of Lock. In a browser they keep each other out too.
func LockShared(dir string) (io.Closer, error) { return lockDir(dir, beside) }

// A locking is a way to take a lock. Only waiting waits for it.
type locking int

const (
	alone locking = iota
	beside
	waiting
)

func lockDir(dir string, mode locking) (io.Closer, error) {
	d, err := open(dir, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return take(d, mode)
}

// LockFile waits for the lock on a file, which it creates if need be. It is for
// work of a moment. The file stays, since others may already be waiting on it.
func LockFile(path string) (io.Closer, error) {
	f, err := open(path, os.O_RDONLY|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	return take(f, waiting)
}

func take(f *os.File, mode locking) (io.Closer, error) {
	unlock, err := lockOpen(f, mode)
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
