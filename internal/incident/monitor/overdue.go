package monitor

import (
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

// An entryWait decides when witnessed entries that no source shows count as withheld.
type entryWait struct {
	// since is when they were first asked for, and moved when they last seemed to be on their way.
	since, moved time.Time
	sizes        map[string]uint64
	// extra is how much longer than usual the sources get to answer.
	extra time.Duration
}

func (w *entryWait) begin(asked time.Time) {
	if w.since.IsZero() {
		w.since, w.moved, w.sizes = asked, asked, map[string]uint64{}
	}
}

// overdue takes a search that began at asked and failed: the sizes of the sources that
// answered, and how many were still answering. Entries are on their way while a quorum
// of sources grows or is slow, which one liar cannot feign. The log key can feed
// honest mirrors drop by drop, so that excuse ends after staleAfter.
func (w *entryWait) overdue(asked time.Time, sizes map[string]uint64, slow, quorum int) bool {
	w.begin(asked)
	busy := slow
	for name, size := range sizes {
		if was, seen := w.sizes[name]; seen && size > was {
			busy++
		}
		w.sizes[name] = max(size, w.sizes[name])
	}
	if busy >= quorum && asked.Sub(w.since) < staleAfter && asked.After(w.moved) {
		w.moved = asked
	}
	if slow >= quorum {
		w.extra += fetchTimeout
	}
	return asked.Sub(w.moved) >= withheldAfter
}

// gained takes the true entries that a search brought, before it broke off. While they come at a fair
// rate nothing is withheld. At less, they only renew the excuse of a quorum that is slow.
func (w *entryWait) gained(entries [][]byte, asked time.Time) {
	var bytes int64
	for _, e := range entries {
		bytes += int64(len(e))
	}
	if bytes > 0 {
		w.begin(asked)
		if w.since = time.Now(); fetch.FairTime(bytes) >= time.Since(asked) {
			w.moved = time.Now()
		}
	}
}

// A sizeAhead is a size that witnesses have reported, and the follower has not reached.
type sizeAhead struct {
	size  uint64
	since time.Time
}

// overdue reports whether a size that n witnesses had reached is still beyond known after
// patience. ahead are the witnesses' present sizes beyond known, largest first.
func (s *sizeAhead) overdue(known uint64, ahead []uint64, n int, patience time.Duration) bool {
	if s.size > known {
		return time.Since(s.since) > patience
	}
	if len(ahead) >= n {
		s.size, s.since = ahead[n-1], time.Now()
	}
	return false
}
