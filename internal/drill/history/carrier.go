package history

import (
	"meridian.example/cadastre/internal/store/archive/segment"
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
}

func newCarrier(p *planner) *carrier {
	c := new(carrier)
	c.planner, c.txn = p, p.founded.Begin()
	return c
}

// carry applies the planner's latest move. After a failure, which stays in c.err, it does nothing.
func (c *carrier) carry(m *move) {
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
