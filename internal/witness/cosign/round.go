package cosign

import (
	"context"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// A Round is the gathering of one checkpoint's cosignatures.
type Round struct {
	Signed *checkpoint.Signed // with the log's signature only

	needWitnesses, needMirrors            int
	witnessed, full, allTried, superseded chan struct{}
	// timely is closed once a quorum of witnesses has given times that are not behind.
	timely chan struct{}
	// forStock is closed once stock witnesses need wait no longer. See [Options.StockLast].
	forStock     chan struct{}
	releaseStock func()
	// refresh says that the round before had this checkpoint fully cosigned.
	refresh bool
	// mayBeTimely says that the round before became timely, if only after it was returned.
	mayBeTimely bool
	began       time.Time
	proofs      sync.Map // by old size; most witnesses want the same one

	mu                 sync.Mutex
	witnesses, mirrors []checkpoint.Signature
	returned           bool
	untried            int
	ahead              []trust.Cosigner
}

func newRound(s *checkpoint.Signed, witnesses, mirrors, cosigners int) *Round {
	r := &Round{
		Signed: s, needWitnesses: witnesses, needMirrors: mirrors, untried: cosigners,
		witnessed: make(chan struct{}), full: make(chan struct{}), allTried: make(chan struct{}), superseded: make(chan struct{}),
		timely: make(chan struct{}), began: time.Now(), forStock: make(chan struct{}),
	}
	r.releaseStock = sync.OnceFunc(func() { close(r.forStock) })
	if mirrors == 0 {
		r.releaseStock()
	}
	return r
}

// awaitMirrors reports whether stock witnesses got their turn before the next round came.
func (r *Round) awaitMirrors(ctx context.Context) bool {
	select {
	case <-r.forStock:
		return true
	case <-r.superseded:
	case <-ctx.Done():
	}
	return false
}

// Witnessed waits for the round's quorum of witnesses, and returns the checkpoint
// with their cosignatures. It is for a mirror that wants them before its own.
func (r *Round) Witnessed(ctx context.Context) (*checkpoint.Signed, error) {
	r.releaseStock() // or each would wait for the other
	select {
	case <-r.witnessed:
	case <-r.superseded:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.witnesses) < r.needWitnesses {
		return nil, ErrNoQuorum
	}
	return r.Signed.With(r.witnesses...), nil
}

// add takes one verified cosignature from a cosigner that has given none yet.
// Only a quorum is kept, since clients would pay to check more.
func (r *Round) add(line checkpoint.Signature, mirror bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case mirror && len(r.mirrors) < r.needMirrors:
		r.mirrors = append(r.mirrors, line)
		if len(r.mirrors) == r.needMirrors {
			r.releaseStock()
		}
	case !mirror && len(r.witnesses) < r.needWitnesses:
		r.witnesses = append(r.witnesses, line)
		if len(r.witnesses) == r.needWitnesses {
			close(r.witnessed)
			r.noteTimely()
		}
	case !mirror:
		r.replaceLate(line)
		return
	default:
		return
	}
	if r.isFull() {
		close(r.full)
	}
}

// A checkpoint is as old as the oldest line of its quorum. So one quick witness
// with a slow or lying clock would make every checkpoint look old, if it were
// not replaced by the next that answers.
const (
	// clockSlack is how far behind a witness's time may be and still do.
	clockSlack = 2 * time.Second
	// refreshPatience is how long a refresh, whose only purpose is the time, waits for replacements.
	// So does any round while they do come. Otherwise writes would wait in vain. It counts from the start
	// of the round: a write waits for two, and where quorums are slow it has no time to spare.
	refreshPatience = 500 * time.Millisecond
)

func byTime(a, b checkpoint.Signature) int { return a.Time().Compare(b.Time()) }

// replaceLate gives the place of the oldest line to a newer one, until the quorum is timely.
func (r *Round) replaceLate(line checkpoint.Signature) {
	oldest := slices.MinFunc(r.witnesses, byTime)
	if r.isTimely() || byTime(line, oldest) <= 0 {
		return
	}
	i := slices.IndexFunc(r.witnesses, func(s checkpoint.Signature) bool { return s.Name == oldest.Name })
	r.witnesses[i] = line
	r.noteTimely()
}

func (r *Round) noteTimely() {
	if r.isTimely() {
		close(r.timely)
	}
}

// isTimely reports whether no line of the quorum is behind our own clock. If all
// are, it is our clock that is off, and the newest line stands in for it.
func (r *Round) isTimely() bool {
	now := r.began
	if newest := slices.MaxFunc(r.witnesses, byTime).Time(); newest.Before(now) {
		now = newest
	}
	return now.Sub(slices.MinFunc(r.witnesses, byTime).Time()) <= clockSlack
}

// awaitTimely gives the other witnesses a little time to replace late lines.
// It takes no context, since a caller's limit is on the wait for a quorum, and may be shorter than this one.
func (r *Round) awaitTimely() {
	patience := impatience
	if r.refresh || r.mayBeTimely {
		patience = max(patience, refreshPatience-time.Since(r.began))
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-r.timely:
	case <-r.allTried:
	case <-r.superseded:
	case <-timer.C:
	}
}

// noteTried counts a cosigner whose first try has ended, well or not.
func (r *Round) noteTried() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.untried--
	if r.untried == 0 {
		close(r.allTried)
	}
}

func (r *Round) noteAhead(witness trust.Cosigner) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.ahead, witness) {
		r.ahead = append(r.ahead, witness)
	}
}

func (r *Round) isFull() bool {
	return len(r.witnesses) == r.needWitnesses && len(r.mirrors) == r.needMirrors
}

// result returns the fully cosigned checkpoint, or nil, and the counts so far.
func (r *Round) result() (full *checkpoint.Signed, witnesses, mirrors int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isFull() {
		full = r.Signed.With(slices.Concat(r.witnesses, r.mirrors)...)
		r.returned = true
	}
	return full, len(r.witnesses), len(r.mirrors)
}

func (r *Round) delivered() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.returned
}

func (r *Round) proof(old uint64, prove func(old, size uint64) ([]checkpoint.Hash, error)) ([]checkpoint.Hash, error) {
	if old == 0 || old == r.Signed.Size {
		return nil, nil
	}
	once, _ := r.proofs.LoadOrStore(old, sync.OnceValues(func() ([]checkpoint.Hash, error) { return prove(old, r.Signed.Size) }))
	proof, err := once.(func() ([]checkpoint.Hash, error))()
	if err != nil {
		r.proofs.Delete(old)
	}
	return proof, err
}
