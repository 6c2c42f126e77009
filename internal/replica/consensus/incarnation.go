package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/sleep"
)

// meet notes that replica id, in person, gave name as its incarnation.
// The caller holds s.mu.
func (s *session) meet(id, name uint64) {
	if s.names[id-1] != name {
		s.names[id-1], s.heard[name] = name, true
		s.forget(id)
	}
}

// receive takes a frame from replica id. The caller holds s.mu.
func (s *session) receive(id uint64, f frame) {
	s.overhear(f.names)
	// A message for a former incarnation may rely on entries that it alone held.
	if f.names[s.Group.Self()-1] == s.name && f.message.GetFrom() == id {
		s.step(f.message)
	}
}

// overhear notes the incarnations that a peer has met. Without it, a node cut
// off from a restarted replica could add that replica's lost acknowledgement or
// vote to a later one from a peer, and count a majority that never existed.
func (s *session) overhear(names []uint64) {
	for _, id := range s.Group.Others() {
		if name := names[id-1]; name != 0 && !s.heard[name] {
			s.heard[name] = true
			s.forget(id)
		}
	}
}

// forget discards all that replica id has promised, and whatever it has sent
// that is still unread. Only a living incarnation can open a new stream.
func (s *session) forget(id uint64) {
	s.starts.Add(1)
	if conn := s.inbound[id]; conn != nil {
		delete(s.inbound, id)
		go conn.Close() // closing TLS writes, and may block
	}
	if s.raft == nil {
		return
	}
	switch status := s.raft.BasicStatus(); status.RaftState {
	case raft.StateCandidate:
		s.voidTerm = status.GetTerm()
	case raft.StateLeader:
		// The library lowers a follower's Match only by removing the follower.
		// A stand-in that never answers keeps the quorum from shrinking meanwhile.
		const standIn = math.MaxUint32
		s.reconfigure(pb.ConfChangeAddNode, standIn)
		s.reconfigure(pb.ConfChangeRemoveNode, id)
		s.reconfigure(pb.ConfChangeAddNode, id)
		s.reconfigure(pb.ConfChangeRemoveNode, standIn)
	}
}

func (s *session) reconfigure(kind pb.ConfChangeType, id uint64) {
	s.raft.ApplyConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: &id})
}

// streamBroke starts an election early if the leader's process seems to be
// gone. A false alarm is harmless: peers that still hear the leader ignore it.
func (s *session) streamBroke(id uint64) {
	if s.raft.BasicStatus().Lead != id {
		return
	}
	_ = s.raft.ForgetLeader()
	size := uint64(len(s.names))
	s.campaignIn((s.Group.Self()+size-id)%size, 0)
}

// heedSilence treats a leader that has gone silent like one whose stream broke. The library would
// wait a random time, of up to twice electionTicks, and every change under way waits with it.
// Here the first in turn stands after electionTicks, which is the least that the library draws.
func (s *session) heedSilence(status raft.BasicStatus) {
	if status.RaftState != raft.StateFollower || status.Lead == raft.None {
		s.silent = 0
	} else if s.silent++; s.silent == electionTicks-1 {
		s.streamBroke(status.Lead)
	}
}

// campaignIn stands for election if there is still no leader when this node's
// turn comes. Nodes take turns, so as not to split the vote.
func (s *session) campaignIn(turn uint64, after time.Duration) {
	s.wg.Go(func() {
		if sleep.For(s.ctx, after+time.Duration(2*turn-1)*s.period()) {
			s.do(func() {
				if status := s.raft.BasicStatus(); status.Lead == raft.None && status.RaftState == raft.StateFollower && s.unsynced == 0 {
					_ = s.raft.Campaign()
				}
			})
		}
	})
}
