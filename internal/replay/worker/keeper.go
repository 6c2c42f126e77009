package worker

import (
	"fmt"
	"os"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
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
		file, err := durable.CreateUnnamed(k.dir)
		if err != nil {
			return kept{}, err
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
