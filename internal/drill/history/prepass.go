package history

import (
	"context"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A slice is a run of whole segments, which one sliceWriter writes.
type slice struct {
	first, end uint64
	planner    *planner     // at first
	state      *state.State // at first, if the prepass carries one
	written    *written
}

// written is what a sliceWriter has to tell of its slice.
type written struct {
	// Before and After are the state's roots.
	Before, After [32]byte
	Chunks        []merkle.Hash
	Nodes         nodes
	// Spoiled are the edits with bad signatures.
	Spoiled verdict.List
	// The last slice also has the entries after its whole chunks, and the unwitnessed tail.
	Rest [][]byte
	Tail tail
}

// A prepass runs the planner through the whole history, and writes nothing.
type prepass struct {
	*planner
	moves [moveKinds]uint64
	// carrier is nil if each sliceWriter restores a state of its own.
	carrier *carrier
}

func newPrepass(w *world) *prepass {
	s := &prepass{planner: newPlanner(w)}
	if w.Records > 0 {
		s.carrier = newCarrier(s.planner)
	}
	return s
}

// cutSlices divides some whole segments among workers. A sliceWriter cannot start until the
// prepass has reached its slice, so many segments come in rounds, of which the first are
// short. For a few, restoring the state more often would cost more than the wait.
func cutSlices(first, end uint64, workers int) []*slice {
	segments := segmentsIn(end - first)
	rounds := []uint64{100}
	if workers > 2 && segments > 9*uint64(workers) {
		rounds = []uint64{12, 55, 100}
	}
	var slices []*slice
	done := uint64(0)
	for _, percent := range rounds {
		until := segments * percent / 100
		for left := min(uint64(workers), until-done); left > 0; left-- {
			next := done + (until-done+left-1)/left
			slices = append(slices, &slice{first: first + done*segment.Size, end: min(first+next*segment.Size, end)})
			done = next
		}
	}
	return slices
}

// run sends each slice as it reaches its start.
func (s *prepass) run(ctx context.Context, slices []*slice, ready chan<- *slice) error {
	defer close(ready)
	for _, next := range slices {
		for s.size < next.first && ctx.Err() == nil {
			s.advance(min(s.size+segment.Size, next.first))
		}
		next.planner = s.clone()
		if c := s.carrier; c != nil {
			if c.err != nil {
				return c.err
			}
			next.state = c.txn.Commit()
		}
		select {
		case ready <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *prepass) advance(end uint64) {
	var m move
	for s.size < end {
		if s.sealDue() {
			s.seal()
		} else {
			s.next(&m)
			s.moves[m.kind]++
			if s.carrier != nil {
				s.carrier.carry(&m)
			}
		}
	}
}

// trueState is the state that the changes that stand have led to so far.
func (s *prepass) trueState() (*state.Txn, error) {
	if s.carrier != nil {
		return s.carrier.trueState()
	}
	return restore(s.planner, (*step).stand)
}
