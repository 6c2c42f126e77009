package mirror

import (
	"errors"
	"io/fs"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
)

// A disk can have room for the store's probe and none for the round that the mirror
// needs next. The leader sends that round again and again, and the mirror cosigns nothing.

// A shortfall is the room that an upload was not given. The zero value is none.
type shortfall struct {
	mu    sync.Mutex
	bytes int64
}

// note takes the outcome of an upload of a length, which is -1 if the sender gave none.
func (s *shortfall) note(err error, length int64) {
	if _, ofDisk := errors.AsType[*fs.PathError](err); !ofDisk {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes = max(s.bytes, 2*min(length, archive.MaxRequest)) // entries are stored with their hashes
}

// forget notes that the mirror has cosigned, and so needs no more room for now.
func (s *shortfall) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes = 0
}

// check fails while dir still lacks the room.
func (s *shortfall) check(dir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes == 0 {
		return nil
	}
	err := durable.CheckRoom(dir, s.bytes)
	if err == nil {
		s.bytes = 0
	}
	return err
}
