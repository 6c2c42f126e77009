package monitor

import "time"

// An entryWait decides when witnessed entries that no source shows count as withheld.
type entryWait struct {
	// since is when they were first asked for, and moved when they last seemed to be on their way.
	since, moved time.Time
	sizes        map[string]uint64
	// extra is how much longer than usual the sources get to answer.
	extra time.Duration
}

// overdue takes a search that began at asked and failed: the sizes of the sources that
// answered, and how many were still answering. Entries are on their way while a quorum
// of sources grows or is slow, which one liar cannot feign. The log key can feed
// honest mirrors drop by drop, so that excuse ends after staleAfter.
func (w *entryWait) overdue(asked time.Time, sizes map[string]uint64, slow, quorum int) bool {
	if w.since.IsZero() {
		w.since, w.moved, w.sizes = asked, asked, map[string]uint64{}
	}
	busy := slow
	for name, size := range sizes {
		if was, seen := w.sizes[name]; seen && size > was {
			busy++
		}
		w.sizes[name] = max(size, w.sizes[name])
	}
	if busy >= quorum && asked.Sub(w.since) < staleAfter {
		w.moved = asked
	}
	if slow >= quorum {
		w.extra += fetchTimeout
	}
	return asked.Sub(w.moved) >= withheldAfter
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
