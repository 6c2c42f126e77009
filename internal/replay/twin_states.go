package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A ruling changes a few hundred of a state's millions of keys. So the tables of the replays with and without it are
// compared, and at most one state is built. None is if an earlier audit has left the state without the ruling.
// See journal/cost-of-a-ruling.md.

// completeBoth is completeTables for a pipeline with a second replay.
func (p *pipeline) completeBoth(ctx context.Context, played error) (*Result, error) {
	ruled, err := p.completeVerdicts(ctx, played)
	second, fork := p.second.await(err)
	if err != nil {
		return nil, err
	}
	if ruled.fork = fork; second == nil {
		return ruled, p.completeState(ctx, ruled)
	}
	unruled := fork.result
	d, err := p.compareWith(ctx, second, unruled)
	if err != nil {
		return nil, err
	}
	if known := second.knownAtEnd(p.Prior, unruled); known != nil && d.isFew() && !p.ForLookups {
		// If that fails, the earlier result is not what it seems, which must cost only time.
		if p.layOver(ruled, known, d.unruled, d.ruled) == nil {
			unruled.takeStateOf(known)
			return ruled, nil
		}
	}
	if err := p.completeState(ctx, ruled); err != nil {
		return nil, err
	}
	p.tables, p.shards, p.sequence = nil, nil, nil // the second replay may need their memory
	switch {
	case second.plan.CostLimit.Err() != nil:
		return ruled, nil
	case d.isFew():
		return ruled, p.layOver(unruled, ruled, d.ruled, d.unruled)
	case d != nil: // its cost is counted already
		second.plan.CostLimit.Allowance = nil
		return ruled, second.putState(ctx, unruled, nil)
	}
	return ruled, second.completeState(ctx, unruled)
}

// knownAtEnd returns an earlier result that has the state which the pipeline has come to, or nil. own is its result so far.
func (p *pipeline) knownAtEnd(prior Prior, own *Result) *Result {
	isSame := func(r *Result) bool {
		return r != nil && r.Size == own.Size && r.Opened == own.Opened && slices.Equal(r.Gaps, own.Gaps) && p.fits(r) && r.Ledger.Root() == own.Ledger.Root()
	}
	if isSame(prior.From) {
		return prior.From
	}
	if prior.Unruled != nil {
		if r := prior.Unruled(); isSame(r) {
			return r
		}
	}
	return nil
}

func (r *Result) takeStateOf(other *Result) {
	r.State, r.sharing, r.bulky, r.trieRoom = other.State, other.sharing, other.bulky, other.trieRoom
	r.FalseSeals, r.weighed = FalseSeals{}, false
}

// layOver gives a result the state of another, with one side of their difference in place of the other.
func (p *pipeline) layOver(result, other *Result, was, is side) error {
	old, oldErr := was.state()
	fresh, freshErr := is.state()
	if err := cmp.Or(oldErr, freshErr); err != nil {
		return err
	}
	replaced, err := other.State.Replace(old, fresh, other.sharing.over(p.newStorage()))
	if err == nil {
		result.takeStateOf(other)
		result.State, result.bulky = replaced, other.bulky.with(is.Bulky())
	}
	return err
}

// A difference has what the states with and without a ruling do not have in common. It is nil if that is unknown.
type difference struct {
	ruled, unruled side
	// left is how much more the two may take.
	left atomic.Int64
}

// isFew reports whether the difference is whole. It is then quicker laid over a state, on one core, than a state is built, on all.
func (d *difference) isFew() bool { return d != nil && d.left.Load() >= 0 }

// compareWith compares the tables of two finished plays. If it can, it completes the cost of unruled, the second's result.
func (p *pipeline) compareWith(ctx context.Context, second *pipeline, unruled *Result) (*difference, error) {
	if aligned, err := records.Align(p.shards, second.shards, forkSize(second.countFrom)); !aligned {
		return nil, err
	}
	const least, share = 1 << 11, 64 // of the keys, for both sides
	d := new(difference)
	d.left.Store(cmp.Or(p.mostDiffering, least+p.records()/share))
	d.ruled, d.unruled = newSide(&d.left), newSide(&d.left)
	for _, each := range [...]*pipeline{p, second} {
		each.plan.CostLimit.Done = ctx.Done() // that of the play is closed
		each.shards.EachOrder(each.tables.PutOrdered)
	}
	var comparing sync.WaitGroup
	comparing.Go(func() { p.tables.PutUnlike(second.tables, d.ruled) })
	comparing.Go(func() { second.tables.PutUnlike(p.tables, d.unruled) })
	records.Compare(p.shards, second.shards, p.lastChange, d.ruled, d.unruled)
	comparing.Wait()
	second.noteCost(unruled)
	if errors.Is(second.plan.CostLimit.Err(), ErrTooWide) { // its verdicts are complete, and it gets no state
		d.left.Store(-1)
	}
	return d, context.Cause(ctx)
}

// A side builds a state of what only one of the two replays has, until that is too much.
type side struct {
	*state.Builder
	state func() (*state.State, error)
	left  *atomic.Int64
}

func newSide(left *atomic.Int64) side {
	b := state.NewBuilder()
	return side{b, sync.OnceValues(b.Build), left}
}

// takes counts a value of so many bytes, and reports whether there was room.
func (s side) takes(bytes int) bool {
	const bytesLikeAKey = 4096
	return s.left.Add(-1-int64(bytes)/bytesLikeAKey) >= 0
}

func (s side) PutHolder(id entry.HolderID, h rules.Holder) {
	if s.takes(len(h.Fields)) {
		s.Builder.PutHolder(id, h)
	}
}

func (s side) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	if s.takes(0) {
		s.Builder.PutContact(id, key, c)
	}
}

func (s side) PutMark(m rules.Mark) {
	if s.takes(0) {
		s.Builder.PutMark(m)
	}
}

func (s side) PutOrdered(subject rules.Subject, stamp entry.Stamp) {
	if s.takes(0) {
		s.Builder.PutOrdered(subject, stamp)
	}
}

func (s side) PutHolding(h rules.Holding) {
	if s.takes(len(h.Evidence) * len(entry.Hash{})) {
		s.Builder.PutHolding(h)
	}
}

func (s side) PutRecord(name entry.Name, rec rules.Record) {
	if len(rec) > 0 && s.takes(len(rec)) {
		s.Builder.PutRecord(name, rec)
	}
}

func (s side) PutSetRow(key, value []byte) {
	if s.takes(len(value)) {
		s.Builder.PutSetRow(key, value)
	}
}
