package replay

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// title is who holds an address, and the latest transfers that dropped each
// kind of record from it.
//
// A transfer does not visit the records that it drops. It leaves its index on
// the addresses, and a record catches up when it is next touched or swept.
type title struct {
	holder  entry.HolderID
	dropped [2]uint64
}

type record struct {
	value rules.Record
	// title caches a span that held the addresses of the last change.
	title *spans.Span[title]
	// settled is an index up to which no transfer can still affect value.
	settled uint64
}

func (r *record) set(value rules.Record) {
	if len(value) > cap(r.value) || len(value) < cap(r.value)/2 {
		r.value = slices.Grow(rules.Record(nil), len(value)+len(value)/8)
	}
	r.value = append(r.value[:0], value...)
}

// warm reads the cache lines that r points to, if it is of the usual size.
func (r *record) warm() uint64 {
	v, n := r.value, len(r.value)
	if n == 0 || r.title == nil {
		return 0
	}
	return uint64(v[0]+v[n/4]+v[n/2]+v[n-n/4-1]+v[n-1]) + uint64(r.title.Range.Family) + r.title.Value.dropped[1]
}

// An updater brings records up to date with a lane's titles. Several may share
// the titles once no more transfers come.
type updater struct {
	titles *spans.Map[title]
	editor rules.Editor
	// near is the titles over the addresses of the record in hand.
	near []*spans.Span[title]
	// warmed only keeps the compiler from dropping the reads that warm the cache.
	warmed uint64
}

func (u *updater) move(e *effect) {
	u.near = u.titles.Carve(e.numbers, u.near[:0])
	alike := true
	for _, s := range u.near {
		s.Value.holder, s.Value.dropped[entry.KindHolding] = e.contact.holder, e.index
		if e.flag {
			s.Value.dropped[entry.KindAssignment] = e.index
		}
		alike = alike && s.Value == u.near[0].Value
	}
	if alike && len(u.near) > 1 {
		u.titles.Set(e.numbers, u.near[0].Value)
	}
}

// locate leaves the titles of addresses in u.near, and reports whether r has to catch up with them.
func (u *updater) locate(kind entry.Kind, r *record, addresses *number.Range) (behind bool) {
	u.near = u.near[:0]
	if t := r.title; t != nil && t.Range.Family == addresses.Family && !addresses.First.Less(t.Range.First) && !t.Range.Last.Less(addresses.Last) {
		u.near = append(u.near, t)
	} else {
		for s := range u.titles.Overlapping(*addresses) {
			u.near, r.title = append(u.near, s), s
		}
	}
	for _, s := range u.near {
		behind = behind || s.Value.dropped[kind] > r.settled
	}
	return behind
}

// catchUp drops r from those of the addresses just located where a transfer dropped it.
func (u *updater) catchUp(name *entry.Name, r *record, addresses *number.Range) {
	latest := r.settled
	for _, s := range u.near {
		if dropped := s.Value.dropped[name.Kind]; dropped > r.settled {
			r.set(u.editor.Drop(*name, r.value, []number.Range{s.Range}, dropped))
			latest = max(latest, dropped)
		}
	}
	if *addresses == name.Range {
		r.settled = latest
	}
}

// update brings records up to date as of the change at index.
func (u *updater) update(records []cell[recordKey, record], index uint64) {
	var name entry.Name
	for group := range slices.Chunk(records, groupSize) {
		for i := range group {
			u.warmed += group[i].value.warm()
		}
		for i := range group {
			r := &group[i].value
			name.Kind = group[i].key.restore(&name.Range)
			if u.locate(name.Kind, r, &name.Range) {
				u.catchUp(&name, r, &name.Range)
			}
			if period, ok := r.value.Expiry(name); ok && period <= rules.Period(index) {
				r.set(u.editor.Prune(name, r.value, index))
			}
		}
	}
}
