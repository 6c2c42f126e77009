package witness

import (
	"errors"
	"io/fs"

	"meridian.example/cadastre/internal/base/durable"
)

// probeBytes is more than a block, which a full disk may still have.
const probeBytes = 64 << 10

// NoteWrite returns err, the outcome of a write beside the store. If the file
// system caused it, nothing is cosigned until the disk takes a write again.
func (s *Store) NoteWrite(err error) error {
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.failing = true
	}
	return err
}

// CheckDisk fails if the disk has taken no write since the start or since one failed, and still takes none.
func (s *Store) CheckDisk() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkDisk()
}

// checkDisk tries a write of its own, since an idle log asks for none. It needs s.mu.
func (s *Store) checkDisk() error {
	if !s.failing {
		return nil
	}
	if s.closed {
		return fs.ErrClosed
	}
	if err := s.CheckRoom(); err != nil {
		return err
	}
	s.failing = false
	return nil
}

// CheckRoom fails if the disk takes no new file, such as a fence order. Checkpoints
// are written in place, so a store may cosign for long without finding that out.
func (s *Store) CheckRoom() error { return durable.CheckRoom(s.dir, probeBytes) }
