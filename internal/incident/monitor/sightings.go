package monitor

import (
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// Witnesses retain only when they first cosigned a size, so to an audit an idle log looks like a
// stalled round. A running monitor sees the idle checkpoint being cosigned afresh, which no leader does while a round waits.

const (
	// surelyIdle is more checkpoints than a leader has fully cosigned between a change's admission and its round.
	// Those are one refresh and two open rounds, and the rest is margin for liars who add later lines to them.
	surelyIdle = 10
	// sightingsKept leaves room for those that come while a round's entries are awaited.
	sightingsKept = 1000
)

// A sighting is a size that a quorum of witnesses cosigned at a time.
type sighting struct {
	size uint64
	time time.Time
}

// sightings are the latest of those, in order of time. The zero value has none.
type sightings struct {
	mu   sync.Mutex
	list []sighting
}

func (s *sightings) add(next sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.list); next.size > 0 && (n == 0 || next.time.Sub(s.list[n-1].time) > staleEvery/2) {
		s.list = append(s.list[max(0, n+1-sightingsKept):], next)
	}
}

// latest returns the time of the last, or zero.
func (s *sightings) latest() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.list) == 0 {
		return time.Time{}
	}
	return s.list[len(s.list)-1].time
}

// admittedAfter returns a time before which no honest leader admitted the entry at index, or zero.
func (s *sightings) admittedAfter(index uint64) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier := 0
	for _, seen := range slices.Backward(s.list) {
		if seen.size > index {
			continue
		}
		if earlier++; earlier == surelyIdle {
			return seen.time
		}
	}
	return time.Time{}
}

// firstLapsed returns a replay's first transfer from index first on that had lapsed before it can have been admitted, or nil.
func (s *sightings) firstLapsed(r *replay.Result, first uint64) *findings.Change {
	for remark := range r.Remarks(first) {
		if remark.Expires && rules.HasLapsed(remark.Action().Change.Op.(*entry.Transfer), s.admittedAfter(remark.Index)) {
			change := findings.DescribeRemark(remark)
			change.Irregular, change.Doubtful, change.Doubt = rules.Lapsed, true, findings.DoubtKind
			return &change
		}
	}
	return nil
}
