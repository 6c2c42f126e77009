package consensus

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// meet notes that replica id, in person, gave name as its incarnation.
// The caller holds s.mu.
func (s *session) meet(id, name uint64) {
	if s.names[id-1] != name {
		s.names[id-1], s.heard[name] = name, true
		s.forget(id)
		close(s.met[id-1])
		s.met[id-1] = make(chan struct{})
	}
}

// nextStartOf returns a channel that is closed once a new incarnation of replica id has called. It can then be called too.
func (s *session) nextStartOf(id uint64) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.met[id-1]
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
