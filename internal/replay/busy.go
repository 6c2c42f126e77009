package replay

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// One record can get all of the traffic, and then one lane does. So a lane holds
// its busiest records open, unpacked, at most until the end of the chunk.

const (
	// deskCount is how many records a lane can hold open.
	deskCount = 16
	// busyAfter is how many changes in a row at one desk open their record. It
	// spreads the cost of one that is closed again at once.
	busyAfter = 8
	// maxPermits is how many signers a desk remembers.
	maxPermits = 8
)

// A desk watches the names that hash to it, and holds one record open.
type desk struct {
	hash, run uint32
	// open is the record whose true value is here, or nil.
	open  *cell[recordKey, record]
	value rules.Unpacked
	// permits are those of plain edits of open, and hold during one era of the lane.
	permits []permit
	era     uint64
}

type permit struct {
	signer contactKey
	rules.Permit
}

// watch counts a change that was written to r, and opens r if it is busy.
func (d *desk) watch(hash uint32, r *cell[recordKey, record]) {
	if d.hash != hash {
		d.hash, d.run = hash, 0
	}
	if d.run++; d.run >= busyAfter && d.open == nil {
		if d.run = 0; d.value.Unpack(r.value.value) {
			d.open = r
		}
	}
}

func (d *desk) close(editor *rules.Editor) {
	if d.open != nil {
		d.open.value.set(editor.Pack(&d.value))
		d.open, d.permits = nil, d.permits[:0]
	}
}

// plain reports whether change is an edit of a whole record, with one good
// signature and the context of the change before, that nothing overrules.
func (l *lane) plain(c *chunk, change *recordChange) bool {
	return change.action == entry.CodeEditRecord && !change.part && !change.newContext && change.keys == 1 &&
		c.valid(change.index, 0) && !l.rulings.Reaches(change.index) && l.earlier.Find(change.index) == nil
}

// amend applies the change in hand to the record open at d, if it succeeds on all of it.
func (l *lane) amend(d *desk, c *chunk, change *recordChange) bool {
	p, ok := l.editor.Amend(l, &l.act, &l.op, &d.value)
	if d.era != l.era {
		d.era, d.permits = l.era, d.permits[:0]
	}
	if ok && len(d.permits) < maxPermits && l.plain(c, change) {
		d.permits = append(d.permits, permit{change.signer, p})
	}
	return ok
}

// repeat is amend, without decoding the change, if its signer has a permit.
func (l *lane) repeat(d *desk, c *chunk, change *recordChange, batch *recordBatch) bool {
	if d.era != l.era || !l.plain(c, change) {
		return false
	}
	for i := range d.permits {
		if p := &d.permits[i]; p.signer == change.signer {
			// A plain change has no extras but its fields.
			ok := d.value.Repeat(p.Permit, change.index, change.stamp, batch.extras[:change.fields])
			if ok {
				batch.extras = batch.extras[change.fields:]
			}
			return ok
		}
	}
	return false
}

func (l *lane) clearDesks() {
	for i := range l.desks {
		l.desks[i].close(&l.editor)
	}
}
