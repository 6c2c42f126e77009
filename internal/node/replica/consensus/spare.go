package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// HasSpareCopy reports whether all replicas, or one more than a majority, store the log up to index.
// Then any majority has it, even after one of them has lost its disk.
func (l *Leadership) HasSpareCopy(index uint64) bool {
	s, copies := l.s, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raft == nil || s.lead != l {
		return false
	}
	s.raft.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.Match >= index {
			copies++
		}
	})
	return copies >= min(s.Group.Size(), s.Group.Size()/2+2)
}
