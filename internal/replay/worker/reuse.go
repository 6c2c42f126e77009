package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/stage"
)

// The scan of a replay under a draft ruling also serves the replay without it, which follows at once. The second
// coordinator takes over the ordered entries and the base of the first, and each session the batches of the one before it.
// A span whose batches are gone by then is scanned again, as if its worker had been lost.

// scans is what a finished coordinator leaves for the next. It is a replay.Scans.
type scans struct {
	id     string
	plan   plan
	keeper *keeper
	spans  []*span
	base   [][]kept
	gaps   map[uint64]stage.Gaps
	// Without these no second scan would ever seem late.
	ownChunkTime, borrowedChunkTime time.Duration
}

// leavesScans reports whether a replay that has ended has them kept for another. If none comes, the sessions end as orphans.
func (c *coordinator) leavesScans() bool {
	return c.KeepScans && errors.Is(context.Cause(c.ctx), errFinished)
}

// Scans implements replay.Coordinator.
func (c *coordinator) Scans() replay.Scans {
	for _, s := range c.spans {
		c.keeper.release(new(s.effects))
	}
	var base [][]kept
	if c.Base != nil {
		base, _ = c.supply.base() // the shards have had it
	}
	c.supply.mu.Lock()
	defer c.supply.mu.Unlock()
	return &scans{c.id, planOf(c.Plan), c.keeper, c.spans, base, maps.Clone(c.supply.gaps), c.ownChunkTime, c.borrowedChunkTime}
}

// reuse makes every span one that has been scanned, and that no worker is known to hold.
func (c *coordinator) reuse(earlier *scans) {
	c.reused, c.keeper, c.supply.gaps, c.freshCount = earlier, earlier.keeper, earlier.gaps, 0
	c.ownChunkTime, c.borrowedChunkTime = earlier.ownChunkTime, earlier.borrowedChunkTime
	for i, s := range c.spans {
		was := earlier.spans[i]
		s.started, s.ordered, s.names, s.checked, s.home.fresh = true, was.ordered, was.names, was.checked, nil
		close(s.scanned)
	}
}

// releaseScanned gives back the memory of some ordered entries, unless another replay will need them.
func (c *coordinator) releaseScanned(b *kept) {
	if !c.KeepScans {
		c.keeper.release(b)
	}
}

// noteInherited reads the numbers of the spans that a new session holds. Its caller holds mu.
func (c *coordinator) noteInherited(n *node) {
	for r := codec.NewReader(n.inherited); r.Len() > 0; n.scanned++ {
		s := c.spans[r.Uint()]
		s.holders = append(s.holders, n)
	}
}

// inherit takes over the batches of an earlier session, unless that is nil or has ended. It returns the numbers of their spans.
func (s *session) inherit(earlier *session) (spans []byte) {
	if earlier == nil || !earlier.spareKeeper() {
		return nil
	}
	defer earlier.end()
	earlier.mu.Lock()
	defer earlier.mu.Unlock()
	s.keeper, s.scanned = earlier.keeper, maps.Clone(earlier.scanned)
	for span := range s.scanned {
		spans = binary.AppendUvarint(spans, uint64(span))
	}
	return spans
}
