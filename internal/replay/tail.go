package replay

import (
	"context"
	"errors"
	"maps"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// extend adds the entries after base to its Merkle trie, in order, as a replica does.
// If the job checks seals, those are the ones from index checked on.
func (r *run) extend(ctx context.Context, base *Result, checked uint64) (*Result, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	t := &tail{Txn: base.State.Begin(), checked: checked, bulky: buckets{}, run: r, room: base.trieRoom, stop: stop}
	plan := r.newPlan(0)
	p := r.newPipeline(base, plan, holdings.NewSequence(plan, t, base.Tally))
	if r.allowance != nil {
		p.plan.Brake.From = math.MaxUint64 // the stages can count only in tables
		t.meter = &meter{Store: t, brake: p.plan.Brake}
	}
	if t.ceiling = r.ceiling; t.ceiling != nil {
		t.ceiling.Store, t.meter.Store = t, t.ceiling
	}
	result, err := p.complete(p.play(ctx))
	if errors.Is(err, ErrTooWide) && r.onlySeals != nil {
		return &Result{Size: t.last, FalseSeals: t.found}, nil
	}
	if err != nil {
		return nil, err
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
	checked uint64
	found   FalseSeals
	// bulky has the buckets in which it has written a bulky record.
	bulky buckets
	// meter, unless nil, applies each change. last is the index of the one that it was last given.
	meter *meter
	last  uint64
	// ceiling, unless nil, stands between the meter and the state.
	ceiling *ceiling

	run  *run
	room trieRoom
	// stop ends the replay.
	stop context.CancelCauseFunc
}

func (t *tail) makeRoom(index uint64) {
	if err := t.room.makeRoom(t.run, index, t.Txn); err != nil {
		t.stop(err)
	}
}

func (t *tail) PutRecord(name entry.Name, rec rules.Record) {
	t.bulky.note(name, rec)
	t.Txn.PutRecord(name, rec)
}

func (t *tail) OpenEpoch(e rules.Epoch) { rules.OpenEpoch(t.Txn, e) }

func (t *tail) Apply(a *rules.Act) rules.Outcome {
	t.makeRoom(a.Index)
	if t.meter == nil {
		return rules.Apply(t, a)
	}
	t.last = a.Index
	if t.ceiling != nil {
		return t.ceiling.apply(a, t.meter)
	}
	return t.meter.apply(a)
}

func (t *tail) Other(index uint64, b []byte, _ *rules.UpperImport) rules.Fault {
	if t.makeRoom(index); t.meter != nil && t.meter.brake.Stopped() {
		return rules.None
	}
	root, seal := entry.ParseSeal(b)
	if !seal {
		fault := rules.Import(t, index, b)
		if fault == rules.None && t.ceiling != nil {
			t.meter.stop() // the ceiling has no bound for the cuts that an import makes
		}
		return fault
	}
	if index >= t.checked && root != entry.Hash(t.Root()) {
		t.found.Join(FalseSeals{First: index, Last: index, Count: 1})
	}
	return rules.None
}
