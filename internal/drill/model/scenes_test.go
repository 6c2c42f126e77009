package model

import (
	"slices"
	"testing"
)

func expect(t *testing.T, q Quarantine, index uint64, class Class, fault Fault, links ...uint64) {
	t.Helper()
	if v := q.Find(index); v == nil || v.Class != class || v.Fault != fault || !slices.Equal(v.Links, links) {
		t.Errorf("entry %d has the verdict %+v, want class %d, fault %d and links %v", index, v, class, fault, links)
	}
}

func TestAPutContactWipesNoRoleThatAThiefHadHidden(t *testing.T) {
	g := found(t, Ranged)
	holder := g.enrol(span(0, 31), manager, thief, customer)
	g.must(remove(holder), thief)
	g.must(put(holder, RoleEdit, Range{}), manager)
	if s, _ := g.recovered(); s.Contacts[Seat{holder, customer}].Roles != allRoles {
		t.Errorf("the recovery left %+v", s.Contacts[Seat{holder, customer}])
	}
}

func TestARangeOutlivesAForgedRemovalOrLifting(t *testing.T) {
	g := found(t, Ranged)
	holder := g.enrol(span(0, 31), manager, thief, customer)
	g.must(remove(holder), thief)
	g.must(put(holder, RoleEdit, span(8, 15)), manager)
	lifting := g.must(put(holder, RoleEdit, Range{}), thief)
	grant := g.must(setRole(holder, RoleEdit, true), manager)
	inside, outside := g.must(route(holder, span(8, 15)), customer), g.must(route(holder, span(8, 16)), customer)
	s, q := g.recovered()
	if c := s.Contacts[Seat{holder, customer}]; c.Roles != RoleEdit || c.Limit != span(8, 15) || q.Find(inside) != nil {
		t.Errorf("the recovery left %+v, and the verdict %+v inside the range", c, q.Find(inside))
	}
	expect(t, q, grant, ClassDependent, limitedKey, lifting)
	expect(t, q, outside, ClassDependent, noAuthority, grant)
}

func TestOnlyAChangeThatHadItsSignaturesIsInapplicable(t *testing.T) {
	for version, class := range map[int]Class{7: ClassUnauthorized, 8: ClassInapplicable} {
		g := found(t, version)
		holder := g.enrol(span(0, 15), manager)
		elsewhere, stranger := g.force(route(holder, span(16, 31)), manager), g.force(route(holder, span(16, 31)), customer)
		grant := g.force(setRole(holder, RoleEdit, true), manager)
		_, q := g.recovered()
		expect(t, q, elsewhere, class, notHeld)
		expect(t, q, grant, class, noContact)
		expect(t, q, stranger, ClassUnauthorized, noAuthority)
	}
}

func TestAPutContactOfVersion7IsMalformedAndLeavesNoClaim(t *testing.T) {
	g := found(t, 7)
	g.log.Newest = Newest
	holder := g.enrol(span(0, 31), manager)
	early, write := g.force(put(holder, RoleEdit, Range{}), manager), g.force(route(holder, span(0, 31)), customer)
	_, q := g.recovered()
	expect(t, q, early, ClassUnauthorized, malformed)
	expect(t, q, write, ClassUnauthorized, noAuthority)
}

func TestOneOrderBindsSeveralHoldersOnlyIfAllWereImported(t *testing.T) {
	g := found(t, Ranged)
	enrolled, a, b := g.enrol(span(0, 31), manager), Hash{1}, Hash{2}
	g.live.Load(g.next(), &chunk{items: []item{{what: importHolder, holder: a}, {what: importHolder, holder: b}}})
	for holders, valid := range map[[2]Hash]bool{{a, b}: true, {enrolled, enrolled}: true, {a, enrolled}: false, {enrolled, a}: false, {a, Pool}: false} {
		c := Change{Op: BindKeys, Seats: []Seat{{holders[0], customer}, {holders[1], thief}}}
		if applied := g.try(c, trustee) != 0; applied != valid {
			t.Errorf("an order for %v: applied is %v", holders, applied)
		}
	}
}

func TestAPutContactHasARoleAndWithARangeOnlyEdit(t *testing.T) {
	for roles := range allRoles + 1 {
		body := encode([]byte{1, PutContact}, Hash{}, Stamp{}, Hash{1}, byte(1), Hash(customer), roles, false)
		if parsed := ParseChange(encode(body, false, 0)) != nil; parsed != (roles != 0) {
			t.Errorf("roles %d with no range: parsed is %v", roles, parsed)
		}
		if c := ParseChange(encode(body, true, span(8, 15), 0)); (c != nil && c.Limit == span(8, 15)) != (roles == RoleEdit) {
			t.Errorf("roles %d with a range: %+v", roles, c)
		}
	}
}
