package cosign

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// A Round is the gathering of one checkpoint's cosignatures. Its decisions are a
// [tally.Tally], whose milestones it turns into channels for the askers to wait on.
type Round struct {
	Signed *checkpoint.Signed // with the log's signature only

	plan       tally.Plan
	reached    [tally.Milestones]chan struct{}
	mirrored   chan struct{} // see [tally.Tally.Mirrored]
	copied     chan struct{} // see [tally.Tally.AwaitsCopy]
	superseded chan struct{}
	onFed      func(r *Round, mirror string)
	// before is the round that this one overlaps, or nil.
	before atomic.Pointer[Round]
	// earlier is the newest escrowed note that there was when the round began, or nil. See [Round.earlierEscrow].
	earlier *checkpoint.Signed
	// refresh says that the round before had this checkpoint fully cosigned.
	refresh bool
	// mayBeTimely says that the round before became timely, if only after it was returned.
	mayBeTimely bool
	proofs      sync.Map // by span; most witnesses want the same one
	steps       sync.Map // by stepKey, likewise

	mu       sync.Mutex
	tally    *tally.Tally
	returned bool
	ahead    []trust.Cosigner
}

func newRound(s *checkpoint.Signed, plan tally.Plan) *Round {
	r := &Round{Signed: s, plan: plan, onFed: func(*Round, string) {}, tally: tally.New(s, plan), mirrored: make(chan struct{}), copied: make(chan struct{}), superseded: make(chan struct{})}
	for m := range r.reached {
		r.reached[m] = make(chan struct{})
	}
	r.note(func(*tally.Tally) {})
	return r
}

// note reports something to the tally, and wakes whoever waits for what follows from it.
func (r *Round) note(event func(*tally.Tally)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	event(r.tally)
	for m := range tally.Milestones {
		if !r.has(m) && r.tally.Reached(m) {
			close(r.reached[m])
		}
	}
	if !isClosed(r.mirrored) && r.tally.Mirrored() {
		close(r.mirrored)
	}
	if !isClosed(r.copied) && !r.tally.AwaitsCopy() {
		close(r.copied)
	}
}

// Fed notes that a mirror lacks only the round's votes. See Options.CopyFirst.
func (r *Round) Fed(mirror string) {
	r.onFed(r, mirror)
	r.note(func(t *tally.Tally) { t.Fed(mirror) })
}

// Followed is closed once the next round has begun.
func (r *Round) Followed() <-chan struct{} { return r.superseded }

// AwaitsCopy reports whether the witnesses may not be asked yet.
func (r *Round) AwaitsCopy() bool { return !isClosed(r.copied) }

// read asks the round's tally a question.
func read[T any](r *Round, question func(*tally.Tally) T) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return question(r.tally)
}

func (r *Round) has(m tally.Milestone) bool { return isClosed(r.reached[m]) }

// await reports whether the round reached m before the next one came.
func (r *Round) await(ctx context.Context, m tally.Milestone) bool {
	select {
	case <-r.reached[m]:
	case <-r.superseded:
	case <-ctx.Done():
	}
	return r.has(m)
}

var errAwaitsVotes = errors.New("too few witnesses have voted yet")

// Votes waits for a quorum of votes until ctx ends, and returns a note that shows it.
// If Push fails with its error, Push is called again once the votes are in.
func (r *Round) Votes(ctx context.Context) ([]byte, error) {
	if !r.awaitVotes(ctx) {
		return nil, errAwaitsVotes
	}
	return read(r, (*tally.Tally).Votes).Bytes(), nil
}

func (r *Round) awaitVotes(ctx context.Context) bool {
	select {
	case <-r.reached[tally.Voted]:
	case <-r.reached[tally.Escrowed]:
	case <-r.superseded:
	case <-ctx.Done():
	}
	return r.has(tally.Voted) || r.has(tally.Escrowed)
}

// refreshPatience is how long a refresh, whose only purpose is the time, waits for lines that are not behind.
// So does any round while they do come. Otherwise writes would wait in vain. It counts from the start
// of the round: a write waits for two, and where quorums are slow it has no time to spare.
const refreshPatience = 500 * time.Millisecond

// awaitTimely gives the other witnesses a little time to replace late lines.
// It takes no context, since a caller's limit is on the wait for a quorum, and may be shorter than this one.
func (r *Round) awaitTimely() {
	patience := impatience
	if r.refresh || r.mayBeTimely {
		patience = max(patience, refreshPatience-time.Since(r.plan.Began))
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-r.reached[tally.Timely]:
	case <-r.reached[tally.AllTried]:
	case <-timer.C:
	}
}

func (r *Round) noteAhead(witness trust.Cosigner) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.ahead, witness) {
		r.ahead = append(r.ahead, witness)
	}
}

// deliver returns the fully cosigned checkpoint that note gives, or nil.
func (r *Round) deliver(note func(*tally.Tally) *checkpoint.Signed) *checkpoint.Signed {
	r.mu.Lock()
	defer r.mu.Unlock()
	full := note(r.tally)
	r.returned = full != nil
	return full
}

func (r *Round) delivered() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.returned
}

// proof returns the consistency proof between two sizes.
func (r *Round) proof(old, size uint64, prove func(old, size uint64) ([]checkpoint.Hash, error)) ([]checkpoint.Hash, error) {
	if old == 0 || old == size {
		return nil, nil
	}
	span := [2]uint64{old, size}
	once, _ := r.proofs.LoadOrStore(span, sync.OnceValues(func() ([]checkpoint.Hash, error) { return prove(old, size) }))
	proof, err := once.(func() ([]checkpoint.Hash, error))()
	if err != nil {
		r.proofs.Delete(span)
		return nil, fmt.Errorf("cannot prove consistency from its size, %d: %w", old, err)
	}
	return proof, nil
}

// A stepKey is a note, and the sizes from which it has proofs. None of those is 0.
type stepKey struct {
	note *checkpoint.Signed
	from [gate.MaxProofs]uint64
}

// share returns a step like s, which is encoded once for all the witnesses that get it.
func (r *Round) share(s *gate.Step) *gate.Step {
	key := stepKey{note: s.Note}
	for i, p := range s.Proofs {
		key.from[i] = p.From
	}
	shared, ok := r.steps.Load(key)
	if !ok {
		s.Freeze()
		shared, _ = r.steps.LoadOrStore(key, s)
	}
	return shared.(*gate.Step)
}
