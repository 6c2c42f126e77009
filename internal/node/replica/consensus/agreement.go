package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

var errDiverged = errors.New("the other replicas went on without entries that this one holds as committed")

// agreesWithCommitted checks what the library takes for granted: that a leader has
// every entry committed here. The library acknowledges those without comparing them.
// But a leader elected on the witnesses' word (see survey) can lack some, which were
// then never made public. The session ends, and drops its log, if m shows that.
//
// Logs that share an entry share all before it, so one comparison at or after the
// commit index settles the matter for the leader's whole term.
func (s *session) agreesWithCommitted(m *pb.Message) bool {
	status := s.raft.BasicStatus()
	if m.GetTerm() < status.GetTerm() || m.GetTerm() == s.agreed {
		return true
	}
	commit := status.GetCommit()
	index, term := firstFrom(m, commit)
	switch {
	case index >= commit && s.log.has(index, term):
		s.agreed = m.GetTerm()
	case index > commit && m.GetType() == pb.MsgSnap: // it replaces the whole log
		s.agreed = m.GetTerm()
	case index <= commit:
		// A leader searches back from the end of its log, and stops at the first entry
		// that a follower shares. So it gets below the commit index only if it differs there.
		s.end(errDiverged)
		return false
	}
	// Beyond the commit index the library compares for itself, and refuses what does not fit.
	return true
}

// firstFrom returns the first place in the leader's log that m names at or after
// from, or else the last that it names.
func firstFrom(m *pb.Message, from uint64) (index, term uint64) {
	if m.GetType() == pb.MsgSnap {
		at := m.GetSnapshot().GetMetadata()
		return at.GetIndex(), at.GetTerm()
	}
	index, term = m.GetIndex(), m.GetLogTerm()
	for _, e := range m.GetEntries() {
		if index >= from {
			break
		}
		index, term = e.GetIndex(), e.GetTerm()
	}
	return index, term
}
