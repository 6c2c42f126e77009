package modeltest

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A duel sets the trustees' orders against contacts who always write with the
// highest stamp that is valid. It judges the rules themselves: the believed state
// is the true one, and the product must agree with it at the end.
type duel struct {
	*tangle
	t       *testing.T
	seen    *tally
	applied []*model.Change // the orders that were applied wholly
}

// A course is the versions of a duel's epochs, which are evenly spaced. After
// the founding, they are all recoveries or all upkeep.
type course struct {
	name       string
	versions   []uint64
	recoveries bool
}

var (
	underThree = course{"version 3", []uint64{3}, false}
	underFour  = course{"version 4", []uint64{4}, false}
	underFive  = course{"version 5", []uint64{5}, false}
	courses    = []course{
		underThree, underFour, underFive,
		{"upkeep", []uint64{3, 4}, false},
		{"upkeep to version 5", []uint64{4, 5}, false},
		{"recoveries", []uint64{3, 3, 4}, true},
	}
)

// onEachCourse runs a test on every course, and each must meet its cases by itself.
func onEachCourse(t *testing.T, test func(t *testing.T, c course)) {
	for _, c := range courses {
		t.Run(c.name, func(t *testing.T) { test(t, c) })
	}
}

// advance opens an epoch with the same trustees and no ruling, so that the believed state stays true.
func (d *duel) advance(version uint64, recovery bool) {
	e := d.Epochs[len(d.Epochs)-1]
	e.Index, e.Version, e.Pool = d.Size, version, nil
	if recovery {
		e.Context, e.Pool = entry.Hash{1, byte(len(d.Epochs))}, new(d.setup())
		d.hidden = nil // signed for the old context
	}
	d.open(e)
	d.Size++
}

// fight lets the contacts write while orders wait. It hands each order to
// deliver, in the order of drafting or, if shuffled, in any.
func (c course) fight(t *testing.T, seen *tally, seed uint64, shuffled bool, deliver func(d *duel, order []byte)) {
	d := &duel{tangle: newTangle(seed), t: t, seen: seen}
	d.contested, d.chunks, d.holders = true, nil, []model.Hash{model.Pool}
	founding := d.epoch(true)
	founding.Version = c.versions[0]
	d.open(founding)
	d.Size++
	const rounds = 500
	for round := range rounds {
		if epoch := round * len(c.versions) / rounds; epoch == len(d.Epochs) {
			d.advance(c.versions[epoch], c.recoveries)
		}
		switch roll := d.IntN(100); {
		case roll < 30:
			d.draftOrder()
		case roll < 65 && len(d.hidden) > 5:
			i := 0
			if shuffled {
				i = d.IntN(len(d.hidden))
			}
			order := d.hidden[i]
			d.hidden = slices.Delete(d.hidden, i, i+1)
			deliver(d, order)
		default:
			d.resist()
		}
	}
	agreed(t, "a duel", model.Read(d.Entries), d.Job(d.Size, len(d.Epochs)))
	seen.add(1, "histories")
	seen.met(d.believed)
}

func (d *duel) change(seq uint64) *entry.Change {
	return &entry.Change{Context: entry.Hash(d.believed.Context), Stamp: entry.Stamp{Seen: d.Size, Seq: seq}, Op: d.op()}
}

func (d *duel) draftOrder() {
	d.seq++
	c := d.change(d.seq)
	b := signed(c, d.believed.Trustees)
	unbound := func(party entry.HolderID) bool { return !d.believed.Holders[model.Hash(party)].LastResort }
	if c.Op.Code() != model.Enrol && model.ParseChange(b) != nil && !slices.ContainsFunc(c.Op.Parties(), unbound) {
		d.hidden = append(d.hidden, b)
	}
}

func (d *duel) resist() {
	b := signed(d.change(math.MaxUint64), memberKeys)
	c := model.ParseChange(b)
	if c == nil {
		return
	}
	if faults := d.apply(b, memberKeys); len(faults) == 0 && c.Op == model.Enrol {
		d.holders = append(d.holders, c.ID)
	}
}

// apply logs a change, and returns its faults.
func (d *duel) apply(b []byte, keys []model.Key) (faults []rules.Fault) {
	o := d.believed.Apply(model.Act{Change: model.ParseChange(b), At: d.Size, Keys: keys})
	d.log(b)
	for _, f := range append(slices.Collect(maps.Values(o.Misses)), o.Fault) {
		if f != 0 {
			faults = append(faults, rules.Fault(f))
		}
	}
	return faults
}

func (d *duel) order(b []byte) []rules.Fault {
	faults := d.apply(b, d.believed.Trustees)
	if len(faults) == 0 {
		d.applied = append(d.applied, model.ParseChange(b))
	}
	return faults
}

// stands reports whether the state shows what an order asked for.
func (d *duel) stands(c *model.Change) bool {
	s, asked := d.believed, entry.Code(c.Op)
	contact := s.Contacts[c.Seat()]
	shows := func(o model.Object) bool {
		for name, value := range c.Fields {
			if o.Fields[name].Value != value {
				return false
			}
		}
		return true
	}
	switch asked {
	case model.SetFields:
		return shows(s.Holders[c.Holder].Object)
	case model.SetThreshold:
		return s.Holders[c.Holder].Thresholds[c.Role].Need == c.Need
	case model.AddContact:
		return contact.Live && contact.Roles == c.Member.Roles && contact.Details.Hash == c.Member.Details
	case model.RemoveContact:
		return !contact.Live
	case model.SetRole:
		return s.Has(c.Holder, c.Member.Key, c.Role) == c.Flag
	case model.SetDetails:
		return contact.Details.Hash == c.Member.Details
	case model.BindKeys:
		for seat, contact := range s.Contacts {
			bound, replaced := slices.Contains(c.Seats, seat), slices.Contains(c.Seats, model.Seat{Holder: seat.Holder})
			if bound && contact.Roles != byte(entry.AllRoles) || !bound && replaced && contact.Live {
				return false
			}
		}
		return true
	}
	return !slices.ContainsFunc(s.Atoms.In(c.Numbers), func(atom model.Range) bool {
		cell := s.Cells[model.Place{Name: c.Name, Atom: atom}]
		switch asked {
		case model.Move:
			return s.Holdings[atom].Holder != c.Buyer
		case model.AddEvidence:
			return !s.Holdings[atom].HasEvidence(c.Hash)
		case model.CreateRecord, model.EditRecord:
			mayEmpty := s.Version >= 5 && asked == model.EditRecord && !c.Name.Assignment
			return !cell.Live && !mayEmpty || !shows(cell.Object)
		case model.DeleteRecord:
			return cell.Live
		}
		return false
	})
}

// rankedOps are the operations whose orders beat stamps.
var rankedOps = []entry.Code{
	model.SetFields, model.SetThreshold, model.AddContact, model.RemoveContact, model.SetRole, model.SetDetails, model.BindKeys,
	model.Move, model.AddEvidence, model.CreateRecord, model.EditRecord, model.DeleteRecord,
}

func forEachRankedOp(format string) (cases []string) {
	for _, op := range rankedOps {
		cases = append(cases, fmt.Sprintf(format, op))
	}
	return cases
}

func TestNoContactBlocksOrdersThatArriveInTheOrderOfDrafting(t *testing.T) {
	onEachCourse(t, noContactBlocksOrders)
}

func noContactBlocksOrders(t *testing.T, course course) {
	var seen tally
	Seeds(t, 12, func(t *testing.T, seed uint64) {
		course.fight(t, &seen, seed, false, func(d *duel, b []byte) {
			c := model.ParseChange(b)
			op, faults := entry.Code(c.Op), d.order(b)
			if !slices.Contains(rankedOps, op) {
				return
			}
			if len(faults) == 0 && !d.stands(c) {
				t.Errorf("the %v at %d was applied, and does not show", op, d.Size-1)
			}
			seen.add(1-min(1, len(faults)), "applied %v", op)
			takenBack := slices.ContainsFunc(d.applied, func(o *model.Change) bool { return o.Op == model.Withdraw && o.Hash == c.ID })
			// A document that is there already counts as superseded.
			if slices.Contains(faults, rules.Superseded) && op != model.AddEvidence || slices.Contains(faults, rules.Withdrawn) && !takenBack {
				t.Errorf("contacts blocked the %v at %d: %v", op, d.Size-1, faults)
			}
		})
	})
	seen.require(t, forEachRankedOp("applied %v")...)
}

func TestAnOrderThatIsLoggedAgainChangesNothing(t *testing.T) {
	onEachCourse(t, ordersApplyOnce)
}

func ordersApplyOnce(t *testing.T, course course) {
	var seen tally
	Seeds(t, 8, func(t *testing.T, seed uint64) {
		var done [][]byte
		course.fight(t, &seen, seed, seed%2 == 0, func(d *duel, b []byte) {
			if len(d.order(b)) == 0 {
				done = append(done, b)
			}
			if len(done) == 0 {
				return
			}
			again := pick(d.dice, done)
			op, before := entry.Code(model.ParseChange(again).Op), modelFacts(d.believed)
			d.order(again)
			if lines := before.differences(modelFacts(d.believed)); len(lines) > 0 {
				t.Errorf("a %v applied again at %d:\n%s", op, d.Size-1, lines)
			}
			seen.add(1, "repeated %v", op)
		})
	})
	seen.require(t, forEachRankedOp("repeated %v")...)
}

func TestAnOrderThatWasHeldBackUndoesNoLaterOne(t *testing.T) {
	onEachCourse(t, heldBackOrdersUndoNothing)
}

func heldBackOrdersUndoNothing(t *testing.T, course course) {
	var seen tally
	Seeds(t, 32, func(t *testing.T, seed uint64) {
		course.fight(t, &seen, seed, true, func(d *duel, b []byte) {
			c := model.ParseChange(b)
			standing := slices.DeleteFunc(slices.Clone(d.applied), func(o *model.Change) bool { return o.Stamp.Seq < c.Stamp.Seq || !d.stands(o) })
			d.order(b)
			for _, later := range standing {
				seen.add(1, "overtaken %v", entry.Code(c.Op))
				if !d.stands(later) && !wouldHaveFailed(later, c) {
					t.Errorf("the %v at %d undid a later %v", entry.Code(c.Op), d.Size-1, entry.Code(later.Op))
				}
			}
		})
	})
	seen.require(t, forEachRankedOp("overtaken %v")...)
}

// wouldHaveFailed reports whether earlier takes away what later is about: the
// contact, or the numbers. In the order of drafting, later would have done nothing.
func wouldHaveFailed(later, earlier *model.Change) bool {
	if earlier.Op == model.RemoveContact || slices.Contains(earlier.Seats, model.Seat{Holder: later.Holder}) {
		return later.Op == model.SetDetails || later.Op == model.SetRole && later.Flag
	}
	return earlier.Op == model.Move && later.Op != model.Move
}

func TestAHeldBackAdditionUndoesNoLaterOrderOnAPartOfTheContact(t *testing.T) {
	trustee := trusteeKeys[:1]
	for name, later := range map[string]entry.Op{
		"details":    &entry.SetDetails{Key: sig.PublicKey(current), Details: entry.Hash{1}},
		"revocation": roleChange(current, entry.RoleTransfer, false),
	} {
		s := newScene(registrar)
		if name == "details" {
			s.do(addition(current, entry.RoleEdit), registrar)
		}
		held := signed(s.draft(addition(current, entry.AllRoles)), trustee)
		s.Size++
		s.do(later, trustee...)
		s.log(held)
		q := agreed(t, name, model.Read(s.Entries), s.Job(s.Size, 1)).Quarantine
		if len(q) != 1 || q[0].Index != s.Size-1 || q[0].Fault != rules.Superseded {
			t.Errorf("after an order on the %s, the held-back addition gave %+v", name, q)
		}
	}
}

func TestAHeldBackReplacementSparesNoKeyThatALaterOrderOnlyRestrained(t *testing.T) {
	for _, later := range []entry.Op{removal(outsider), roleChange(outsider, entry.RoleManage, false), &entry.SetDetails{Key: sig.PublicKey(outsider)}} {
		s := newScene(registrar)
		s.do(addition(outsider, entry.AllRoles), registrar)
		held := signed(s.draft(&entry.BindKeys{Bindings: []entry.Binding{{}, {Key: sig.PublicKey(current)}}}), trusteeKeys[:1])
		s.Size++
		s.do(later, trusteeKeys[0])
		s.do(addition(outsider, entry.AllRoles), registrar)
		s.log(held)
		got := agreed(t, "a held-back replacement", model.Read(s.Entries), s.Job(s.Size, 1))
		if len(got.Quarantine) != 0 || got.State.Contact(entry.Pool, sig.PublicKey(outsider)).Live {
			t.Errorf("after an order to %v, the key is still a contact, or something failed: %+v", later.Code(), got.Quarantine)
		}
	}
}

func TestAHeldBackTransferTakesNothingThatALaterOrderBought(t *testing.T) {
	s, own, trustee := newScene(registrar), memberKeys[4], trusteeKeys[0]
	one := theirRange(model.Range{Family: 1})
	other := s.do(&entry.Enrol{Setup: everyRole(own)}, own).ID
	s.do(&entry.AddNumbers{Range: one}, registrar)
	held := signed(s.draft(&entry.Transfer{To: other, Range: one, KeepAssignments: true}), []model.Key{trustee, own})
	s.do(&entry.Transfer{To: other, Range: one}, registrar, own)
	s.do(&entry.Transfer{From: other, Range: one}, own, trustee)
	s.log(held)
	q := agreed(t, "a held-back transfer", model.Read(s.Entries), s.Job(s.Size, 1)).Quarantine
	if len(q) != 1 || q[0].Index != s.Size-1 || q[0].Fault != rules.Superseded {
		t.Errorf("the scene gave %+v", q)
	}
}

// An order for the first holder is held back while an assignment goes to the second, who gets a later order, and comes back.
func TestAHeldBackOrderUndoesNoLaterOneForAnotherHolder(t *testing.T) {
	const pool, one, other = 0, 1, 2
	actions := []entry.Code{model.CreateRecord, model.EditRecord, model.DeleteRecord}
	numbers := theirRange(asNumbers(0, 0))
	write := func(action entry.Code, holder entry.Hash, value string) entry.Op {
		op := &entry.RecordOp{Action: action, Holder: holder, Name: entry.Name{Kind: entry.KindAssignment, Range: numbers}, Addresses: numbers}
		if action != model.DeleteRecord {
			op.Fields = entry.Fields{}.With("a", value)
		}
		return op
	}
	for name, c := range map[string]struct {
		first, second        int
		drafted, later, sent uint64 // the version at each step
		prevails             bool
	}{
		"version 5":                        {one, other, 5, 5, 5, false},
		"version 5, from the pool":         {pool, one, 5, 5, 5, false},
		"version 5, through the pool":      {one, pool, 5, 5, 5, false},
		"an upkeep before the later order": {one, other, 4, 5, 5, false},
		"an upkeep after it, and no sale":  {one, one, 4, 4, 5, false},
		"an upkeep after one for the pool": {one, pool, 4, 4, 5, false},
		"an upkeep to version 6":           {one, other, 5, 5, 6, false},
		// Earlier versions, in docs/spec/rules.md, leaves these three.
		"an upkeep from 4 to 6":           {one, other, 4, 4, 6, true},
		"an upkeep after the later order": {one, other, 4, 4, 5, true},
		"version 4":                       {one, other, 4, 4, 4, true},
	} {
		play := func(t *testing.T, heldAction, laterAction entry.Code) {
			s, holders := newScene(registrar), []entry.Hash{entry.Pool}
			s.Epochs[0].Version = c.drafted
			for _, handle := range []string{"one", "other"} {
				holders = append(holders, s.do(&entry.Enrol{Fields: entry.Fields{}.With("handle", handle), Setup: everyRole(registrar), LastResort: true}, registrar).ID)
			}
			sell := func(from, to int) {
				if from != to {
					s.do(&entry.Transfer{From: holders[from], To: holders[to], Range: numbers, KeepAssignments: true}, registrar)
				}
			}
			s.do(&entry.AddNumbers{Range: numbers}, registrar)
			sell(pool, c.first)
			s.do(write(model.CreateRecord, holders[c.first], "first"), registrar)
			order := signed(s.draft(write(heldAction, holders[c.first], "earlier")), trusteeKeys[:1])
			sell(c.first, c.second)
			s.upgrade(c.later)
			s.do(write(laterAction, holders[c.second], "later"), trusteeKeys[0])
			sell(c.second, c.first)
			s.upgrade(c.sent)
			// A contact writes last, so the held-back order applies only if it prevails.
			s.do(write(model.CreateRecord, holders[c.first], "last"), registrar)

			held := must(entry.ParseChange(order))
			txn := agreed(t, name, model.Read(s.Entries), s.Job(s.Size, len(s.Epochs))).State.Begin()
			act := rules.NewAct(s.Size, held.ID(), held, func(int) bool { return true })
			act.RanksSharedFrom = rules.RanksSharedFrom(s.Epochs)
			if rules.Admit(txn, act, time.Time{}) == nil {
				t.Error("the leader admits the held-back order")
			}
			if s.log(order); c.prevails {
				s.superseded(t)
			} else {
				s.superseded(t, s.Size-1)
			}
			if end, _ := expect(model.Read(s.Entries), s.Job(s.Size, len(s.Epochs))); slices.Contains(end.LateOrders, s.Size-1) != c.prevails {
				t.Errorf("the late orders are %v", end.LateOrders)
			}
		}
		for _, held := range actions {
			for _, later := range actions {
				t.Run(fmt.Sprintf("%s/%v after %v", name, held, later), func(t *testing.T) { play(t, held, later) })
			}
		}
	}
}
