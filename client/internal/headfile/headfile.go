// Package headfile keeps a client's newest head on disk, where several processes may share it.
package headfile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
)

// A File is the head file of one registry's directory. It is replaced only under a
// lock, by a head proven to extend the one before, so whatever any process
// finds there extends all that any of them has seen.
type File struct {
	dir string

	// writer holds a token for the one goroutine that has or awaits the directory's lock.
	writer chan struct{}
	// blocked is set if another process had that lock at the last try.
	blocked atomic.Bool

	mu   sync.Mutex // never held during a wait for another process
	last []byte     // the head file, as last read or written

	// known is the head file as the client last took it in.
	known atomic.Pointer[heldFile]
}

// A heldFile stays open so that no later file can take its inode number.
type heldFile struct {
	*os.File
	info fs.FileInfo
}

// In returns the head file of a directory, which need not have one yet.
func In(dir string) *File { return &File{dir: dir, writer: make(chan struct{}, 1)} }

func (f *File) path() string { return filepath.Join(f.dir, "head") }

// Load gives the file to parse, unless there is none that this process has not already read or written.
func (f *File) Load(parse func([]byte) error) error {
	file, err := durable.ReadFile(f.path())
	if errors.Is(err, fs.ErrNotExist) || err == nil && f.last != nil && bytes.Equal(file, f.last) {
		return nil
	}
	if err != nil {
		return Error{err}
	}
	if err := parse(file); err != nil {
		return Error{fmt.Errorf("%s: %w; if it is damaged, remove it, and this client forgets what it has seen", f.path(), err)}
	}
	// Its writer may not have synced the directory yet, and a crash must not take back what a call was shown.
	if err := durable.Reporting.SyncDir(f.dir); err != nil {
		return Error{err}
	}
	f.last = file
	return nil
}

// Save replaces the file with a value's JSON. Call it under Locked.
func (f *File) Save(value any) error {
	file, err := json.Marshal(value)
	if err == nil {
		err = durable.Reporting.WriteFile(f.path(), file, 0o600)
	}
	if err != nil {
		return Error{err}
	}
	f.last = file
	return nil
}

// Changed reports whether the file may have a newer head than the client has taken in, or a mark is new. That includes a head
// that the client is itself just saving, since another process can already read that one, and show it.
func (f *File) Changed() bool {
	known := f.known.Load()
	info, err := os.Stat(f.path())
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) || f.Seen(checkpoint.Number{}) != checkpoint.Number{}
	}
	return known == nil || !os.SameFile(known.info, info) || !known.info.ModTime().Equal(info.ModTime())
}

// open returns the head file, to be marked as known. If it cannot, it returns nil, and the next call reads it again.
func (f *File) open() *heldFile {
	if runtime.GOOS == "windows" { // where, on some disks, no process could replace it in one step while it is held
		return nil
	}
	file, err := os.Open(f.path())
	if err != nil {
		return nil
	}
	info, _ := file.Stat() // nil is the same as no file
	return &heldFile{file, info}
}

func (f *File) replaceKnown(held *heldFile) {
	if old := f.known.Swap(held); old != nil {
		_ = old.Close() // it was never written
	}
}

// Guarded runs update while no other goroutine takes in a head.
func (f *File) Guarded(update func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	update()
}

// Release waits for any write under way, and closes the head file.
func (f *File) Release() { f.Guarded(func() { f.replaceKnown(nil) }) }

// Reread runs take, which must take in the head on disk. That is replaced by renaming, so no lock is needed.
func (f *File) Reread(take func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := f.open() // first, so that it is no newer than what is taken in
	err := take()
	if err != nil && held != nil {
		_ = held.Close() // it was never written
		held = nil
	}
	f.replaceKnown(held)
	return err
}

// Locked runs update, which must take in the head on disk, while no other
// goroutine or process may replace it.
func (f *File) Locked(ctx context.Context, update func() error) error {
	select {
	case f.writer <- struct{}{}:
		defer func() { <-f.writer }()
	case <-ctx.Done():
		return ctx.Err()
	}
	lock, err := f.lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil { // the client may have been closed
		return ctx.Err()
	}
	if err := update(); err != nil {
		return err
	}
	f.replaceKnown(f.open())
	return nil
}

// lock takes the directory's lock. It polls, since a wait in flock cannot be ended.
func (f *File) lock(ctx context.Context) (io.Closer, error) {
	for pauses := retry.Doubling(time.Millisecond, 8*time.Millisecond); ; {
		lock, err := durable.Lock(f.dir)
		blocked := errors.Is(err, durable.ErrLocked)
		f.blocked.Store(blocked)
		switch {
		case err == nil:
			return lock, nil
		case !blocked:
			return nil, Error{err}
		case !pauses.Wait(ctx):
			return nil, ctx.Err()
		}
	}
}

// Blocked returns an error if another process had the lock at the last try.
func (f *File) Blocked() error {
	if !f.blocked.Load() {
		return nil
	}
	return fmt.Errorf("another process holds the lock on %s, so no newer checkpoint can be remembered; if it is stopped, continue it or end it", f.dir)
}

// An Error is this machine's fault, so no other replica is asked.
type Error struct{ error }

func (e Error) Error() string { return "remembering the newest checkpoint: " + e.error.Error() }
func (e Error) Unwrap() error { return e.error }
