package consensus

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/testenv"
)

func snapshotAt(index, term uint64) *pb.Message {
	voters := &pb.ConfState{Voters: []uint64{1, 2, 3, 4, 5}}
	return &pb.Message{Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: voters}}}
}

// appendAfter has one entry for each of terms.
func appendAfter(index, term, commit uint64, terms ...uint64) *pb.Message {
	m := &pb.Message{Index: &index, LogTerm: &term, Commit: &commit}
	for i := range terms {
		m.Entries = append(m.Entries, &pb.Entry{Index: new(index + 1 + uint64(i)), Term: &terms[i]})
	}
	return m
}

// acknowledged empties what the puppet has for a peer, and returns the highest index that it confirmed.
func (p *puppet) acknowledged(to uint64) (index uint64) {
	for len(p.outbox[to]) > 0 {
		if m := (<-p.outbox[to]).message; m.GetType() == pb.MsgAppResp && !m.GetReject() {
			index = max(index, m.GetIndex())
		}
	}
	return index
}

// newFollower has compacted its log at index 400 of term 4, and holds nothing after.
func newFollower(t *testing.T) *puppet {
	p := newPuppet(t, 4, position{})
	p.hear(2, 0, pb.MsgSnap, 4, snapshotAt(400, 4))
	return p
}

func TestFollowerAcknowledgesNothingOfALeaderThatLacksItsCommittedEntries(t *testing.T) {
	const leapt = 1 << 20
	for name, m := range map[string]*pb.Message{
		"entries below its snapshot":               appendAfter(6, leapt, 6, leapt),
		"entries of a term that it may have had":   appendAfter(6, 3, 6, 3),
		"the same, of a leader that is further on": appendAfter(6, 3, 500, 3),
		"other entries across its snapshot":        appendAfter(399, leapt, 399, leapt, leapt),
		"another entry at its snapshot":            appendAfter(400, leapt, 400, leapt),
		"a snapshot below its own":                 snapshotAt(6, leapt),
		"another snapshot at its own":              snapshotAt(400, leapt),
	} {
		p := newFollower(t)
		m.Type, m.From, m.To, m.Term = pb.MsgApp.Enum(), new(uint64(3)), new(uint64(1)), new(uint64(leapt))
		if m.Snapshot != nil {
			m.Type = pb.MsgSnap.Enum()
		}
		p.do(func() { p.step(m) })
		check(t, p.persist(p.appends.items))
		if index := p.acknowledged(3); index != 0 {
			t.Errorf("given %s, it acknowledged index %d", name, index)
		}
		if !errors.Is(context.Cause(p.ctx), errDiverged) {
			t.Errorf("given %s, it kept its log", name)
		}
	}
}

func TestFollowerKeepsItsLogWhenItsLeaderSendsOldEntriesAgain(t *testing.T) {
	p := newFollower(t)
	p.hear(3, 0, pb.MsgApp, 5, appendAfter(400, 4, 401, 5))
	if index := p.acknowledged(3); index != 401 {
		t.Fatalf("it acknowledged index %d of a new leader, not 401", index)
	}
	p.hear(3, 0, pb.MsgApp, 5, appendAfter(6, 3, 401, 3))
	p.hear(3, 0, pb.MsgSnap, 5, snapshotAt(6, 3))
	if index := p.acknowledged(3); index != 401 {
		t.Fatalf("it acknowledged index %d, not 401", index)
	}
}

func TestNodesWithLongerOldLogsRejoinThoseThatWentOnWithoutThem(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	g.save(70)
	g.agree()
	g.stop(0, 1, 2, 3, 4)
	g.saved = nil
	g.public.Store(0)
	for i := range 3 {
		g.wipe(i)
		g.start(i)
	}
	g.save(1)
	g.start(3)
	g.start(4)
	g.save(1)
	g.agree()
}

func TestOldLogsOfALeaptTermGiveWayToThoseThatWentOnFromEmptyDisks(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	g.save(1)
	g.stop(0, 1, 2, 3, 4)
	g.publicTerm.Store(1 << 50) // as after many leaps
	for i := range 3 {
		g.start(i)
	}
	g.save(1)
	g.start(3)
	g.start(4)
	g.save(1)
	g.agree()

	old := g.publicTerm.Load()
	g.stop(0, 1, 2, 3, 4)
	g.saved = nil
	g.public.Store(0)
	for i := range 3 {
		g.wipe(i)
		g.start(i)
	}
	g.save(1)
	if term := g.publicTerm.Load(); term <= max(old, 1<<50) {
		t.Fatalf("after term %d, they went on in term %d", old, term)
	}
	g.start(3)
	g.start(4)
	g.agree()
}
