package segment

import (
	"errors"
	"io"
	"os"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
)

// Append has add write one chunk at the end of its segment's file, in place of any that the file has under
// that number. Unlike a Commit, it does not write the other chunks again, so each chunk can be made
// durable as it arrives. The header is written last: a crash loses only this chunk.
//
// It is for a reader's own copy. A node, whose files others may be copying, replaces no chunk in place: see [Extend].
func Append(dir string, chunk uint64, add func(*Writer) error) (err error) {
	n := chunk / Chunks
	lock, err := durable.LockFile(path(dir, n))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := durable.Unshare(path(dir, n)); err != nil {
		return err
	}
	w, err := reopen(dir, n)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.file.Close()) }()
	end := int64(w.offset)
	w.uncached = true
	w.replaced, w.slots[chunk%Chunks] = w.slots[chunk%Chunks], slot{}
	if err = add(w); err == nil {
		err = w.file.Sync()
	}
	if err != nil {
		return errors.Join(err, w.file.Truncate(end))
	}
	_ = PutHints(dir, w.hints...) // as in Commit
	if _, err := w.file.WriteAt(appendHeader(nil, n, &w.slots), 0); err != nil {
		return err
	}
	return w.file.Sync()
}

// Extend returns a Writer that has the chunks of a node's segment before first. If the file has nothing
// else, the Writer appends to it, since writing it anew for each chunk would take eight times its size.
// The bytes of those chunks then stay as they are, and so do their slots, whoever reads them meanwhile.
func Extend(dir string, first uint64, beside bool) (*Writer, error) {
	n := first / Chunks
	if first%Chunks > 0 && durable.Unshare(path(dir, n)) == nil {
		if w, err := reopen(dir, n); err == nil {
			w.extends = int64(w.offset)
			last, later := w.slots[first%Chunks-1], w.slots[first%Chunks:]
			if last.offset+last.length == w.offset && !slices.ContainsFunc(later, func(s slot) bool { return s.offset != 0 }) {
				return w, nil
			}
			w.Abort()
		}
	}
	w, err := NewWriter(dir, n)
	if err != nil {
		return nil, err
	}
	w.Beside = beside
	if err := w.Keep(first); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// reopen returns a writer at the end of segment n's own file. One with no header is begun again.
func reopen(dir string, n uint64) (*Writer, error) {
	w := &Writer{dir: dir, n: n, offset: uint64(headerLen), enc: newBlockEncoder()}
	old, err := open(dir, n)
	if err == nil {
		defer old.close()
		var words []byte
		words, err = old.readWords()
		w.enc.words.load(words)
		w.slots, w.offset = old.slots, uint64(old.info.Size())
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	f, err := os.OpenFile(path(dir, n), os.O_RDWR, 0)
	w.file = &durable.File{File: f}
	return w, err
}
