package replay

import "meridian.example/cadastre/rules"

// One record can get all of the traffic, and then one lane does. So a lane holds
// its busiest records open, unpacked, at most until the end of the chunk.

const (
	// deskCount is how many records a lane can hold open.
	deskCount = 16
	// busyAfter is how many changes in a row at one desk open their record. It
	// spreads the cost of one that is closed again at once.
	busyAfter = 8
)

// A desk watches the names that hash to it, and holds one record open.
type desk struct {
	hash, run uint32
	// open is the record whose true value is here, or nil.
	open  *record
	value rules.Unpacked
}

// watch counts a change that was written to r, and opens r if it is busy.
func (d *desk) watch(hash uint32, r *record) {
	if d.hash != hash {
		d.hash, d.run = hash, 0
	}
	if d.run++; d.run >= busyAfter && d.open == nil {
		if d.run = 0; d.value.Unpack(r.value) {
			d.open = r
		}
	}
}

func (d *desk) close(editor *rules.Editor) {
	if d.open != nil {
		d.open.set(editor.Pack(&d.value))
		d.open = nil
	}
}

func (l *lane) clearDesks() {
	for i := range l.desks {
		l.desks[i].close(&l.editor)
	}
}
