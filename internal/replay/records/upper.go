package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// upper is all that records need of the holders and holdings. Each shard keeps its own
// by following the effects, and so sees them as of each change without a lock.
type upper struct {
	plan   *stage.Plan
	meta   rules.Meta
	opened int
	// holders are by their numbers.
	holders []holder
	numbers map[entry.HolderID]uint32
	editors editors
	keyring keyring
	// limits has the keys with a range. They are no editors, so their changes never take the short way.
	limits map[word]number.Range
	titles spans.Map[holding]
	orders map[rules.Subject]entry.Stamp
	// pairs is nil unless the plan checks seals.
	pairs *state.Writer
	// near is the titles over the addresses of the change in hand. signer, if not nil, is its only one.
	signer *editor
	near   []*title
	// warmed only keeps the compiler from dropping the reads that warm the cache.
	warmed uint64
}

type holder struct {
	id         entry.HolderID
	lastResort bool
}

// A holding is who holds some addresses, and the latest transfers that dropped each
// kind of record from them.
//
// A transfer does not visit the records that it drops. It leaves its index on the
// addresses, and a record catches up when it is next read.
type holding struct {
	holder uint32
	// bounded says that no record of the shard's table reaches into it from below. Only a sealer sets it.
	bounded bool
	dropped [2]uint64
}

// A title is a holding and its addresses. It is stale once its Range is zero.
type title = spans.Span[holding]

// idOf also takes nil.
func idOf(t *title) spans.ID {
	if t == nil {
		return 0
	}
	return t.ID
}

// follow applies an effect on holders or holdings.
func (u *upper) follow(e *effect) {
	switch e.Kind {
	case stage.Opened:
		epoch := &u.plan.Epochs()[u.opened]
		u.meta = rules.Meta{Version: epoch.Version, Context: epoch.Context, Trustees: epoch.Trustees}
		u.opened++
	case stage.Adopted:
		r := codec.NewReader(e.Bytes)
		u.orders[rules.Adoption] = entry.Stamp{Seen: r.Uint(), Seq: r.Uint()}
	case stage.Enrolled:
		id := entry.HolderID(e.Bytes)
		for len(u.holders) <= int(e.Holder) {
			u.holders = append(u.holders, holder{})
		}
		u.numbers[id], u.holders[e.Holder] = e.Holder, holder{id, e.Flag}
	case stage.Edits:
		if e.Flag {
			key := sig.PublicKey(e.Bytes)
			u.editors.grant(e.hash, &e.word, editor{holder: e.Holder, signer: rules.SignerOf(key), ordinary: u.plan.IsOrdinary(key)})
		} else {
			u.editors.revoke(e.hash, &e.word)
		}
	case stage.Demands, stage.Serves:
		u.followKeys(&e.Effect)
	case stage.Limits:
		u.followLimit(&e.Effect)
	case stage.Added:
		u.titles.Insert(e.Numbers, holding{holder: e.Holder})
	case stage.Moved:
		u.move(&e.Effect)
	}
}

func (u *upper) move(e *stage.Effect) {
	u.near = u.titles.Carve(e.Numbers, u.near[:0])
	alike := true
	for _, t := range u.near {
		t.Value.holder, t.Value.dropped[entry.KindHolding] = e.Holder, e.Index
		if e.Flag {
			t.Value.dropped[entry.KindAssignment] = e.Index
		}
		alike = alike && t.Value == u.near[0].Value
	}
	if alike && len(u.near) > 1 {
		u.titles.Set(e.Numbers, u.near[0].Value)
	}
}

// recycleTitles frees the places of stale titles, if those are worth a pass over all the records.
func (u *upper) recycleTitles(records []record) {
	if u.titles.Retired() < len(records)/16 {
		return
	}
	for i := range records {
		if t := u.titles.At(records[i].title); t != nil && t.Range.Family == 0 {
			records[i].title = 0
		}
	}
	u.titles.Recycle()
}

// locate appends the titles over some of a record's addresses. If one covers its whole name, r keeps that.
func (u *upper) locate(near []*title, r *record, name, addresses *number.Range) []*title {
	if t := u.titles.At(r.title); t != nil && t.Range.Family != 0 {
		return append(near, t)
	}
	r.title = 0
	for t := range u.titles.Overlapping(*addresses) {
		near = append(near, t)
		if t.Range.Contains(*name) {
			r.title = t.ID
		}
	}
	return near
}

// covering returns the title that covers all of some numbers, or nil. It tries likely first, unless that is nil.
func (u *upper) covering(numbers *number.Range, likely *title) *title {
	if likely != nil && likely.Range.Contains(*numbers) {
		return likely
	}
	for t := range u.titles.Overlapping(number.Single(numbers.Family, numbers.First)) {
		if t.Range.Contains(*numbers) {
			return t
		}
	}
	return nil
}

// isQuick reports whether r is live at its whole name, which one holder holds: r.title's.
func (u *upper) isQuick(r *record) bool {
	t := u.titles.At(r.title)
	return r.is(whole) && t != nil && t.Range.Family != 0 && t.Value.dropped[r.tag&1] < r.last()
}

// Meta implements rules.Upper.
func (u *upper) Meta() *rules.Meta { return &u.meta }

// Holder implements rules.Upper, as far as the edit role reads a holder.
func (u *upper) Holder(id entry.HolderID) (rules.Holder, bool) {
	n, exists := u.numbers[id]
	return rules.Holder{LastResort: exists && u.holders[n].lastResort}, exists
}

// Roles implements rules.Upper for the edit role.
func (u *upper) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	e := u.signer
	if e == nil {
		var w word
		w.set(&id, key[:])
		e = u.editors.find(&w)
	}
	if e != nil {
		return entry.RoleEdit
	}
	return 0
}

// Held implements rules.Upper for the addresses of the change in hand.
func (u *upper) Held(id entry.HolderID, _ number.Range, dst []number.Range) []number.Range {
	for _, t := range u.near {
		if u.holders[t.Value.holder].id == id {
			dst = number.Extend(dst, t.Range)
		}
	}
	return dst
}

// Ordered implements rules.Upper.
func (u *upper) Ordered(s rules.Subject) entry.Stamp { return u.orders[s] }

// PutOrdered implements rules.Upper.
func (u *upper) PutOrdered(s rules.Subject, stamp entry.Stamp) {
	if u.orders[s] = stamp; u.pairs != nil {
		u.pairs.PutOrdered(s, stamp)
	}
}
