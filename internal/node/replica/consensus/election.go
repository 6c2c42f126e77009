package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/lead"
)

// The library would wait a random time before an election, of up to twice electionTicks, and
// every change under way waits with it. Here followers give a leader up together, and stand in turn.

// Later turns of an early election than earlyTurns would fall among the first of the usual one, and split the vote.
const earlyTurns = (lead.UsualSilence - lead.ShortSilence) / 2

// A followedLeader is the last that this node knew of, even if it has given that one up.
type followedLeader struct {
	id, term uint64
	silence  lead.Silence
}

// streamBroke starts an election early if the leader's process seems to be
// gone. A false alarm is harmless: peers that still hear the leader ignore it.
func (s *session) streamBroke(id uint64) {
	if s.raft.BasicStatus().Lead == id {
		_ = s.raft.ForgetLeader()
		s.prepareToSucceed(id)
		s.campaignIn(s.turnAfter(id), 0)
	}
}

// turnAfter returns this node's turn, from 1, to stand in place of a leader.
func (s *session) turnAfter(leader uint64) uint64 {
	size := uint64(len(s.names))
	return (s.Group.Self() + size - leader) % size
}

// noteSender is told of each message that the library has taken.
func (s *session) noteSender(m *pb.Message) {
	status, f := s.raft.BasicStatus(), &s.followed
	switch {
	case status.Lead == raft.None:
	case status.Lead != f.id || status.GetTerm() != f.term:
		f.id, f.term = status.Lead, status.GetTerm()
		f.silence.NewLeader()
	case m.GetFrom() == f.id:
		f.silence.Heard()
	}
}

// heedSilence gives up a leader that has gone silent. It runs at each tick.
func (s *session) heedSilence(status raft.BasicStatus) {
	f := &s.followed
	if f.id == raft.None || f.id == s.Group.Self() || status.GetTerm() != f.term {
		return
	}
	pressed := s.Pressed != nil && s.period() == tick && s.Pressed()
	giveUp, early := f.silence.Tick(pressed)
	if giveUp || pressed && f.silence.Worries() {
		s.prepareToSucceed(f.id)
	}
	if !giveUp {
		return
	}
	_ = s.raft.ForgetLeader()
	if turn := s.turnAfter(f.id); !early || turn <= earlyTurns {
		s.campaignIn(turn, 0)
	}
}

func (s *session) prepareToSucceed(leader uint64) {
	if soon := s.turnAfter(leader) <= earlyTurns; s.MaySucceed != nil {
		s.wg.Go(func() { s.MaySucceed(s.ctx, soon) })
	}
}

// campaignIn stands for election if there is still no leader when this node's turn comes,
// and no other node has begun a term. Nodes take turns, so as not to split the vote.
func (s *session) campaignIn(turn uint64, after time.Duration) {
	term := s.raft.BasicStatus().GetTerm()
	s.wg.Go(func() {
		if sleep.For(s.ctx, after+time.Duration(2*turn-1)*s.period()) {
			s.do(func() {
				status := s.raft.BasicStatus()
				// Asking again discards the answers so far, which among far replicas may be about to suffice.
				wasRefused := status.RaftState == raft.StatePreCandidate && s.period() == tick
				mayStand := status.RaftState == raft.StateFollower || wasRefused
				if mayStand && status.Lead == raft.None && status.GetTerm() == term && s.unsynced == 0 {
					_ = s.raft.Campaign()
				}
			})
		}
	})
}
