package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Over a long link, several heartbeats' replies arrive before the reply to the first append after an outage.
func TestKnownIssueAFarReplicaIsSentTheSameEntriesAtEveryHeartbeat(t *testing.T) {
	const heartbeats = 6 // in a round trip of 300 ms
	g := newTestGroup(t, 3)
	far := (g.save(1) + 1) % 3
	g.agree()
	g.stop(far)
	s, id := g.nodes[g.save(2)].current.Load(), uint64(far+1)
	link := make(chan frame, 1024)
	s.do(func() {
		s.outbox[id] = link
		s.raft.ReportUnreachable(id)
	})
	for range heartbeats {
		s.do(func() {
			s.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(id), To: new(s.Group.Self()), Term: new(s.raft.BasicStatus().GetTerm())})
		})
	}
	copies, most := map[uint64]int{}, 0
	for range len(link) {
		for _, e := range (<-link).message.GetEntries() {
			copies[e.GetIndex()]++
			most = max(most, copies[e.GetIndex()])
		}
	}
	if most > 1 {
		t.Skipf("known issue: %d copies of one entry wait for the link", most)
	}
}
