// Package durable is the one owner of fsync and rename. On Windows too, a file that
// it opened can be renamed, replaced or removed while it is open.
//
// A failed fsync is fatal. The kernel may already have dropped the dirty pages
// and marked them clean, so a second fsync can succeed although the data never
// reached the disk. The only safe course is to stop and read the disk afresh,
// so Sync ends the process. Failed writes, such as on a full disk, are
// ordinary errors. The public packages run in other people's programs, so they
// use [Reporting], which never ends the process.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// ExitStatus is the status of a process ended by a failure of the disk (EX_IOERR).
const ExitStatus = 74

// logPatience is how long a failed fsync waits to be logged. Standard error may be a pipe that nobody reads.
const logPatience = 2 * time.Second

// ending is locked for good once an fsync has failed, so that no other passes for sound during that wait.
var ending sync.RWMutex

var syncs atomic.Uint64

// Syncs counts the calls of Sync, so that a test can tell what waits for the disk.
func Syncs() uint64 { return syncs.Load() }

// Sync flushes f to the disk, or ends the process.
func Sync(f *os.File) {
	syncs.Add(1)
	if err := f.Sync(); err != nil {
		// The pages that failed may stay cached as if written, and the next process would take them for stored.
		dropCached(f)
		ending.Lock()
		Exit("fsync failed, so written data may be lost; check the disk, then restart", "file", f.Name(), "error", err)
	}
	ending.RLock()
	defer ending.RUnlock()
}

// Exit logs a failure of the disk that the process cannot outlive, as slog.Error does, and ends it.
func Exit(message string, args ...any) {
	time.AfterFunc(logPatience, func() { os.Exit(ExitStatus) })
	slog.Error(message, args...)
	os.Exit(ExitStatus)
}

// A Policy flushes a file, and decides what a failure means.
type Policy func(*os.File) error

// Reporting returns a failed fsync as an error. That is safe only for callers
// that write each file afresh, and so never flush the same pages twice.
var Reporting Policy = (*os.File).Sync

var fatal Policy = func(f *os.File) error {
	Sync(f)
	return nil
}

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(dir string) error { return fatal.SyncDir(dir) }

// MkdirAll creates dir and its missing parents, durably.
func MkdirAll(dir string, perm fs.FileMode) error { return fatal.MkdirAll(dir, perm) }

// WriteFile replaces path with data. After a crash the file is the old one or
// the new one, whole. Other hard links to the old file keep the old content.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return fatal.WriteFile(path, data, perm)
}

// SyncDir is the function [SyncDir] under this policy.
func (flush Policy) SyncDir(dir string) error { return syncDir(dir, flush) }

// MkdirAll is the function [MkdirAll] under this policy.
func (flush Policy) MkdirAll(dir string, perm fs.FileMode) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if parent != dir {
		if err := flush.MkdirAll(parent, perm); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	return flush.SyncDir(parent)
}

// WriteFile is the function [WriteFile] under this policy.
func (flush Policy) WriteFile(path string, data []byte, perm fs.FileMode) error {
	f, err := Create(path, perm)
	if err != nil {
		return err
	}
	defer f.Abort()
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.commit(flush)
}

// Rename moves a file or directory whose content is already durable.
func Rename(from, to string) error {
	if err := rename(from, to); err != nil {
		return err
	}
	if filepath.Dir(from) != filepath.Dir(to) {
		if err := SyncDir(filepath.Dir(from)); err != nil {
			return err
		}
	}
	return SyncDir(filepath.Dir(to))
}

// Remove deletes a file durably. A file that is already gone is no error.
func Remove(path string) error {
	if err := remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// RemoveAll is os.RemoveAll, also for files that are open. It syncs nothing.
func RemoveAll(path string) error { return removeAll(path) }

// OpenFile opens path for reading and writing. If it creates the file, it
// makes the name durable.
func OpenFile(path string, perm fs.FileMode) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, perm)
	if err != nil {
		return nil, err
	}
	if err := SyncDir(filepath.Dir(path)); err != nil {
		return nil, errors.Join(fmt.Errorf("creating %s: %w", path, err), f.Close())
	}
	return f, nil
}
