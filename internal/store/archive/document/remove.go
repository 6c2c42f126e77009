package document

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A document is removed by overwriting its frame with a blank one of the same length.
// That costs what the document did, however large the pack, and needs no free space.

// blank is the key of a frame whose document was removed. Its data is all zeros.
var blank Key

// blankAtOnce is how many bytes are overwritten under one hold of a pack's lock.
const blankAtOnce = 4 << 20

// Remove deletes documents, and does not list them.
func (s *Store) Remove(keys ...Key) (err error) {
	packs, doomed := map[uint64]bool{}, map[Key]bool{}
	for _, k := range keys {
		packs[k.Index/segment.Size] = true
		doomed[k] = true
	}
	for n := range packs {
		gaps, failure := s.blankOut(n, func(k Key) bool { return doomed[k] })
		if failure == nil && gaps { // One of them may lie behind a damaged head.
			failure = s.Tidy(n)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// Truncate removes the documents of the entries from index size on.
func (s *Store) Truncate(size uint64) error {
	packs, err := s.dir.packs()
	for _, n := range packs {
		if n >= size/segment.Size {
			_, failure := s.blankOut(n, func(k Key) bool { return k.Index >= size })
			err = errors.Join(err, failure)
		}
	}
	return err
}

// lockRemovals keeps documents from leaving pack n, or a rewrite would bring them back.
func (s *Store) lockRemovals(n uint64) (unlock func()) {
	held, _ := s.removing.LoadOrStore(n, new(sync.Mutex))
	mu := held.(*sync.Mutex)
	mu.Lock()
	return mu.Unlock
}

// blankOut removes the doomed documents of pack n. It reports whether the pack has bytes that are in no frame.
func (s *Store) blankOut(n uint64, doomed func(Key) bool) (gaps bool, err error) {
	defer s.lockRemovals(n)()
	left := false
	err = s.dir.withIndex(n, func(_ *os.File, x *index) error {
		gaps = x.gaps || x.end < x.of.Size()
		left = slices.ContainsFunc(x.frames, func(f frame) bool { return doomed(f.key) })
		return nil
	})
	for left && err == nil {
		err = s.change(n, func(f *os.File, x *index) (err error) {
			left, err = x.blankSome(f, doomed)
			return err
		})
	}
	return gaps, err
}

// blankSome overwrites about blankAtOnce bytes of doomed frames, and reports whether any are left.
func (x *index) blankSome(f *os.File, doomed func(Key) bool) (left bool, err error) {
	kept := make([]frame, 0, len(x.frames)) // a copy, since a scan may be reading the old one
	written := 0
	for _, at := range x.frames {
		if !doomed(at.key) || written >= blankAtOnce {
			left = left || doomed(at.key)
			kept = append(kept, at)
			continue
		}
		if _, err := f.WriteAt(appendFrame(nil, Document{blank, make([]byte, at.length)}), at.offset-headLen); err != nil {
			return false, err
		}
		written += headLen + at.length
		delete(x.places, at.key)
	}
	x.frames = kept
	return left, nil
}

// Tidy rewrites the pack of segment n if it is mostly blank, or holds damage, in which part
// of an erased document may survive. Writers wait only while the newest frames are copied.
func (s *Store) Tidy(n uint64) error {
	untidy, err := s.untidy(n)
	if err == nil && untidy {
		err = s.rewrite(n)
	}
	return err
}

func (s *Store) untidy(n uint64) (bool, error) {
	if s.dir.Stat(n) == nil {
		return false, nil
	}
	unlock := s.dir.lock(n) // so that the size is not taken in the middle of a frame
	f, info, err := segment.OpenRegular(packPath(s.dir.path, n))
	unlock()
	if err != nil {
		return false, err
	}
	defer f.Close()
	var sound, blanks int64
	err = scan(io.LimitReader(f, info.Size()), func(k Key, _ int64, data []byte) {
		if k == blank && len(bytes.TrimLeft(data, "\x00")) == 0 {
			blanks += int64(headLen + len(data))
		} else if k.Matches(data) {
			sound += int64(headLen + len(data))
		}
	})
	if err != nil {
		return false, fmt.Errorf("%s: %w", f.Name(), err)
	}
	return int64(len(packHeader))+sound+blanks != info.Size() || blanks > sound, nil
}

// rewrite replaces pack n with its sound documents, if all of it can be read.
func (s *Store) rewrite(n uint64) error {
	defer s.lockRemovals(n)()
	out, err := durable.Create(packPath(s.dir.path, n), 0o600)
	if err != nil {
		return err
	}
	defer out.Abort()
	w, fresh := NewWriter(out), &index{places: map[Key]place{}, end: int64(len(packHeader))}
	keep := func(k Key, _ int64, data []byte) {
		if _, repeated := fresh.places[k]; !repeated && k.Matches(data) {
			w.Add(Document{k, data})
			fresh.add(frame{k, place{fresh.end + headLen, len(data)}})
		}
	}
	if err := errors.Join(s.dir.scanPack(n, keep), w.Flush()); err != nil {
		return err
	}
	durable.Sync(out.File) // before the lock is taken
	return s.dir.withIndex(n, func(f *os.File, x *index) (err error) {
		for _, at := range x.frames { // for those that were put meanwhile
			if _, copied := fresh.places[at.key]; copied {
				continue
			}
			data := make([]byte, at.length)
			if _, err := f.ReadAt(data, at.offset); err != nil {
				return err
			}
			keep(at.key, at.offset, data)
		}
		if err := errors.Join(x.unread, w.Flush()); err != nil {
			return err
		}
		if fresh.of, err = out.Stat(); err != nil {
			return err
		}
		if err := out.Commit(); err != nil {
			return err
		}
		s.dir.cache(n, fresh)
		return nil
	})
}
