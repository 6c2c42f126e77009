package consensus

import (
	"log/slog"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A puppet is node 1 of five, with no clock or network: a test plays its peers.
type puppet struct {
	*session
	t    *testing.T
	node *Node
}

func newPuppet(t *testing.T, term uint64, floor position) *puppet {
	var members []peer.Member
	for i := range byte(5) {
		members = append(members, peer.Member{Key: sig.KeyFromSeed([32]byte{i}).Public()})
	}
	group, err := peer.NewGroup(sig.KeyFromSeed([32]byte{}), members, nil)
	check(t, err)
	node := New(Config{Dir: t.TempDir(), Group: group, Logger: slog.New(slog.DiscardHandler)})
	store, err := openStore(node.cfg)
	check(t, err)
	t.Cleanup(store.close)
	p := &puppet{node.newSession(t.Context(), store), t, node}
	check(t, p.begin(term, floor))
	for _, id := range group.Others() {
		p.meet(id, 100+id)
	}
	return p
}

// hear delivers m from a peer that has met a new incarnation of replica reborn, unless that is 0.
func (p *puppet) hear(from, reborn uint64, kind pb.MessageType, term uint64, m *pb.Message) {
	m.From, m.To, m.Type, m.Term = &from, new(uint64(1)), &kind, &term
	f := frame{slices.Clone(p.names), m}
	if reborn != 0 {
		f.names[reborn-1] += 1000
	}
	p.do(func() { p.receive(from, f) })
	p.sync()
}

func (p *puppet) sync() {
	for len(p.appends.items) > 0 {
		m := p.appends.items[0]
		p.appends.items = p.appends.items[1:]
		check(p.t, p.persist([]*pb.Message{m}))
	}
	check(p.t, p.ctx.Err())
}

// campaign takes the puppet to a candidacy in term 2, with replica 2's vote.
func (p *puppet) campaign() {
	p.do(func() { check(p.t, p.raft.Campaign()) })
	p.sync()
	p.hear(2, 0, pb.MsgPreVoteResp, 2, &pb.Message{})
	p.hear(3, 0, pb.MsgPreVoteResp, 2, &pb.Message{})
	p.hear(2, 0, pb.MsgVoteResp, 2, &pb.Message{})
}

func TestVoteOfAFormerIncarnationElectsNobody(t *testing.T) {
	for reborn, want := range map[uint64]string{0: "leader", 2: "candidate"} {
		p := newPuppet(t, 1, position{})
		p.campaign()
		p.hear(3, reborn, pb.MsgVoteResp, 2, &pb.Message{})
		if got := p.node.Status().Role; got != want {
			t.Errorf("with replica %d restarted, the node is %s, not %s", reborn, got, want)
		}
	}
}

func TestAcknowledgementOfAFormerIncarnationCommitsNothing(t *testing.T) {
	for reborn, want := range map[uint64]uint64{0: 2, 2: 1} {
		p := newPuppet(t, 1, position{})
		p.campaign()
		p.hear(3, 0, pb.MsgVoteResp, 2, &pb.Message{})
		p.hear(2, 0, pb.MsgAppResp, 2, &pb.Message{Index: new(uint64(2))})
		p.hear(3, reborn, pb.MsgAppResp, 2, &pb.Message{Index: new(uint64(2))})
		if got := p.node.Status().Commit; got != want {
			t.Errorf("with replica %d restarted, the commit index is %d, not %d", reborn, got, want)
		}
	}
}

func TestHeartbeatForAFormerIncarnationIsIgnored(t *testing.T) {
	p := newPuppet(t, 5, position{})
	// The library would panic on a commit index beyond its log.
	p.hear(2, 1, pb.MsgHeartbeat, 5, &pb.Message{Commit: new(uint64(40))})
	if status := p.node.Status(); status.Leader != 0 || status.Commit != 1 {
		t.Fatalf("it was heeded: %+v", status)
	}
}

func TestRestartedNodeVotesOnlyInALaterTermForALongEnoughLog(t *testing.T) {
	for _, c := range []struct {
		term, lastIndex uint64
		granted         bool
	}{{5, 40, false}, {6, 39, false}, {6, 40, true}} {
		p := newPuppet(t, 5, position{Term: 4, Index: 40})
		p.hear(2, 0, pb.MsgVote, c.term, &pb.Message{LogTerm: new(uint64(4)), Index: &c.lastIndex})
		if granted := len(p.outbox[2]) > 0 && !(<-p.outbox[2]).message.GetReject(); granted != c.granted {
			t.Errorf("term %d, log to %d: granted is %v", c.term, c.lastIndex, granted)
		}
	}
}

func TestSilentLeaderIsGivenUpAfterTheLeastWait(t *testing.T) {
	p := newPuppet(t, 5, position{})
	ticks := func(n int) uint64 {
		for range n {
			p.do(p.tick)
		}
		return p.node.Status().Leader
	}
	for range 3 {
		p.hear(2, 0, pb.MsgHeartbeat, 5, &pb.Message{})
		if ticks(electionTicks-2) != 2 {
			t.Fatal("a leader that was heard in time is given up")
		}
	}
	p.hear(3, 0, pb.MsgPreVote, 6, &pb.Message{}) // no sign of the leader
	// The library would not before the next tick, and most likely much later.
	if ticks(1) != 0 {
		t.Fatal("the node still follows")
	}
}
