package consensus

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestSingleReplicaSurvivesRestart(t *testing.T) {
	g := newTestGroup(t, 1)
	g.save(30)
	g.stop(0)
	g.start(0)
	g.agree()
}

func TestTwoLeadersDownForGoodLoseNothing(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	g.stop(g.save(5))
	g.stop(g.save(5))
	// Only two peers are left to ask, so this start needs the witnesses.
	last := g.save(5)
	g.stop(last)
	g.start(last)
	g.save(5)
	g.agree()
}

func TestRestartOfEveryNodeNeedsNoWitness(t *testing.T) {
	g := newTestGroup(t, 5)
	g.save(30)
	g.witnessesDown.Store(true)
	g.stop(0, 1, 2, 3, 4)
	for i := range 5 {
		g.start(i)
	}
	g.agree()
}

func TestFollowerWithEmptyDiskIsRefilledByTheSameLeader(t *testing.T) {
	g := newTestGroup(t, 5)
	leader := g.save(70)
	g.agree()
	follower := (leader + 1) % 5
	g.stop(follower)
	g.wipe(follower)
	g.start(follower)
	g.agree()
}

func TestDamagedDisksLoseNothing(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 12 {
		victim := g.save(3)
		if round%3 != 0 {
			victim = random.IntN(5)
		}
		old, err := os.ReadFile(g.wal(victim))
		check(t, err)
		g.save(random.IntN(15))
		g.stop(victim)
		data, err := os.ReadFile(g.wal(victim))
		check(t, err)
		switch round % 4 {
		case 0:
			data = old
		case 1:
			data = data[:random.IntN(len(data))]
		case 2:
			data[random.IntN(len(data))] ^= 4
		case 3:
			data = nil
		}
		check(t, os.WriteFile(g.wal(victim), data, 0o600))
		g.start(victim)
		g.save(1)
		g.agree()
	}
}

// amnesiacMajority leaves three running nodes, none of which has the last item:
// it was committed by nodes 0, 1 and 2, of which two are down and one was wiped.
func amnesiacMajority(g *testGroup, public bool) {
	g.save(3)
	g.agree()
	g.stop(3, 4)
	g.save(1)
	g.agree()
	g.stop(0, 1, 2)
	if !public {
		g.saved = g.saved[:3]
		g.public.Store(3)
	}
	g.wipe(2)
	for i := 2; i < 5; i++ {
		g.start(i)
	}
}

func TestAmnesiacMajorityCannotDropAPublicItem(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	amnesiacMajority(g, true)
	g.staysLeaderless()
	g.start(0)
	g.agree()
}

func TestReturningNodesYieldAnItemThatWasNeverPublic(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	amnesiacMajority(g, false)
	g.save(2)
	g.start(0)
	g.start(1)
	g.save(1)
	g.agree()
}

func TestReplacedReplicaIsLockedOutAndItsHeirCounts(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.save(3)
	g.agree()
	place := (leader + 1) % 3
	old := g.nodes[place]
	defer old.stop()
	oldKey := g.keys[place].Public()
	g.keys[place] = sig.KeyFromSeed([32]byte{99})
	heir := peer.Member{Key: g.keys[place].Public(), Addr: freeAddr(t)}
	g.eventually("the replacement is committed", func() bool {
		_, lead := g.leader()
		return lead != nil && lead.Replace(oldKey, heir) == nil
	})
	old.stop()
	if err := <-old.done; err != nil && !errors.Is(err, peer.ErrReplaced) {
		t.Fatal(err)
	}
	g.wipe(place)
	g.members[place] = heir
	g.start(place)
	g.save(45)
	g.agree()
	g.stop(leader)
	g.save(1)
	g.agree()
}

func TestCompactionBoundsTheLog(t *testing.T) {
	g := newTestGroup(t, 1)
	g.save(200)
	g.stop(0)
	data, err := os.ReadFile(g.wal(0))
	check(t, err)
	if records, _, _ := decodeWAL(data, [32]byte{}); len(records) == 0 || len(records) > 41 {
		t.Fatalf("the log has %d records after 200 commands, with a snapshot every 20", len(records))
	}
}

func TestUnknownLogFormatIsRefused(t *testing.T) {
	if _, _, err := decodeWAL(appendBlock(nil, []byte("cadastre raft log v2\n")), [32]byte{}); err == nil {
		t.Fatal("a log of a later version was read")
	}
}

func FuzzDecodeWAL(f *testing.F) {
	snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}
	f.Add(appendRecord(walHeader([32]byte{}), &pb.Message{Snapshot: snapshot}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, ignored, _ := decodeWAL(data, [32]byte{})
		if again, _, _ := decodeWAL(data[:len(data)-ignored], [32]byte{}); len(again) != len(records) {
			t.Fatalf("the sound prefix has %d records, not %d", len(again), len(records))
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	var seed bytes.Buffer
	_ = frame{names: []uint64{1, 2}, message: &pb.Message{Term: new(uint64(3))}}.writeTo(&seed)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data), 2); err == nil && len(got.names) != 2 {
			t.Fatalf("a frame has %d names", len(got.names))
		}
	})
}

func TestLeaderWithoutAMajorityIsNotConfirmed(t *testing.T) {
	g := newTestGroup(t, 3)
	var leader int
	var lead *Leadership
	g.eventually("a leader is confirmed", func() bool {
		leader, lead = g.leader()
		return lead != nil && lead.Confirm() && lead.Confirm()
	})
	g.stop((leader+1)%3, (leader+2)%3)
	if lead.Confirm() {
		t.Fatal("a lone node was confirmed as leader")
	}
}

func TestPausedLeaderPublishesNothingOnItsOldLease(t *testing.T) {
	p := newPuppet(t, 1, position{})
	p.campaign()
	p.hear(3, 0, pb.MsgVoteResp, 2, &pb.Message{})
	lead := &Leadership{s: p.session, term: 2, followed: time.Now().Add(time.Hour)}
	lead.ctx, lead.cancel = context.WithCancel(t.Context())
	p.lead = lead
	if !lead.Holds() {
		t.Fatal("a fresh lease does not hold")
	}
	// It still takes itself for the leader, and no peer has said otherwise.
	lead.followed = time.Now().Add(-2 * lease)
	time.AfterFunc(100*time.Millisecond, lead.cancel)
	if lead.Holds() {
		t.Fatal("the lease outlasted the wait of a replica that joins on the witnesses' word")
	}
}

func TestIdleLogFileSoonDropsItsCommands(t *testing.T) {
	g := newTestGroup(t, 3)
	g.compactEvery = 50 * time.Millisecond
	g.stop(0, 1, 2)
	for i := range 3 {
		g.start(i)
	}
	g.save(2)
	g.agree()
	for i := range 3 {
		g.eventually("the log file holds only a snapshot", func() bool {
			data, err := os.ReadFile(g.wal(i))
			records, _, _ := decodeWAL(data, [32]byte{})
			return err == nil && len(records) == 1
		})
	}
}
