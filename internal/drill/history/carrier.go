package history

import (
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A large import leaves no room for a whole state in each sliceWriter. So the prepass carries one
// state through the history, without the signatures and seals that are most of the work. A writer
// begins from that state, takes one segment, and holds only what the segment changes.

// sharingWriters is about as many as one carrier keeps busy. More would only hold more changes.
const sharingWriters = 5

// cutSegments makes a slice of each segment.
func cutSegments(first, end uint64) (slices []*slice) {
	for ; first < end; first += segment.Size {
		slices = append(slices, &slice{first: first, end: min(first+segment.Size, end)})
	}
	return slices
}

// A carrier applies a planner's moves as the corrupted registry did.
type carrier struct {
	applier
	// truth parts from the registry's state at the first step that has a verdict, and is nil until then.
	truth *state.Txn
	err   error
	// queued are changes to records that are not applied yet, and ranges has their places.
	queued []move
	ranges []number.Range
}

func newCarrier(p *planner) *carrier {
	c := new(carrier)
	c.planner, c.txn = p, p.founded.Begin()
	return c
}

// carry takes the planner's latest move. A change to a record needs nothing that the planner alters
// later, so it waits for others: one by one, most of their time would go to cache misses.
func (c *carrier) carry(m *move) {
	const together = 32
	if m.kind > moveSpoiled {
		c.flush()
		c.carryNow(m)
		return
	}
	c.queued, c.ranges = append(c.queued, *m), append(c.ranges, c.layout.name(c.layout.places[m.subject]).Range)
	if len(c.queued) == together {
		c.flush()
	}
}

func (c *carrier) flush() {
	c.txn.Warm(c.ranges)
	for i := range c.queued {
		c.carryNow(&c.queued[i])
	}
	c.queued, c.ranges = c.queued[:0], c.ranges[:0]
}

// carryNow applies a move. After a failure, which stays in c.err, it does nothing.
func (c *carrier) carryNow(m *move) {
	if c.err != nil {
		return
	}
	if m.kind == movePlot {
		c.err = c.play(c.plot.steps[m.subject])
		return
	}
	c.compose(m)
	if c.err = c.apply(c.txn, m); c.err == nil && c.truth != nil {
		c.err = c.apply(c.truth, m)
	}
}

func (c *carrier) play(st *step) error {
	if c.truth == nil && st.verdict != nil {
		c.truth = c.txn.Commit().Begin()
	}
	if c.truth != nil {
		if err := st.stand(c.truth); err != nil {
			return err
		}
	}
	return st.corrupt(c.txn)
}

// trueState needs a carrier that has passed the start of the intrusion.
func (c *carrier) trueState() (*state.Txn, error) {
	if c.err != nil {
		return nil, c.err
	}
	prune(c.truth, c.last)
	return c.truth, nil
}
