// Package statefile keeps a changing state in one file, and writes only what changed.
//
// The file is a snapshot and then patches. A save appends a patch, syncs it, and only then has the
// file's first sector state the new root. Readers stop at that root. So a crash leaves the old state
// or the new one, and a copy that is made meanwhile, from front to back, holds one of them too.
// See journal/state-differences.md.
package statefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// A File is for one goroutine at a time, and no other writer may use its path. It keeps nothing open.
type File struct {
	// Uncached writes whole states around the page cache, for a file that nobody is about to read.
	Uncached bool

	path string
	// unsaved leads on from the state in the file. It is nil if the next save must write the whole.
	unsaved *state.Patch
	// written is the file as it was left, and end the length of the part that counts.
	written fs.FileInfo
	end     int64
	// patches has the root that each of the file's patches claims, and patched is their weight.
	patches []trie.Hash
	patched int64
}

// New returns a File whose first save replaces whatever is at path.
func New(path string) *File { return &File{path: path} }

// Open loads the file at path. The caller must compare the state's root with a seal that it trusts.
func Open(path string) (*File, *state.State, error) {
	in, info, err := durable.OpenRegular(path)
	if err != nil {
		return nil, nil, err
	}
	defer in.Close()
	f := &File{path: path, written: info}
	s, err := f.load(in, state.Loader{})
	if err == nil {
		f.end, err = in.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, s, nil
}

// Receive replaces the file with the snapshot in r, which it loads meanwhile. If that states
// another root than it has, as the loader may allow, the file is sound only after the next save.
func (f *File) Receive(r io.Reader, loader state.Loader) (s *state.State, err error) {
	err = f.replace(func(w io.Writer) (err error) {
		var written counter
		s, err = f.load(io.TeeReader(r, io.MultiWriter(w, &written)), loader)
		f.end = int64(written)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (f *File) load(r io.Reader, loader state.Loader) (*state.State, error) {
	loader.Patching = sync.OnceFunc(memory.Growing())
	defer loader.Patching()
	s, err := loader.Read(r)
	if err == nil && !loader.Overread {
		f.unsaved, f.patches, f.patched = state.NewPatch(s), loader.Patches, loader.Patched
	}
	return s, err
}

// Note lets go of the state that was last saved or noted, and keeps only which keys differ in s.
func (f *File) Note(s *state.State) {
	if f.unsaved != nil {
		f.unsaved.Extend(s)
	}
}

// Save durably makes s the file's state. It writes the whole once the patches would outweigh
// that, which bounds the file's size and the time to load it.
func (f *File) Save(s *state.State) error {
	f.Note(s)
	if f.unsaved != nil && f.patched+state.UsualWeight*int64(f.unsaved.Keys()) > s.Weight() {
		f.unsaved = nil
	}
	return f.Append(s)
}

// Append is Save for a caller in a hurry. It writes the whole only if there is no sound file to append to.
func (f *File) Append(s *state.State) error {
	if f.Note(s); f.unsaved != nil && f.canLeadTo(s.Root()) && f.untouched() {
		return f.appendPatch(s)
	}
	err := f.writeWhole(s.WriteSnapshot)
	if err == nil {
		f.unsaved = state.NewPatch(s)
	}
	return err
}

func (f *File) writeWhole(snapshot func(io.Writer) error) error {
	var written counter
	err := f.replace(func(w io.Writer) error { return snapshot(io.MultiWriter(w, &written)) })
	f.end, f.patches, f.patched = int64(written), nil, 0
	return err
}

// canLeadTo reports whether a reader would go on to the end of the unsaved patch, if the file stated this root.
func (f *File) canLeadTo(root trie.Hash) bool {
	stop := slices.Index(f.patches, root)
	return stop < 0 && len(f.patches) < trie.MaxPatches || stop == len(f.patches)-1 && f.unsaved.Keys() == 0
}

// untouched reports whether the file is as it was left, and has not been removed or replaced.
func (f *File) untouched() bool {
	now, err := os.Stat(f.path)
	return err == nil && os.SameFile(f.written, now) && now.Size() == f.written.Size() && now.ModTime().Equal(f.written.ModTime())
}

func (f *File) appendPatch(s *state.State) error {
	// A copy by hard link has a checkpoint of its own, which the state must not get ahead of.
	if err := durable.Unshare(f.path); err != nil {
		return err
	}
	out, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return f.wrote(err)
	}
	defer out.Close()
	if f.unsaved.Keys() > 0 || len(f.patches) > 0 && !slices.Contains(f.patches, s.Root()) {
		if err := f.writePatch(out, s.Root()); err != nil {
			// The disk may be full. The next try needs room only for a patch again.
			return errors.Join(err, f.wrote(out.Truncate(f.end)))
		}
	}
	f.unsaved = state.NewPatch(s)
	err = state.SetRoot(out, s.Root())
	durable.Sync(out)
	return f.wrote(err)
}

func (f *File) writePatch(out *os.File, root trie.Hash) error {
	end := counter(f.end)
	weight, err := f.unsaved.Write(io.MultiWriter(&pacedWriter{to: io.NewOffsetWriter(out, f.end), file: out}, &end))
	if err == nil {
		err = errors.Join(out.Truncate(int64(end)), state.AllowPatches(out))
	}
	if err == nil {
		durable.Sync(out)
		f.end, f.patches, f.patched = int64(end), append(f.patches, root), f.patched+weight
	}
	return err
}

func (f *File) replace(write func(io.Writer) error) error {
	f.unsaved = nil
	if f.Uncached {
		return f.wrote(durable.StreamUncached(f.path, 0o644, write))
	}
	out, err := durable.Create(f.path, 0o644)
	if err != nil {
		return err
	}
	defer out.Abort()
	if err = write(&pacedWriter{to: out, file: out.File}); err == nil {
		err = out.Commit()
	}
	return f.wrote(err)
}

// wrote takes the outcome of a write. After a failure nothing is assumed of the file.
func (f *File) wrote(err error) error {
	if err == nil {
		f.written, err = os.Stat(f.path)
	}
	if err != nil {
		f.unsaved = nil
	}
	return err
}

type counter int64

func (c *counter) Write(b []byte) (int, error) {
	*c += counter(len(b))
	return len(b), nil
}

// A pacedWriter syncs as it goes. One fsync of the whole state would hold up Raft's behind it.
type pacedWriter struct {
	to    io.Writer
	file  *os.File
	dirty int
}

func (p *pacedWriter) Write(b []byte) (int, error) {
	p.dirty += len(b)
	if p.dirty > 8<<20 {
		durable.Sync(p.file)
		p.dirty = len(b)
	}
	return p.to.Write(b)
}
