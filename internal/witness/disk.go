package witness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/durable"
)

const (
	probeFile = "probe"
	// probeBytes is more than a block, which a full disk may still have.
	probeBytes = 64 << 10
)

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

// CheckDisk fails if a write has failed, and the disk still takes none.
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
	path := filepath.Join(s.dir, probeFile)
	if err := durable.WriteFile(path, make([]byte, probeBytes), 0o644); err != nil {
		return err
	}
	s.failing = false
	return os.Remove(path)
}
