package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// startMute starts nodes that can be called, and cannot call out.
func (g *testGroup) startMute(nodes ...int) {
	members := g.members
	defer func() { g.members = members }()
	for _, i := range nodes {
		g.members = slices.Clone(members)
		for other := range members {
			if other != i {
				g.members[other].Addr = freeAddr(g.t)
			}
		}
		g.start(i)
	}
}

func TestCommandThatNoWitnessSawOutlastsHoldersThatCannotCallOut(t *testing.T) {
	g := newTestGroup(t, 5)
	g.save(25) // so that the log starts with a snapshot
	g.agree()
	g.stop(3, 4)
	public := g.public.Load()
	g.save(1)
	g.public.Store(public) // like a pause
	g.agree()
	g.stop(0, 1, 2)
	g.wipe(2)
	g.startMute(0, 1)
	for i := 2; i < 5; i++ {
		g.start(i)
	}
	var leader int
	g.eventually("a node leads", func() bool {
		leader, _ = g.leader()
		return leader >= 0
	})
	if got := g.nodes[leader].list.contents(); !slices.Equal(got, g.saved) {
		t.Fatalf("node %d leads with %d of %d committed items", leader+1, len(got), len(g.saved))
	}
}

func TestLogForOthersToCopyHasWhatAHungDiskHasNotStored(t *testing.T) {
	p := newPuppet(t, 1, position{})
	p.hear(2, 0, pb.MsgApp, 2, appendAfter(1, 1, 1, 2, 2, 2))
	rival := appendAfter(2, 2, 1, 3)
	rival.From, rival.To, rival.Term, rival.Type = new(uint64(3)), new(uint64(1)), new(uint64(3)), pb.MsgApp.Enum()
	p.do(func() { p.step(rival) })
	copied, err := decodeLog(p.whole.encode(p.Cluster, 3), p.Cluster)
	check(t, err)
	if want := (position{Term: 3, Index: 3}); copied.last() != want || p.log.last() != want {
		t.Fatalf("the copy ends at %v, and the log at %v", copied.last(), p.log.last())
	}
}
