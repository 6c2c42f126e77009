package witness

import "meridian.example/cadastre/internal/witness/cosign"

// OpenGate lets a store with no peers cosign, and leaves its writes as they are.
func OpenGate(s *Store) { s.openGate(cosign.Surveyed{Chain: s.Chain()}) }

// Years is the flag -years.
var Years = years
