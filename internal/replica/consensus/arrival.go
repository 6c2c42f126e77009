package consensus

import (
	"io"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A large entry can take longer than an election timeout to cross a link, and the
// leader's heartbeats wait behind it. So its bytes count as heartbeats while they arrive.

// arrivalContext marks a heartbeat that a follower gave itself.
const arrivalContext = "a frame is arriving"

// A frameReader sets arriving whenever a read yields a part of what was asked for.
type frameReader struct {
	io.Reader
	arriving *atomic.Bool
}

func (r frameReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 && n < len(b) {
		r.arriving.Store(true)
	}
	return n, err
}

// heedArrivals gives a follower a heartbeat if part of a frame has come from its leader.
// That heartbeat commits nothing and answers no poll, so it only puts off an election.
func (s *session) heedArrivals(status raft.BasicStatus) {
	for _, id := range s.Group.Others() {
		if s.arriving[id-1].Swap(false) && id == status.Lead {
			s.step(&pb.Message{
				Type: pb.MsgHeartbeat.Enum(), From: &id, To: new(s.Group.Self()),
				Term: new(status.GetTerm()), Context: []byte(arrivalContext),
			})
		}
	}
}

// signOfLife takes the place of the reply to such a heartbeat, on which a leader that is
// probing would send the entry again. The library ignores a refusal of index 0 as
// stale, but counts its sender as alive.
func signOfLife(reply *pb.Message) *pb.Message {
	return &pb.Message{Type: pb.MsgAppResp.Enum(), From: reply.From, To: reply.To, Term: reply.Term, Reject: new(true)}
}
