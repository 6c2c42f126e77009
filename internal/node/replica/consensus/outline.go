package consensus

import (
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

// has reports whether the log is known to hold an entry of this term at index.
func (o outline) has(index, term uint64) bool {
	return index >= o[0].Index && index <= o.last().Index && o[index-o[0].Index].Term == term
}
