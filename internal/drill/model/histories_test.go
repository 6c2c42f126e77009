package model

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
)

// powers has a bit for each address that a contact may edit, and then one for each of transfer and manage.
func powers(c Contact, roles byte) (bits uint64) {
	for i := range addresses {
		if c.Roles&roles&RoleEdit != 0 && (c.Limit == Range{} || c.Limit.Contains(span(i, i))) {
			bits |= 1 << i
		}
	}
	return bits | uint64(c.Roles&roles>>1)<<addresses
}

// changeToCustomer returns a change to that contact, and the roles that it grants.
func changeToCustomer(r *rand.Rand, holder Hash) (Change, byte) {
	roles, role := byte(1+r.IntN(7)), pick(r, RoleEdit, RoleEdit, RoleTransfer, RoleManage)
	switch r.IntN(8) {
	case 0:
		return remove(holder), 0
	case 1:
		return Change{Op: AddContact, Holder: holder, Member: Member{Key: customer, Roles: roles}}, roles
	case 2:
		return put(holder, roles, Range{}), roles
	case 3, 4:
		return put(holder, RoleEdit, pick(r, span(0, 7), span(0, 15), span(8, 15))), RoleEdit
	case 5:
		return setRole(holder, role, false), 0
	}
	return setRole(holder, role, true), role
}

func anyChange(r *rand.Rand, holder, other Hash) Change {
	name := pick(r, randomSpan(r), span(8, 15), span(8, 11), span(0, 15), span(7, 15))
	c, _ := changeToCustomer(r, holder)
	c.Member.Key = pick(r, customer, manager, thief)
	record := route(holder, name)
	record.Op, record.Name.Assignment = pick[byte](r, CreateRecord, EditRecord, DeleteRecord), r.IntN(2) == 0
	if part := randomSpan(r); name.Contains(part) {
		record.Numbers = part
	}
	if record.Op == CreateRecord && r.IntN(2) == 0 {
		record.Fields[MergeFlag] = ""
	}
	return pick(r, record, record, record, c,
		Change{Op: SetFields, Holder: holder, Fields: map[string]string{"name": "x"}},
		Change{Op: SetThreshold, Holder: holder, Role: pick(r, RoleTransfer, RoleManage), Need: 2},
		Change{Op: SetDetails, Holder: holder, Member: Member{Key: manager, Details: Hash{1}}},
		Change{Op: BindKeys, Seats: []Seat{{holder, customer}}},
		Change{Op: Erase, Holder: holder}, Change{Op: Withdraw, Holder: holder},
		Change{Op: AddEvidence, Holder: holder, Numbers: name, Hash: Hash{1}},
		Change{Op: Move, Holder: holder, Buyer: other, Numbers: name},
		Change{Op: Move, Holder: other, Buyer: holder, Numbers: name})
}

func TestAKeyWithARangeChangesNothingOutsideIt(t *testing.T) {
	limit, applied := span(8, 15), 0
	for seed := range uint64(10) {
		r, g := rand.New(rand.NewPCG(seed, 1)), found(t, Ranged)
		holder, other := g.enrol(span(0, 23), manager), g.enrol(span(24, 31), thief)
		g.must(put(holder, RoleEdit, limit), manager)
		for range 100 {
			c := anyChange(r, holder, other)
			if c.Op >= CreateRecord && r.IntN(2) == 0 {
				g.force(c, manager)
				continue
			}
			before := g.snapshot()
			// The other holder's key and the registrar's give a transfer all else that it needs.
			g.force(c, customer, thief, registrar)
			after := g.snapshot()
			applied += int(bit(!reflect.DeepEqual(before.Cells, after.Cells)))
			for _, s := range []*State{before, after} {
				maps.DeleteFunc(s.Cells, func(p Place, _ Cell) bool { return limit.Contains(p.Name.Range) })
			}
			if before.Root() != after.Root() {
				t.Fatalf("seed %d: the key changed more than its own records with %+v", seed, c)
			}
		}
	}
	if applied == 0 {
		t.Error("the key never wrote a record")
	}
}

// The manager sees only the live registry. What its changes gave the key there, and did not take away again, is allowed.
func TestARecoveryGivesAKeyNoPowerThatItsHolderDidNotAndBlamesNoHonestChange(t *testing.T) {
	dependent := 0
	for seed := range uint64(1000) {
		r, g := rand.New(rand.NewPCG(seed, 2)), found(t, Ranged)
		holder := g.enrol(span(0, 31), manager, thief)
		seat, allowed := Seat{holder, customer}, uint64(0)
		var honest []uint64
		for range 8 {
			c, grants := changeToCustomer(r, holder)
			before := g.live.Contacts[seat]
			switch who := r.IntN(6); {
			case who == 0:
				g.force(c) // unsigned, so that not even the live registry applies it
			case who < 3:
				g.try(c, thief)
			case c.Op == PutContact && grants&RoleEdit == 0 && before.Limit != Range{}:
				// The leader refuses it, since it would end the edit role without naming it.
			default:
				if index := g.try(c, manager); index != 0 {
					now := g.live.Contacts[seat]
					taken := powers(before, allRoles) &^ powers(now, allRoles)
					allowed, honest = allowed&^taken|powers(now, grants), append(honest, index)
				}
			}
			honest = append(honest, g.try(route(holder, pick(r, span(0, 7), span(8, 15), span(0, 31))), customer))
		}
		s, q := g.recovered()
		if gained := powers(s.Contacts[seat], allRoles) &^ allowed; gained != 0 {
			t.Errorf("seed %d: the recovery gave the key the powers %b", seed, gained)
		}
		for _, index := range honest {
			if v := q.Find(index); v != nil && v.Class != ClassDependent {
				t.Errorf("seed %d: an honest change has the verdict %+v", seed, *v)
			} else if v != nil {
				dependent++
			}
		}
	}
	if dependent == 0 {
		t.Error("no honest change relied on a forgery")
	}
}

func TestAnOrderThatIsHeldBackLeavesALaterAdditionNoMorePower(t *testing.T) {
	for seed := range uint64(200) {
		var left [2]uint64
		for first := range left {
			r, g := rand.New(rand.NewPCG(seed, 4)), found(t, Ranged)
			holder := g.enrol(span(0, 31), manager, customer)
			earlier, _ := changeToCustomer(r, holder)
			earlier = pick(r, earlier, earlier, Change{Op: BindKeys, Seats: []Seat{{Holder: holder}}})
			orders := [2]Change{earlier, put(holder, byte(1+r.IntN(7)), Range{})}
			orders[0].Stamp, orders[1].Stamp = Stamp{g.next(), 0}, Stamp{g.next(), 1}
			g.force(orders[first], trustee)
			g.force(orders[1-first], trustee)
			left[first] = powers(g.live.Contacts[Seat{holder, customer}], allRoles)
		}
		if left[1] != left[0] {
			t.Errorf("seed %d: the key has the powers %b out of turn, and %b in turn", seed, left[1], left[0])
		}
	}
}
