// Package reference keeps in one file the bulk of a state that is too large for memory. The other states of
// its directory, saved or not, then hold only what differs: see trie.Reference and journal/shared-states.md.
//
// The file is a header line and pairs, in no order. The states that use it have their places and checksums.
package reference

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/durable"
)

const (
	header = "cadastre reference 1\n"
	prefix = "reference-"
)

// A File is a trie.Storage. The collector closes it, and removes it unless it was kept.
type File struct {
	file *os.File
	path string
	end  atomic.Int64
	keep func() error
}

// Create starts a file in dir.
func Create(dir string) (*File, error) {
	path := filepath.Join(dir, prefix+strings.ToLower(rand.Text()))
	unnamed, err := durable.Create(path, 0o644)
	if err != nil {
		return nil, err
	}
	f := &File{file: unnamed.File, path: path, keep: sync.OnceValue(func() error {
		durable.Sync(unnamed.File)
		return durable.Rename(unnamed.Name(), path)
	})}
	runtime.AddCleanup(f, (*durable.File).Abort, unnamed)
	_, err = f.Append([]byte(header))
	return f, err
}

// Open opens a file that was kept.
func Open(dir, name string) (*File, error) {
	path := filepath.Join(dir, filepath.Base(name))
	file, _, err := durable.OpenRegular(path)
	if err != nil {
		// To callers, a file that does not exist would mean that nothing was saved.
		return nil, errors.New("its state needs a file that is lost: " + err.Error())
	}
	return &File{file: file, path: path, keep: func() error { return nil }}, nil
}

// List returns the names of the files that were kept in dir.
func List(dir string) (names []string) {
	files, _ := os.ReadDir(dir) // then there are none
	for _, f := range files {
		if strings.HasPrefix(f.Name(), prefix) {
			names = append(names, f.Name())
		}
	}
	return names
}

// Name is the file's name once it is kept.
func (f *File) Name() string { return filepath.Base(f.path) }

// IsIn reports whether dir has the file under its name.
func (f *File) IsIn(dir string) bool {
	open, err1 := f.file.Stat()
	named, err2 := os.Stat(filepath.Join(dir, f.Name()))
	return err1 == nil && err2 == nil && os.SameFile(open, named)
}

// Keep makes all that was appended durable, and gives the file its name.
func (f *File) Keep() error {
	defer runtime.KeepAlive(f)
	return f.keep()
}

// Discard removes a file that Create started.
func (f *File) Discard() {
	_, _ = f.file.Close(), os.Remove(f.file.Name()) // as durable.File.Abort does
}

// Append implements trie.Storage.
func (f *File) Append(b []byte) (offset int64, err error) {
	defer runtime.KeepAlive(f)
	offset = f.end.Add(int64(len(b))) - int64(len(b))
	if _, err := f.file.WriteAt(b, offset); err != nil {
		return 0, fmt.Errorf("keeping a state on disk: %w", err)
	}
	return offset, nil
}

// ReadAt implements trie.Storage.
func (f *File) ReadAt(b []byte, offset int64) (int, error) {
	defer runtime.KeepAlive(f)
	return f.file.ReadAt(b, offset)
}
