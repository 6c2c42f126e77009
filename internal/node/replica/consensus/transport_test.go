package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A farReplica has been away, and is behind a link that takes nothing from its leader's outbox.
type farReplica struct {
	leader *session
	id     uint64
	link   chan frame
}

func newFarReplica(t *testing.T) farReplica {
	g := newTestGroup(t, 3)
	far := (g.save(1) + 1) % 3
	g.agree()
	g.stop(far)
	r := farReplica{g.nodes[g.save(2)].current.Load(), uint64(far + 1), make(chan frame, outboxFrames)}
	r.leader.do(func() {
		r.leader.outbox[r.id] = r.link
		r.leader.streamEnded(r.id)
	})
	return r
}

// say needs the leader's lock.
func (r farReplica) say(kind pb.MessageType, index uint64) {
	r.tell(&pb.Message{Type: kind.Enum(), Index: &index})
}

func (r farReplica) tell(m *pb.Message) {
	s := r.leader
	m.From, m.To, m.Term = &r.id, new(s.Group.Self()), new(s.raft.BasicStatus().GetTerm())
	s.step(m)
	for s.raft.HasReady() {
		for _, m := range s.raft.Ready().Messages {
			s.route(m)
		}
	}
}

// take empties the link, and returns the most copies of one entry, and the last append.
func (r farReplica) take() (most int, last *pb.Message) {
	copies := map[uint64]int{}
	for range len(r.link) {
		m := (<-r.link).message
		for _, e := range m.GetEntries() {
			copies[e.GetIndex()]++
			most = max(most, copies[e.GetIndex()])
		}
		if m.GetType() == pb.MsgApp {
			last = m
		}
	}
	return most, last
}

// Over a long link, several heartbeats' replies arrive before the reply to the first append after an outage.
func TestAFarReplicaIsSentTheSameEntriesOnceWhateverTheHeartbeats(t *testing.T) {
	r := newFarReplica(t)
	r.leader.do(func() {
		r.leader.streamEnded(r.id)
		for range 6 { // in a round trip of 300 ms
			r.say(pb.MsgHeartbeatResp, 0)
		}
		most, probe := r.take()
		if most != 1 {
			t.Errorf("%d copies of one entry wait for the link", most)
		}
		// If the replica dropped that copy, it answers only the later probes.
		r.say(pb.MsgAppResp, probe.GetIndex())
		if most, _ := r.take(); most != 1 {
			t.Errorf("entries that were lost are sent %d more times", most)
		}
	})
}

func TestHeartbeatsBehindABacklogDoNotHaveItSentAgain(t *testing.T) {
	r := newFarReplica(t)
	r.leader.do(func() {
		r.say(pb.MsgHeartbeatResp, 0)
		_, probe := r.take()
		r.say(pb.MsgAppResp, probe.GetIndex())
		for range 2 * outboxFrames {
			r.say(pb.MsgHeartbeatResp, 0)
		}
		if most, _ := r.take(); most != 1 || r.leader.isProbing(r.id) {
			t.Errorf("%d copies of one entry wait for the link; the leader probes anew: %v", most, r.leader.isProbing(r.id))
		}
	})
}

// An acknowledgement from before an outage can have the whole backlog queued behind an append that the replica refuses.
func TestAppendsThatWouldBeRefusedLeaveTheOutbox(t *testing.T) {
	r := newFarReplica(t)
	r.leader.do(func() {
		r.say(pb.MsgHeartbeatResp, 0)
		_, probe := r.take()
		r.say(pb.MsgAppResp, probe.GetIndex())
		r.tell(&pb.Message{Type: pb.MsgAppResp.Enum(), Reject: new(true), Index: new(probe.GetIndex() + 1), RejectHint: probe.Index})
		if most, _ := r.take(); most != 1 {
			t.Errorf("%d copies of one entry wait for the link", most)
		}
	})
}

func TestOneSampleServesTheFramesOfABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 1e6
		sampled, next := new(arrival), new(arrival)
		last := narrowLinks{sampled, time.Now(), rate}
		if !last.stillHolds(next, rate) || last.stillHolds(sampled, rate) || last.stillHolds(next, rate/3) {
			t.Error("it must hold for the next frame, but neither for its own, nor once the leader's link is thinner")
		}
		if time.Sleep(time.Minute); last.stillHolds(next, rate) {
			t.Error("it holds for ever")
		}
	})
}
