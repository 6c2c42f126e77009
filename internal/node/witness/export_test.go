package witness

import (
	"sync"

	"meridian.example/cadastre/internal/node/witness/cosign"
)

// Locks returns a store's two locks.
func Locks(s *Store) (votes, holds *sync.Mutex) { return &s.mu, &s.holds.mu }

// OpenGate lets a store with no peers cosign, and leaves its writes as they are.
func OpenGate(s *Store) { s.openGate(cosign.Surveyed{Chain: s.Chain()}, nil) }

// Years is the flag -years.
var Years = years
