package load

import (
	"context"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
)

// An update is one change, made by the holder of a record.
type update struct {
	action entry.Code
	name   entry.Name
	record int32
	slot   int // in authors.busy, or -1
	serial uint64
}

// newWriter returns a sender of updates.
func (r *run) newWriter() sender {
	d := newDice()
	updates, changes := make([]update, r.BulkUpdates), make([]*client.Change, r.BulkUpdates)
	return func(ctx context.Context, n uint64, planned time.Time) {
		if time.Since(planned) > r.Timeout {
			r.unsent.Add(int64(len(updates)))
			r.updates.add(time.Since(planned), len(updates))
			r.secondOf(planned).unsavedUpdates.Add(uint64(len(updates)))
			return
		}
		d.reset(^r.Seed, n)
		for i := range updates {
			updates[i] = r.choose(d)
			changes[i] = r.draft(updates[i])
		}
		// With only what its wait has left of the timeout, the load itself would cut it off, and make it unknown.
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		results := r.client.SubmitMany(ctx, changes)
		took := time.Since(planned)
		for i, result := range results {
			r.settle(updates[i], result, planned, took)
		}
	}
}

// choose makes 92% of updates edits, and the rest create a record or delete it again.
func (r *run) choose(d dice) update {
	a, share := r.authors, d.IntN(100)
	u := update{action: entry.CodeEditRecord, slot: -1, serial: d.Uint64()}
	// Where the busiest are taken, others are tried. If all seem to be, two edits
	// of one record race, and the registry may refuse the older.
	for try := 0; try < 64 && u.slot < 0; try++ {
		slot := r.mix.pick(d, len(a.writable))
		if try >= 4 {
			slot = d.IntN(len(a.writable))
		}
		u.record = a.writable[slot]
		if a.busy[slot].CompareAndSwap(false, true) {
			u.slot = slot
		}
	}
	u.name = r.catalog.records[u.record].Name
	if share >= 8 {
		return u
	}
	name := entry.Name{Kind: entry.KindAssignment, Range: someNumber(d, u.name.Range)}
	_, exists := r.catalog.find(name)
	a.mu.Lock()
	defer a.mu.Unlock()
	if share < 4 && len(a.deletable) > 0 {
		u.action = entry.CodeDeleteRecord
		u.name = a.deletable[0].name
		u.record = a.deletable[0].record
		a.deletable = a.deletable[1:]
	} else if !exists && !a.temporary[name] {
		u.action = entry.CodeCreateRecord
		u.name = name
		a.temporary[name] = true
	}
	return u
}

func (r *run) draft(u update) *client.Change {
	field := fieldMark
	switch u.action {
	case entry.CodeCreateRecord:
		field = fieldTemporary
	case entry.CodeDeleteRecord:
		field = ""
	}
	holder := r.catalog.records[u.record].holder
	return r.signed(r.recordOp(u.action, holder, u.name, field, newMark(0, u.serial).text()), r.authors.keys[holder])
}

func (r *run) settle(u update, result client.Result, planned time.Time, took time.Duration) {
	switch client.OutcomeOf(result.Err) {
	case api.Saved:
		r.saves.add(took, 1)
		r.remember(u, result.Receipt.Index)
	case api.Refused:
		r.refusals.add(took, 1)
	default:
		r.unknown.Add(1)
		took = max(took, r.Timeout)
	}
	r.updates.add(took, 1)
	raise(&r.secondOf(planned).slowestUpdate, uint64(took.Milliseconds()))
	if result.Err != nil {
		r.secondOf(planned).unsavedUpdates.Add(1)
	}
	if isFork(result.Err) {
		r.fault(u.name, result.Err)
	} else if result.Err != nil {
		r.note(result.Err, 1)
	}
	if u.slot >= 0 {
		r.authors.busy[u.slot].Store(false)
	}
}

// remember notes what later answers must show.
func (r *run) remember(u update, index uint64) {
	raise(&r.savedSize, index+1)
	if u.action == entry.CodeEditRecord {
		raise(&r.catalog.saved[u.record], uint64(newMark(index, u.serial)))
		return
	}
	a := r.authors
	a.mu.Lock()
	defer a.mu.Unlock()
	if u.action == entry.CodeCreateRecord {
		a.deletable = append(a.deletable, u)
	} else {
		delete(a.temporary, u.name)
	}
}
