package modeltest

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
)

// Under version 3, an order that was overtaken has only its own stamp, so this holds from version 4.
func TestNoContactBlocksOrdersThatArriveInAnyOrder(t *testing.T) {
	for _, c := range []course{underFour, underFive} {
		t.Run(c.name, func(t *testing.T) { noContactBlocksShuffledOrders(t, c) })
	}
}

func noContactBlocksShuffledOrders(t *testing.T, course course) {
	var seen tally
	Seeds(t, 32, func(t *testing.T, seed uint64) {
		var effective []*model.Change // the orders that were applied, if only in part
		course.fight(t, &seen, seed, true, func(d *duel, b []byte) {
			c := model.ParseChange(b)
			op := entry.Code(c.Op)
			if !slices.Contains(rankedOps, op) {
				d.order(b)
				return
			}
			later := slices.DeleteFunc(slices.Clone(effective), func(o *model.Change) bool { return o.Stamp.Seq < c.Stamp.Seq })
			excused := slices.ContainsFunc(later, func(o *model.Change) bool { return contradicts(o, c, d.believed.Version) }) || d.overtakenByNumber(c)
			faults := d.order(b)
			if len(faults) == 0 || !slices.Contains(faults, rules.Withdrawn) && len(faults) < len(d.believed.Atoms.In(c.Numbers)) {
				effective = append(effective, c)
			}
			if len(faults) == 0 && slices.ContainsFunc(later, func(o *model.Change) bool { return o.Holder == c.Holder }) {
				seen.add(1, "applied after a later order, %v", op)
			}
			if len(faults) == 0 && c.Op != model.BindKeys && !d.stands(c) {
				t.Errorf("the %v at %d was applied, and does not show", op, d.Size-1)
			}
			takenBack := slices.ContainsFunc(d.applied, func(o *model.Change) bool { return o.Op == model.Withdraw && o.Hash == c.ID })
			if slices.Contains(faults, rules.Superseded) && !excused || slices.Contains(faults, rules.Withdrawn) && !takenBack {
				t.Errorf("contacts blocked the %v at %d: %v", op, d.Size-1, faults)
			}
		})
	})
	seen.require(t, forEachRankedOp("applied after a later order, %v")...)
}

// overtakenByNumber reports whether c is a transfer or an add-evidence at numbers that
// changed hands after it was drafted, or that have its document already.
func (d *duel) overtakenByNumber(c *model.Change) bool {
	if c.Op != model.Move && c.Op != model.AddEvidence {
		return false
	}
	atoms := d.believed.Atoms.In(c.Numbers)
	for index := c.Stamp.Seen; index < d.Size; index++ {
		o := model.ParseChange(d.Entries[index])
		if o != nil && (o.Op == model.Move || o.Op == model.AddNumbers) && len(atoms.In(o.Numbers)) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(atoms, func(atom model.Range) bool { return d.believed.Holdings[atom].HasEvidence(c.Hash) })
}

// contradicts reports whether a later order decides something that an earlier one
// is about. It does not use the model's subjects, which it is there to judge.
func contradicts(later, earlier *model.Change, version int) bool {
	sameField := false
	for name := range earlier.Fields {
		_, named := later.Fields[name]
		sameField = sameField || named
	}
	alike := later.Op == earlier.Op && later.Holder == earlier.Holder
	switch {
	case earlier.Op == model.SetFields:
		return alike && sameField
	case earlier.Op == model.SetThreshold:
		return alike && later.Role == earlier.Role
	case earlier.Op >= model.CreateRecord:
		sameRecord := later.Name == earlier.Name && (version >= 5 || later.Holder == earlier.Holder)
		return sameRecord && (sameField || later.Op != earlier.Op || earlier.Op != model.EditRecord)
	case earlier.Op == model.SetRole && later.Op == model.SetRole:
		return later.Seat() == earlier.Seat() && later.Role == earlier.Role
	case later.Op == model.SetDetails && (earlier.Op == model.SetRole || earlier.Op == model.RemoveContact),
		later.Op == model.SetRole && earlier.Op == model.SetDetails:
		return false
	}
	return slices.ContainsFunc(seatsOf(earlier), func(seat model.Seat) bool {
		return slices.Contains(seatsOf(later), seat) || slices.Contains(later.Seats, model.Seat{Holder: seat.Holder})
	})
}

func seatsOf(c *model.Change) []model.Seat {
	if model.AddContact <= c.Op && c.Op <= model.SetDetails {
		return []model.Seat{c.Seat()}
	}
	return c.Seats
}
