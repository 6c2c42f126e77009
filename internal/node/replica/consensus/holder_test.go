package consensus

import (
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/testenv"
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
	testenv.Slow(t)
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

// A meter counts the bytes that cross a link.
type meter struct{ atomic.Int64 }

func (m *meter) Write(b []byte) (int, error) {
	m.Add(int64(len(b)))
	return len(b), nil
}

// startMetered starts node i with a link to each other node. It returns their meters.
func (g *testGroup) startMetered(i int, thin func(other int, carried int64) bool) []meter {
	members, meters := g.members, make([]meter, len(g.members))
	defer func() { g.members = members }()
	g.members = slices.Clone(members)
	for other, m := range members {
		if other != i {
			g.members[other].Addr = relay(g.t, m.Addr, func(r io.Reader) io.Reader {
				return thinReader{io.TeeReader(r, &meters[other]), func() bool { return thin(other, meters[other].Load()) }}
			})
		}
	}
	g.start(i)
	return meters
}

// saveLarge commits an item of size bytes.
func (g *testGroup) saveLarge(size int) {
	it := item{At: len(g.saved), Text: strings.Repeat("x", size)}
	command, _ := json.Marshal(it)
	g.eventually("a large item is committed", func() bool {
		_, lead := g.leader()
		return lead != nil && lead.Propose(uint64(it.At+1), command) == nil
	})
	g.saved = append(g.saved, it.Text)
}

// leaveLastBehind stops a group of three, of which the last node lacks only an item of size bytes.
func (g *testGroup) leaveLastBehind(size int) {
	g.save(1)
	g.agree()
	g.stop(2)
	g.saveLarge(size)
	g.agree()
	g.stop(0, 1)
	wal, err := os.ReadFile(g.wal(0)) // a last election might have left the two logs unequal
	check(g.t, err)
	check(g.t, os.WriteFile(g.wal(1), wal, 0o600))
}

func (g *testGroup) awaitCopy(i int) {
	g.t.Helper()
	g.eventually("the log is copied", func() bool {
		role := g.nodes[i].Status().Role
		return role == "follower" || role == "candidate"
	})
}

func TestCopyLeavesOutWhatBothLogsHave(t *testing.T) {
	testenv.Slow(t)
	const shared = 1 << 20
	g := newTestGroup(t, 3)
	g.saveLarge(shared)
	g.leaveLastBehind(1000)
	g.startMute(0, 1)
	meters := g.startMetered(2, func(int, int64) bool { return false })
	g.awaitCopy(2)
	if carried := meters[0].Load() + meters[1].Load(); carried > shared/2 {
		t.Errorf("%d bytes were carried, for 1,000 that were missing", carried)
	}
	g.stop(0, 1)
	g.wipe(0)
	g.wipe(1)
	g.start(0)
	g.start(1)
	g.agree() // from the copy alone
}

func TestCopyThatKeepsArrivingIsNotStartedAgain(t *testing.T) {
	testenv.Slow(t)
	const missing = 6 * thinRate // it takes longer than the first patience
	g := newTestGroup(t, 3)
	g.leaveLastBehind(missing)
	g.wipe(1)
	g.startMute(0, 1)
	meters := g.startMetered(2, func(int, int64) bool { return true })
	g.awaitCopy(2)
	if carried := meters[0].Load(); carried > missing*3/2 {
		t.Errorf("%d bytes were carried, for %d that were missing", carried, missing)
	}
}

func TestSlowCopyGivesWayToAnotherHolder(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 3)
	g.leaveLastBehind(100 * thinRate)
	g.startMute(0, 1)
	var first atomic.Int64 // 1 + the first holder to send much
	g.startMetered(2, func(other int, carried int64) bool {
		if carried > thinRate {
			first.CompareAndSwap(0, int64(1+other))
		}
		return first.Load() == int64(1+other)
	})
	g.awaitCopy(2)
}

func TestSlowCopyGivesWayToANodeThatHasItsCopy(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 3)
	g.leaveLastBehind(100 * thinRate)
	g.wipe(1)
	g.startMute(0)
	var copying atomic.Bool
	members := g.members
	g.startMetered(2, func(other int, carried int64) bool {
		if other == 0 && carried > thinRate {
			copying.Store(true)
		}
		return other == 0
	})
	// Node 1 gets its copy only once node 2 has begun its own.
	g.members = slices.Clone(members)
	g.members[0].Addr = link(t, members[0].Addr, func() bool { return !copying.Load() })
	g.start(1)
	g.members = members
	g.eventually("a node leads", func() bool {
		leader, _ := g.leader()
		return leader >= 0
	})
}
