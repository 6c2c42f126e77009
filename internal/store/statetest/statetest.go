// Package statetest makes states for the tests of what stores and sends them.
package statetest

import (
	"math/rand/v2"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Edited returns s with new values, which do not compress, for the holdings of count addresses from first on.
func Edited(s *state.State, first, count int) *state.State {
	x, random := s.Begin(), rand.NewChaCha8(s.Root())
	for i := first; i < first+count; i++ {
		evidence := make([]rules.DocumentRef, 8)
		for j := range evidence {
			_, _ = random.Read(evidence[j].Hash[:]) // it never fails
		}
		x.PutHolding(rules.Holding{Range: number.Single(number.IPv4, number.From64(uint64(i))), Evidence: evidence})
	}
	return x.Commit()
}

// New returns a state of count holdings.
func New(count int) *state.State { return Edited(state.Empty(), 0, count) }
