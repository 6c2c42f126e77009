package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/base/sleep"
)

const (
	// tick is the library's unit of time among near replicas. See [session.period].
	tick           = 25 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 12 // so an election starts after 300 ms of silence, or 3 round trips
	// In a flood a leader's heartbeats can wait over 500 ms for a processor, and an election only stops the writes for longer.
	overloadedTick = 4 * tick
	// A node that keeps failing, as on a full disk, pauses ever longer between incarnations.
	firstRestart, lastRestart = 100 * time.Millisecond, 2 * time.Second
	// patienceTicks is how long a node first waits, without a leader, for a log as long as
	// the one its survey found. That log's holder may have died since. See [vainWaits].
	patienceTicks = 80
	// stalled is how long one command may take before the node declines to lead.
	stalled = time.Second

	roleJoining = "joining"
)

// A session is one incarnation of a node.
type session struct {
	Config
	node *Node
	name uint64 // random, never 0
	ctx  context.Context
	end  context.CancelCauseFunc
	wg   sync.WaitGroup

	store   *store
	appends *queue
	applies *queue
	outbox  map[uint64]chan frame
	publish func(Status)
	starts  *atomic.Uint64 // see [Node.Starts]
	disk    *DiskTimer
	vain    vainWaits   // as they were when the session began
	holders []uint64    // the other replicas whose logs set the floor
	leaping atomic.Bool // see [report]
	// leapt is the term that the survey leapt to, or 0. Peers hear it before it is stored, or they might elect a leader below it.
	leapt atomic.Uint64
	// firstTurn is this node's turn to stand, from 1, among those that its survey heard.
	firstTurn uint64
	// silentSince is [Config.SilentSince] in a node's first session, and then zero.
	silentSince time.Time
	// arriving is the frame that is being read from each replica, by number - 1.
	arriving []atomic.Pointer[arrival]
	busy     atomic.Pointer[time.Time] // when the machine began its present command

	mu       sync.Mutex
	raft     *raft.RawNode // nil until the survey ends
	log      outline
	whole    wholeLog        // what log outlines, for others to copy
	floor    position        // this node supports no log behind it
	names    []uint64        // each replica's incarnation as last met, by number - 1
	met      []chan struct{} // see nextStartOf
	heard    map[uint64]bool
	inbound  map[uint64]net.Conn
	probed   map[uint64]position // the last probe on the stream to each replica
	voidTerm uint64              // an election whose votes may include a forgotten one
	agreed   uint64              // the latest term whose leader was shown to have all that is committed here
	followed followedLeader
	fedAt    time.Time // see [Status.FedAt]
	narrow   narrowLinks
	unsynced int // writes handed to the disk and not yet done
	applied  position
	replaced appliedReplacements
	progress chan struct{} // closed and renewed when applied moves, or a poll is confirmed
	lead     *Leadership
	leading  sync.Mutex // held while Machine.Lead runs
	ledAt    time.Time  // when a leader was last known, or a write was last open
}

func (n *Node) newSession(parent context.Context, store *store) *session {
	s := &session{
		Config: n.cfg, node: n, name: rand.Uint64() | 1, store: store, log: store.outline(), whole: store.contents(),
		appends: newQueue(), applies: newQueue(), outbox: map[uint64]chan frame{}, probed: map[uint64]position{},
		names: make([]uint64, n.cfg.Group.Size()), heard: map[uint64]bool{}, inbound: map[uint64]net.Conn{},
		progress: make(chan struct{}), publish: n.setStatus, starts: &n.starts, disk: &n.disk,
		vain: n.vain, arriving: make([]atomic.Pointer[arrival], n.cfg.Group.Size()),
	}
	for _, id := range s.Group.Others() {
		s.outbox[id] = make(chan frame, outboxFrames)
	}
	for range s.names {
		s.met = append(s.met, make(chan struct{}))
	}
	if s.starts.Add(1) == 1 {
		s.silentSince = n.cfg.SilentSince
	}
	s.names[s.Group.Self()-1] = s.name
	s.ctx, s.end = context.WithCancelCause(parent)
	return s
}

func (n *Node) runSession(parent context.Context) error {
	store, err := openStore(n.cfg)
	if err != nil {
		return err
	}
	defer store.close()
	s := n.newSession(parent, store)
	n.current.Store(s)
	s.end(s.run())
	n.current.Store(nil)
	s.mu.Lock() // whoever is inside do finishes, and nobody starts a goroutine after
	s.raft = nil
	s.mu.Unlock()
	n.setStatus(Status{Role: roleJoining})
	s.wg.Wait()

	err = context.Cause(s.ctx)
	n.vain = s.vain.after(err)
	if errors.Is(err, errDiverged) {
		return errors.Join(err, store.discard())
	}
	return err
}

// keepBlanking takes erased data out of the file while no compaction can, as when the survey or the machine waits.
func (s *session) keepBlanking() {
	for sleep.For(s.ctx, s.CompactEvery) {
		if err := s.store.blank(); err != nil {
			s.end(err)
		}
	}
}

func (s *session) run() error {
	if err := s.store.blank(); err != nil { // On a full disk, no session may last until keepBlanking's first turn.
		return err
	}
	machine := &applier{session: s}
	if err := machine.restoreGroup(s.whole.snapshot); err != nil {
		return fatal{err}
	}
	s.mu.Lock()
	s.replaced = appliedReplacements{At: snapshotPosition(s.whole.snapshot), List: slices.Clone(machine.replacements)}
	s.mu.Unlock()
	s.wg.Go(s.recall)
	s.wg.Go(s.keepBlanking)
	// The streams open during the survey. They carry nothing until it has ended.
	for id, outbox := range s.outbox {
		s.wg.Go(func() { s.sendTo(id, outbox) })
		s.wg.Go(func() { s.seekReplacements(id) })
		s.wg.Go(func() { s.introduce(id) })
	}
	term, floor, err := s.survey()
	if err != nil {
		return err
	}
	if s.vain > 0 {
		if err := s.copyLongestLog(term, floor); err != nil {
			return err
		}
	}
	snapshot := s.whole.snapshot
	if err := s.begin(term, floor); err != nil {
		return err
	}
	s.wg.Go(func() { s.end(s.appends.drainBatches(s.ctx, s.persist)) })
	s.wg.Go(func() {
		err := machine.apply(&pb.Message{Snapshot: snapshot})
		if err == nil {
			err = s.applies.drain(s.ctx, machine.apply)
		}
		s.end(err)
	})
	s.wg.Go(func() {
		for sleep.For(s.ctx, s.CompactEvery) {
			s.applies.put(compactNow)
		}
	})

	s.do(func() {
		if s.Group.Size() == 1 {
			_ = s.raft.Campaign()
		} else { // nodes that start together need not wait out an election timeout
			// The survey took at least one of the streams' round trips.
			s.campaignIn(s.firstTurn, (streamRoundTrips-1)*s.Group.RoundTrip())
		}
	})
	return s.keepTime()
}

// period is the time between ticks. An election takes two round trips, and a
// leader steps down unless a majority answers within electionTicks.
func (s *session) period() time.Duration {
	least := tick
	if s.Overloaded != nil && s.Overloaded() {
		least = overloadedTick
	}
	return max(least, s.Group.RoundTrip()/4)
}

// begin starts the library, on the survey's findings.
func (s *session) begin(term uint64, floor position) error {
	if err := s.store.begin(term, s.Group.Self()); err != nil {
		return err
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: s.Group.Self(), Storage: s.store, Logger: raftLogger{s.Logger},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		AsyncStorageWrites: true, // a slow disk must not hold up heartbeats
		MaxSizePerMsg:      1 << 20, MaxInflightMsgs: 64, MaxCommittedSizePerReady: 64 << 20,
	})
	if err != nil {
		return fatal{err}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.raft = node
	s.floor = floor
	s.ledAt = time.Now()
	return nil
}

// do runs f with the Raft state locked, then acts on whatever f caused. Before
// the survey ends and after the session does, it does nothing.
func (s *session) do(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raft == nil || s.ctx.Err() != nil {
		return
	}
	defer func() {
		// The library panics when a peer's claims contradict its log.
		if p := recover(); p != nil {
			s.end(fmt.Errorf("raft gave up: %v", p))
		}
	}()
	f()
	for s.raft.HasReady() {
		ready := s.raft.Ready()
		for _, m := range ready.Messages {
			s.route(m)
		}
		if len(ready.ReadStates) > 0 && s.lead != nil {
			s.lead.confirmed = s.lead.asked
			s.lead.renew(s.lead.askedAt)
			s.announce()
		}
	}
	s.observe()
}

func (s *session) announce() {
	close(s.progress)
	s.progress = make(chan struct{})
}

func (s *session) tick() {
	status := s.raft.BasicStatus()
	// An election may be waiting for the vote that is on its way to this disk.
	if status.Lead != raft.None || s.unsynced > 0 {
		s.ledAt = time.Now()
	} else if !s.caughtUp() && time.Since(s.ledAt) > s.vain.patience(s.period()) {
		s.end(fmt.Errorf("%w: see whether replicas %v can reach the others, and write to their disks", errNoHolder, s.holders))
	}
	s.heedArrivals(status)
	s.heedSilence(status)
	if status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && s.busyFor() > 2*stalled {
		s.handOver()
	}
	// Renewing the lease ahead of time saves each call to a cosigner a round trip.
	if s.lead != nil && time.Since(s.lead.followed) > lease/2 {
		s.lead.poll()
	}
	// While a vote is on its way to a slow disk, a new election would only queue another.
	if status.Lead != raft.None || s.unsynced == 0 {
		s.raft.Tick()
	}
}

func (s *session) caughtUp() bool { return s.raft != nil && !s.log.last().behind(s.floor) }

// fitToLead allows a stalled machine only once nobody else has come forward, as when no
// other log is long enough. The node then leads just long enough to pass its log on.
func (s *session) fitToLead() bool {
	return s.caughtUp() && (s.busyFor() < stalled || time.Since(s.ledAt) > patienceTicks*s.period())
}

func (s *session) busyFor() time.Duration {
	if since := s.busy.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// route hands a message from the library to the disk, the machine or a peer.
func (s *session) route(m *pb.Message) {
	switch to := m.GetTo(); {
	case to == raft.LocalAppendThread:
		s.log.record(m.GetSnapshot(), m.GetEntries())
		s.whole.record(m.GetSnapshot(), m.GetEntries())
		s.unsynced++
		s.appends.put(m)
	case to == raft.LocalApplyThread:
		s.applies.put(m)
	case to == s.Group.Self():
		s.step(m)
	case m.GetType() == pb.MsgPreVote && (!s.fitToLead() || s.unsynced > 0):
		// The others' votes would elect this node even if its disk has hung.
	case m.GetType() == pb.MsgHeartbeatResp && string(m.GetContext()) == arrivalContext:
		s.send(signOfLife(m))
	default:
		s.send(m)
	}
}

// step gives the library a message, unless a forgetful disk could make it harmful.
func (s *session) step(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if (position{Term: m.GetLogTerm(), Index: m.GetIndex()}).behind(s.floor) {
			return
		}
	case pb.MsgVoteResp:
		if m.GetTerm() == s.voidTerm {
			return
		}
	case pb.MsgTimeoutNow:
		if !s.fitToLead() {
			return
		}
	case pb.MsgApp, pb.MsgSnap:
		if !s.agreesWithCommitted(m) {
			return
		}
	}
	term := s.raft.BasicStatus().GetTerm()
	_ = s.raft.Step(m) // fails only for messages that Raft may ignore
	s.noteSender(m)
	// Nodes that leapt by themselves learn each other's terms only thus, and the highest may have had its turn.
	if m.GetType() == pb.MsgPreVoteResp && m.GetReject() && s.raft.BasicStatus().GetTerm() > term {
		s.campaignIn(s.firstTurn, 0)
	}
}

// persist makes some of the library's writes durable.
func (s *session) persist(writes []*pb.Message) error {
	if err := s.store.save(writes, s.disk); err != nil {
		return err
	}
	for _, m := range writes {
		if !raft.IsEmptySnap(m.GetSnapshot()) {
			s.applies.put(&pb.Message{Snapshot: m.GetSnapshot()})
		}
		s.do(func() {
			s.unsynced--
			for _, response := range m.GetResponses() {
				s.route(response)
			}
		})
	}
	return nil
}

// observe publishes the status, and starts or ends this node's leadership.
func (s *session) observe() {
	basic := s.raft.BasicStatus()
	status := Status{
		Role:        "candidate",
		Leader:      basic.Lead,
		Term:        basic.GetTerm(),
		Commit:      basic.GetCommit(),
		Applied:     s.applied.Index,
		AppliedTerm: s.applied.Term,
		FedAt:       s.fedAt,
	}
	leads := basic.RaftState == raft.StateLeader
	switch {
	case leads:
		status.Role = "leader"
	case !s.caughtUp():
		status.Role = roleJoining
	case basic.RaftState == raft.StateFollower:
		status.Role = "follower"
	}
	s.publish(status)
	if s.lead != nil && (!leads || s.lead.term != status.Term) {
		s.lead.cancel()
		s.lead = nil
	}
	if s.lead == nil && leads && s.applied.Term == status.Term {
		s.beginLeading(status.Term)
	}
}
