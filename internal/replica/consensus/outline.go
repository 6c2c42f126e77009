package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A position is a place in the Raft log, and the highest mark up to there.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	Mark  uint64 `json:"mark"`
}

// behind is Raft's order of logs.
func (p position) behind(q position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// An outline is the log without its commands, from a snapshot's position to
// the last entry. Unlike the store it includes writes still on their way to disk.
type outline []position

func (o outline) last() position { return o[len(o)-1] }

func (o *outline) record(snapshot *pb.Snapshot, entries []*pb.Entry) {
	if !raft.IsEmptySnap(snapshot) {
		*o = outline{snapshotPosition(snapshot)}
	}
	for _, e := range entries {
		*o = (*o)[:e.GetIndex()-(*o)[0].Index]
		*o = append(*o, o.last().next(e))
	}
}

func (p position) next(e *pb.Entry) position {
	_, mark, _ := openEnvelope(e.GetData())
	return position{Term: e.GetTerm(), Index: e.GetIndex(), Mark: max(p.Mark, mark)}
}

func (o *outline) trim(first uint64) {
	if base := (*o)[0].Index; first > base && first <= o.last().Index {
		*o = (*o)[first-base:]
	}
}

// contradicts reports whether the entry at index is known to have another term.
func (o outline) contradicts(index, term uint64) bool {
	return index >= o[0].Index && index <= o.last().Index && o[index-o[0].Index].Term != term
}

var errDiverged = errors.New("the other replicas went on without entries that this one holds as committed")

// agreesWithCommitted checks what the library takes for granted: that a leader
// has every entry committed here. A leader elected on the witnesses' word (see
// survey) can lack some, which were then never made public.
func (s *session) agreesWithCommitted(m *pb.Message) bool {
	status := s.raft.BasicStatus()
	commit := status.GetCommit()
	end := m.GetIndex() + uint64(len(m.GetEntries()))
	if m.GetTerm() < status.GetTerm() || m.GetIndex() > commit {
		return true
	}
	diverged := s.log.contradicts(m.GetIndex(), m.GetLogTerm())
	for _, e := range m.GetEntries() {
		diverged = diverged || e.GetIndex() <= commit && s.log.contradicts(e.GetIndex(), e.GetTerm())
	}
	if diverged {
		s.end(errDiverged)
		return false
	}
	if end < commit && m.GetCommit() < commit {
		// The library would acknowledge up to commit, unseen. Confirm only what was compared.
		s.send(&pb.Message{Type: pb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: &end})
		return false
	}
	return true
}
