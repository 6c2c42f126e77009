package model

import (
	"maps"
	"slices"
	"testing"
)

func TestAKeyWithARangeChangesOnlyTheSetsOfItsOwnASNumbers(t *testing.T) {
	for _, scene := range []struct {
		limit   Range
		as      int
		allowed bool
	}{
		{asSpan(8, 15), 7, false}, {asSpan(8, 15), 8, true}, {asSpan(8, 15), 15, true}, {asSpan(8, 15), 16, false},
		{span(8, 15), 8, false}, // addresses with the same values
	} {
		for action, lists := range map[string]int{"page": 1, "add": 2, "remove": 2, "replace": 1, "end": 0} {
			g, set := found(t, Ranged), customersOf(scene.as)
			holder := g.enrol(asSpan(0, 31), manager)
			g.must(put(holder, RoleEdit, scene.limit), manager)
			written := g.must(changeSet(holder, set, "replace"), manager)
			index := g.force(changeSet(holder, set, action), customer)
			s, q := g.recovered()
			pages := 0
			switch {
			case !scene.allowed:
				expect(t, q, index, ClassUnauthorized, noAuthority)
				lists = 1
			case action == "page":
				pages = 1
			default:
				written = index
			}
			if len(s.ListsOf(set)) != lists || len(s.Pages) != pages || s.Heads[set].Write.Index != written {
				t.Errorf("%+v, %s: the set has the lists %v, the pages %v and the head %+v", scene, action, s.Lists, s.Pages, s.Heads[set])
			}
		}
	}
}

func TestASetChangeOutsideTheRangeFallsWithTheForgedLifting(t *testing.T) {
	g := found(t, Ranged)
	holder := g.enrol(asSpan(0, 31), manager, thief)
	g.must(put(holder, RoleEdit, asSpan(8, 8)), manager)
	lifting := g.must(put(holder, RoleEdit, Range{}), thief)
	g.must(changeSet(holder, customersOf(8), "add"), customer)
	outside := g.must(changeSet(holder, customersOf(9), "add"), customer)
	s, q := g.recovered()
	expect(t, q, outside, ClassDependent, noAuthority, lifting)
	if len(s.ListsOf(customersOf(8))) != 1 || len(s.ListsOf(customersOf(9))) != 0 {
		t.Errorf("the recovery left the lists %v", s.Lists)
	}
}

// A route or a delegation counts only while it is the same at every number of its record, so a write to one number would end it whole.
func TestAKeyWithARangeCannotEndTheRouteOrZoneOfALargerBlock(t *testing.T) {
	block, limit := span(0, 15), span(8, 15)
	for field, value := range map[string]string{"route-as1": "max-length 32", "reverse-ns": "ns.example.net", "reverse-ds": "1 13 2 00"} {
		g := found(t, Ranged)
		holder := g.enrol(span(0, 31), manager)
		g.must(put(holder, RoleEdit, limit), manager)
		g.must(edit(holder, block, field, value), manager)
		g.must(edit(holder, limit, field, value), customer)

		var refused []uint64
		for _, op := range []byte{CreateRecord, EditRecord, DeleteRecord} {
			for _, numbers := range []Range{block, limit} {
				c := edit(holder, block, field, "")
				c.Op, c.Numbers = op, numbers
				refused = append(refused, g.force(c, customer))
			}
		}
		s, q := g.recovered()
		for _, index := range refused {
			expect(t, q, index, ClassUnauthorized, noAuthority)
		}
		for place, cell := range s.Cells {
			if got := cell.Fields[field].Value; got != value {
				t.Errorf("%s is %q at %+v", field, got, place)
			}
		}
		if len(s.Cells) != 16+8 {
			t.Errorf("%s: the two records have %d cells", field, len(s.Cells))
		}
	}
}

func TestAKeyWithARangeIsASecondKeyOnlyInsideIt(t *testing.T) {
	for _, limit := range []Range{span(8, 15), asSpan(8, 8)} {
		g := found(t, Ranged)
		holder, buyer := g.enrol(span(0, 30), manager), g.enrol(span(31, 31), purchaser)
		g.must(Change{Op: Move, Holder: Pool, Buyer: holder, Numbers: asSpan(0, 31)}, registrar, manager)
		g.must(put(holder, RoleEdit, limit), manager)
		g.must(Change{Op: AddContact, Holder: holder, Member: Member{Key: colleague, Roles: RoleEdit}}, manager)
		g.must(demandKeys(holder, "2"), manager, colleague)

		short := map[uint64]string{}
		sign := func(c Change, enough bool, keys ...Key) {
			if index := g.must(c, keys...); !enough {
				short[index] = "too-few-keys"
			}
		}
		for _, c := range []Change{
			route(holder, span(8, 15)), route(holder, span(0, 15)),
			edit(holder, span(8, 11), "reverse-ns", "ns.example.net"), edit(holder, span(16, 23), "reverse-ns", "ns.example.net"),
			edit(holder, asSpan(8, 8), "as-providers", "AS1"), edit(holder, asSpan(9, 9), "as-providers", "AS1"),
			changeSet(holder, customersOf(8), "add"), changeSet(holder, customersOf(9), "add"),
		} {
			inside := c.Numbers.Family == limit.Family && slices.Contains([]Range{span(8, 15), span(8, 11), asSpan(8, 8)}, c.Numbers)
			sign(c, inside, manager, customer)
			if inside {
				sign(c, false, customer)
			}
		}

		// None of these is a record change, so the key counts for none, not even a sale of its own range.
		grant := Change{Op: SetRole, Holder: holder, Member: Member{Key: colleague}, Role: RoleTransfer, Flag: true}
		for _, c := range []Change{grant, put(holder, RoleEdit, limit), demandKeys(holder, "+2")} {
			sign(c, false, manager, customer)
			sign(c, true, manager, colleague)
		}
		sign(Change{Op: Move, Holder: holder, Buyer: buyer, Numbers: limit}, false, manager, customer, purchaser, registrar)

		if s, _ := g.recovered(); !maps.Equal(s.Irregular, short) {
			t.Errorf("with the range %v, the irregular changes are %v, want %v", limit, s.Irregular, short)
		}
	}
}

func TestAKeyWithARangeAndNoRoleIsNoSecondKey(t *testing.T) {
	g := found(t, Ranged)
	holder := g.enrol(span(0, 31), manager, colleague)
	g.must(put(holder, RoleEdit, span(8, 15)), manager)
	g.must(demandKeys(holder, "2"), manager, colleague)
	g.must(setRole(holder, RoleEdit, false), manager)
	index := g.must(route(holder, span(8, 15)), manager, customer)
	if s, _ := g.recovered(); !maps.Equal(s.Irregular, map[uint64]string{index: "too-few-keys"}) {
		t.Errorf("the irregular changes are %v, want only %d", s.Irregular, index)
	}
}
