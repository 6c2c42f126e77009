package consensus

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
)

// sent empties the puppet's outbox for one peer.
func (p *puppet) sent(to uint64) (messages []*pb.Message) {
	for len(p.outbox[to]) > 0 {
		messages = append(messages, (<-p.outbox[to]).message)
	}
	return messages
}

func (p *puppet) stood() bool {
	return slices.ContainsFunc(p.sent(3), func(m *pb.Message) bool { return m.GetType() == pb.MsgPreVote })
}

// A tickingReader lets a tick pass before each read.
type tickingReader struct {
	io.Reader
	p *puppet
}

func (r tickingReader) Read(b []byte) (int, error) {
	r.p.do(r.p.tick)
	return r.Reader.Read(b)
}

func TestEntryThatIsSlowToArriveTopplesNoLeader(t *testing.T) {
	follower := newPuppet(t, 1, position{})
	follower.hear(2, 0, pb.MsgHeartbeat, 2, &pb.Message{})
	follower.sent(2)
	var wire bytes.Buffer
	check(t, frame{slices.Clone(follower.names), &pb.Message{Entries: []*pb.Entry{{Data: make([]byte, 200)}}}}.writeTo(&wire))
	_, err := readFrame(follower.expect(2, tickingReader{iotest.OneByteReader(&wire), follower}), 5)
	check(t, err)
	if follower.stood() {
		t.Fatal("the follower stood for election")
	}

	leader := newPuppet(t, 1, position{})
	leader.campaign()
	leader.hear(3, 0, pb.MsgVoteResp, 2, &pb.Message{})
	leader.sent(2)
	replies := follower.sent(2)
	for _, m := range replies {
		leader.hear(2, 0, m.GetType(), m.GetTerm(), m)
		leader.hear(3, 0, m.GetType(), m.GetTerm(), m)
		leader.do(leader.tick)
	}
	if status := leader.node.Status(); len(replies) < 4*electionTicks || status.Role != "leader" || status.Commit != 1 {
		t.Fatalf("after %d replies: %+v", len(replies), status)
	}
	if slices.ContainsFunc(leader.sent(2), func(m *pb.Message) bool { return len(m.GetEntries()) > 0 }) {
		t.Fatal("the leader sent its entry again")
	}
}

func TestFollowerWhoseDiskHangsDoesNotStand(t *testing.T) {
	p := newPuppet(t, 1, position{})
	p.hear(2, 0, pb.MsgHeartbeat, 2, &pb.Message{})
	m := appendAfter(1, 1, 1, 2)
	m.From, m.To, m.Term = new(uint64(2)), new(uint64(1)), new(uint64(2))
	m.Type = pb.MsgApp.Enum()
	p.do(func() { p.step(m) })
	for _, hung := range []bool{true, false} {
		for range 3 * electionTicks {
			p.do(p.tick)
		}
		if stood := p.stood(); stood == hung {
			t.Fatalf("with a write open (%v), it stood: %v", hung, stood)
		}
		p.sync()
	}
}

func TestWriteThatWaitsBehindACompactionCountsAsOpen(t *testing.T) {
	testenv.Slow(t)
	p := newPuppet(t, 1, position{})
	var wg sync.WaitGroup
	defer wg.Wait()
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	wg.Go(func() { _ = p.store.save([]*pb.Message{{}}, p.disk) })
	(&testGroup{t: t}).eventually("the disk limps", func() bool { return p.node.Disk().Limps() })
}

func TestVoterOnASlowDiskDoesNotStartOverBeforeItsVoteIsStored(t *testing.T) {
	p := newPuppet(t, 5, position{Term: 4, Index: 40})
	p.do(func() {
		p.step(&pb.Message{
			Type: pb.MsgVote.Enum(), From: new(uint64(2)), To: new(uint64(1)),
			Term: new(uint64(6)), LogTerm: new(uint64(4)), Index: new(uint64(40)),
		})
		p.ledAt = time.Now().Add(-time.Hour)
	})
	p.do(p.tick)
	check(t, p.ctx.Err())
}

func TestStalledMachineStandsOnlyOnceNobodyElseHas(t *testing.T) {
	for leaderless, want := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		p := newPuppet(t, 1, position{})
		p.busy.Store(new(time.Now().Add(-time.Hour)))
		p.ledAt = time.Now().Add(-leaderless)
		p.do(func() { check(t, p.raft.Campaign()) })
		if stood := p.stood(); stood != want {
			t.Errorf("after %v without a leader, it stood: %v", leaderless, stood)
		}
	}
}

func TestNodeWithTheLongestLogThatCannotCallOutBlocksNobody(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	g.save(3)
	g.agree()
	for i := range 5 {
		g.stop(i)
	}
	// Node 0 has an entry that no other got.
	store, err := openStore(g.storeConfig(0))
	check(t, err)
	last := store.outline().last()
	command, _ := json.Marshal(item{At: 3, Text: "never committed"})
	check(t, store.begin(store.startTerm+10, 1))
	extra := &pb.Entry{Term: new(store.startTerm + 10), Index: new(last.Index + 1), Data: envelope(kindCommand, 4, command)}
	check(t, store.save([]*pb.Message{{Entries: []*pb.Entry{extra}}}, new(DiskTimer)))
	store.close()

	g.startMute(0)
	for i := 1; i < 5; i++ {
		g.start(i)
	}
	g.save(1)
	g.stop(0)
	g.agree()
}

func (g *testGroup) storeConfig(i int) Config {
	group, err := peer.NewGroup(g.keys[i], g.members, nil)
	check(g.t, err)
	return Config{Dir: filepath.Dir(g.wal(i)), Group: group, Logger: slog.New(slog.DiscardHandler)}
}
