package replay

import (
	"context"
	"errors"
	"maps"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// extend adds the entries after base to its Merkle trie, in order, as a replica does.
// If the job checks seals, those are the ones from index checked on.
func (r *run) extend(ctx context.Context, base *Result, checked uint64) (*Result, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	t := &tail{Txn: base.State.Begin(), base: base.State, checked: checked, bulky: buckets{}, run: r, room: base.trieRoom, stop: stop}
	plan := r.newPlan(0)
	p := r.newPipeline(base, plan, holdings.NewSequence(plan, t, base.Tally))
	if r.allowance != nil {
		p.plan.CostLimit.From = math.MaxUint64 // the stages can count only in tables
		t.meter = &meter{Store: t, costLimit: p.plan.CostLimit}
	}
	if t.costUpperBound = r.costUpperBound; t.costUpperBound != nil {
		t.costUpperBound.Store, t.meter.Store = t, t.costUpperBound
	}
	result, err := p.complete(ctx, p.play(ctx))
	if t.leftAt != 0 && (err == nil || errors.Is(err, errCostlySeals)) {
		return &Result{Size: t.leftAt, FalseSeals: t.found}, nil
	}
	if errors.Is(err, ErrTooWide) && r.onlySeals != nil {
		return &Result{Size: t.last, FalseSeals: t.found}, nil
	}
	if err != nil {
		return nil, err
	}
	const fewEntries = 4096 // take some 40 MB
	if r.storesTail && r.Size-base.Size > fewEntries {
		if err := t.room.store(t.Txn, r.Scratch); err != nil {
			return nil, err
		}
	}
	result.FalseSeals, result.weighed, result.trieRoom = t.found, len(t.bulky) == 0, t.room
	if !result.weighed && base.bulky != nil {
		maps.Copy(t.bulky, base.bulky)
		result.bulky = t.bulky
	}
	if r.onlySeals == nil {
		result.State = t.Commit()
	}
	return result, nil
}

// tail is a holdings.State that has the records too.
type tail struct {
	*state.Txn
	// base is the state that the Txn began with.
	base    *state.State
	checked uint64
	found   FalseSeals
	// chunk is the number of the one in hand, and workBefore the Txn's work at its start.
	chunk      uint64
	workBefore int64
	// leftAt, unless 0, is the index at which a check of seals was too costly to go on.
	leftAt uint64
	// bulky has the buckets in which it has written a bulky record.
	bulky buckets
	// meter, unless nil, applies each change. last is the index of the one that it was last given.
	meter *meter
	last  uint64
	// costUpperBound, unless nil, stands between the meter and the state.
	costUpperBound *costUpperBound

	run  *run
	room trieRoom
	// stop ends the replay.
	stop context.CancelCauseFunc
}

var errCostlySeals = errors.New("the seals of a chunk take too long to check")

// passesOverSeals reports whether those in the rest of the chunk are not worth their cost. Whoever makes a
// true seal does the same work, so only false ones are cheap to log, and one of those says all that matters.
func (t *tail) passesOverSeals() bool {
	return t.Work()-t.workBefore > t.run.costlyChunk() && (t.found.Count > 0 || t.run.leavesCostlySeals)
}

// reach does what comes before the entry at index.
func (t *tail) reach(index uint64) {
	if index/ChunkSize != t.chunk || index <= t.checked {
		t.chunk, t.workBefore = index/ChunkSize, t.Work()
	}
	if t.run.onlySeals != nil && t.leftAt == 0 && t.passesOverSeals() {
		t.leftAt = index
		t.stop(errCostlySeals)
	}
	if err := t.run.makeTrieRoom(&t.room, index, t.Txn); err != nil {
		t.stop(err)
	}
}

func (t *tail) PutRecord(name entry.Name, rec rules.Record) {
	t.bulky.note(name, rec)
	t.Txn.PutRecord(name, rec)
}

// Open implements holdings.Opener.
func (t *tail) Open(r number.Range) { t.base.Touch(r) }

// Openers implements holdings.Opener. A few keep ahead of the one core that applies.
func (t *tail) Openers() int { return min(3, t.run.Workers-1) }

func (t *tail) OpenEpoch(e rules.Epoch) { rules.OpenEpoch(t.Txn, e) }

func (t *tail) Apply(a *rules.Act) rules.Outcome {
	if t.reach(a.Index); t.leftAt != 0 {
		return rules.Outcome{}
	}
	if t.meter == nil {
		return rules.Apply(t, a)
	}
	t.last = a.Index
	if t.costUpperBound != nil {
		return t.costUpperBound.apply(a, t.meter)
	}
	return t.meter.apply(a)
}

func (t *tail) Other(index uint64, b []byte, _ *rules.UpperImport) rules.Fault {
	if t.reach(index); t.leftAt != 0 || t.meter != nil && t.meter.costLimit.Stopped() {
		return rules.None
	}
	root, seal := entry.ParseSeal(b)
	if !seal {
		fault := rules.Import(t, index, b)
		if fault == rules.None && t.costUpperBound != nil {
			t.meter.stop() // the upper bound knows no cost for the cuts that an import makes
		}
		return fault
	}
	if index >= t.checked && !t.passesOverSeals() && root != entry.Hash(t.Root()) {
		t.found.Join(FalseSeals{First: index, Last: index, Count: 1})
	}
	return rules.None
}
