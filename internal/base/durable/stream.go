package durable

import (
	"bufio"
	"io"
	"io/fs"
	"os"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/uncached"
)

// Stream replaces the file at path with what write produces, or leaves it as it was.
func Stream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return fatal.Stream(path, perm, write)
}

// Stream is the function [Stream] under this policy.
func (flush Policy) Stream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return flush.replace(path, perm, func(f *os.File) error {
		w := bufio.NewWriterSize(&eagerWriter{file: f}, 1<<20)
		if err := write(w); err != nil {
			return err
		}
		return w.Flush()
	})
}

// StreamUncached is Stream for a long file that this machine will not read soon.
func StreamUncached(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return fatal.replace(path, perm, func(f *os.File) error { return uncached.Write(f, write) })
}

func (flush Policy) replace(path string, perm fs.FileMode, fill func(*os.File) error) error {
	f, err := Create(path, perm)
	if err != nil {
		return err
	}
	defer f.Abort()
	if err := fill(f.File); err != nil {
		return err
	}
	return f.commit(flush)
}

// An eagerWriter keeps the disk busy while a long file is written, so that
// little is left for the fsync at its end.
type eagerWriter struct {
	file  *os.File
	dirty int
	// busy is set while the disk is being handed a stretch, which can block.
	busy atomic.Bool
}

func (w *eagerWriter) Write(b []byte) (int, error) {
	const stretch = 16 << 20
	n, err := w.file.Write(b)
	w.dirty += n
	if w.dirty >= stretch && w.busy.CompareAndSwap(false, true) {
		w.dirty = 0
		go func() {
			defer w.busy.Store(false)
			startWriting(w.file)
		}()
	}
	return n, err
}
