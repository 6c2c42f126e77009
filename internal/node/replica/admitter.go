package replica

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// An admitter is the part of a leader that judges changes and seals them into rounds.
// It asks no cosigner and proposes nothing: the leader reports what became of each round.
type admitter struct {
	*progress
	ctx       context.Context // ends with the leadership
	raft      *consensus.Leadership
	outlook   lead.Outlook
	roundTrip func() time.Duration
	entries   *logstore.Log
	erasures  *erasure.Reconciler
	finder    *changeFinder
	copies    *copyList
	holdsCopy *atomic.Pointer[holds.Copy]
	metrics   *meters
	log       *slog.Logger

	senders  *senders
	wide     *wideTurns
	wake     chan struct{} // a change was admitted
	clocks   atomic.Pointer[clockReading]
	held     atomic.Int64 // requests that came before the clocks were read, and are not yet admitted
	stopping atomic.Bool
	proven   atomic.Bool // the leader has had a quorum

	mu         sync.Mutex
	sealed     *sealedState     // the newest state that the leader sealed or inherited
	txn        *state.Txn       // the state after sealed and next
	overlooked rules.Overlooked // goes with txn
	next       *draft           // admitted, not sealed
	last       *draft           // sealed, and perhaps not yet on the line
	quota      lead.Quota
	run        *run
	problem    error // why changes are refused, if they are
}

func newAdmitter(ctx context.Context, r *Replica, raft *consensus.Leadership, senders *senders) *admitter {
	tip := r.line.Load().tip()
	m := &admitter{
		progress: &r.progress, ctx: ctx, raft: raft,
		entries: r.archive.Log, erasures: r.archive.Erasures(), finder: r.finder, copies: r.copies, holdsCopy: &r.holdsCopy, metrics: r.metrics, log: r.log,
		roundTrip: r.group.RoundTrip, senders: senders, wide: newWideTurns(), wake: make(chan struct{}, 1), run: newRun(),
	}
	if tip.epoch().Escrows() { // In any other, witnesses cosign no new round, so none can come to light or be shut out.
		m.outlook = lead.NewOutlook(tip.size(), *r.savedIn.Load(), r.momentOf(raft.Term()))
	}
	m.restart(tip, nil)
	if m.outlook.OwesRound(tip.size()) {
		m.awaken()
	}
	return m
}

// standing returns the newest sealed state, and why changes are refused, if they are.
func (m *admitter) standing() (sealed *sealedState, problem error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sealed, m.refusal()
}

// refusal returns why changes are refused, or nil. An outdated epoch comes first, since no quorum would mend that. The caller holds m.mu.
func (m *admitter) refusal() error {
	return cmp.Or(m.sealed.epoch().Record.CheckWritable(), m.problem)
}

// continueFrom goes on from a round that the leader made by itself, while it refused changes.
func (m *admitter) continueFrom(p *sealedState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.restart(p, m.problem)
}

// awaken asks for a round.
func (m *admitter) awaken() {
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// awaitRoom holds a parcel back while the draft has its quota or no room for size bytes, and returns errOverloaded if that lasts.
// The queue at the parcel's replica stands meanwhile, and refuses those who send the most.
func (m *admitter) awaitRoom(size int) error {
	for began := time.Now(); ; {
		m.mu.Lock()
		d, full, patience := m.next, len(m.next.entries) >= m.quota.Changes(m.roundTrip()) || !m.next.takes(size), m.quota.Patience()
		m.mu.Unlock()
		if !full {
			return nil
		}
		select {
		case <-d.done:
			d.done.pass()
		case <-time.After(patience - time.Since(began)):
			return errOverloaded
		}
	}
}

// pending counts the changes that are admitted and not yet saved.
func (m *admitter) pending() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := len(m.next.entries)
	for _, p := range m.openRounds() {
		n += len(p.changes)
	}
	return n
}

// openRounds returns the sealed states that are not saved, with any that is being proposed. The caller holds m.mu.
func (m *admitter) openRounds() []*sealedState {
	line := *m.line.Load()
	if m.sealed.size() > line.base().size() && line.find(m.sealed.tree) < 0 {
		return append(slices.Clone(line[1:]), m.sealed)
	}
	return line[1:]
}
