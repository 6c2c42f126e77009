package verdict

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// RootBefore is the quarantine root of the verdicts on entries before index.
func (s *Store) RootBefore(index uint64) entry.Hash {
	_, count := s.Finder().From(index)
	root, _ := merkle.Root(hashes{s}, uint64(count)) // hashes never fails
	return entry.Hash(root)
}
