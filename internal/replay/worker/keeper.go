package worker

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
)

// A keeper holds bytes until it is closed: in memory up to a limit, and then on disk.
type keeper struct {
	dir string

	mu     sync.Mutex
	room   int64
	file   *os.File
	size   int64
	closed bool
}

// kept is some of a keeper's bytes.
type kept struct {
	bytes  []byte
	file   *os.File
	at     int64
	length int
}

// keep takes over b.
func (k *keeper) keep(b []byte) (kept, error) {
	place, err := k.reserve(len(b))
	if err == nil && place.file == nil {
		return kept{bytes: b}, nil
	}
	if err == nil {
		_, err = place.file.WriteAt(b, place.at)
	}
	if err != nil {
		return kept{}, fmt.Errorf("keeping a replay's work on disk, for want of memory: %w", err)
	}
	return place, nil
}

func (k *keeper) reserve(length int) (kept, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if int64(length) <= k.room {
		k.room -= int64(length)
		return kept{}, nil
	}
	if k.closed {
		return kept{}, os.ErrClosed
	}
	if k.file == nil {
		file, err := os.CreateTemp(k.dir, ".replay-*")
		if err != nil {
			return kept{}, err
		}
		// With no name it takes no room after a crash.
		if err := os.Remove(file.Name()); err != nil {
			return kept{}, errors.Join(err, file.Close())
		}
		k.file = file
	}
	k.size += int64(length)
	return kept{file: k.file, at: k.size - int64(length), length: length}, nil
}

// release gives back the memory of bytes that are not needed again.
func (k *keeper) release(b *kept) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.room += int64(len(b.bytes))
	*b = kept{}
}

func (k *keeper) close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	if k.file != nil {
		_ = k.file.Close() // nothing in it is wanted
	}
}

// read returns the bytes, which must not be changed.
func (b kept) read() ([]byte, error) {
	if b.file == nil {
		return b.bytes, nil
	}
	bytes := make([]byte, b.length)
	_, err := b.file.ReadAt(bytes, b.at)
	return bytes, err
}

// A keptReader reads pieces of some kept bytes, mostly in rising order.
type keptReader struct {
	kept
	// window has the bytes from start on, of those on disk.
	window []byte
	start  int
}

// appendAt appends so many bytes from an offset.
func (r *keptReader) appendAt(b []byte, offset, length int) ([]byte, error) {
	size := max(len(r.bytes), r.length)
	if offset < 0 || length < 0 || offset+length > size {
		return nil, fmt.Errorf("%d bytes at %d are not among the %d that are kept", length, offset, size)
	}
	if r.file == nil {
		return append(b, r.bytes[offset:][:length]...), nil
	}
	if offset < r.start || offset+length > r.start+len(r.window) {
		const usual = 16 << 10
		wanted := min(max(length, usual), size-offset)
		r.window, r.start = slices.Grow(r.window[:0], wanted)[:wanted], offset
		if _, err := r.file.ReadAt(r.window, r.at+int64(offset)); err != nil {
			return nil, err
		}
	}
	return append(b, r.window[offset-r.start:][:length]...), nil
}
