package history

import (
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A custodyTheft is the stories of one custodian, whose key the intruder has.
type custodyTheft struct {
	key *fastsign.Key
	// stolen is what the ruling says of the key. Its From is zero until the thief first signs.
	stolen rules.Theft
}

func stolenCustodian(p *plot) {
	c := new(custodyTheft)
	tell(p, int(min(2+p.Changes/5_000, 200)), c.robbedWard, c.claimedWard)
	p.ruling.Stolen = append(p.ruling.Stolen, c.stolen)
}

// ward enrols a custodial holder, with a parcel and an assignment in its lower half.
func (c *custodyTheft) ward(t *theft) (actor, number.Range) {
	if c.key == nil {
		c.key = t.newKey()
		c.stolen.Key = c.key.Public
		t.do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, c.key.Public.String())}, t.trustees[:]...)
	}
	handle := fmt.Sprintf("WARD-%d", len(t.steps))
	op := enrolment(handle, t.text(), entry.Contact{Key: c.key.Public, Roles: entry.AllRoles})
	described := op.Fields.Map()
	described[fields.Custody] = fields.CustodyMark(c.key.Public)
	op.Fields, op.LastResort = entry.NewFields(described), true
	ward, r := actor{t.do(op, c.key, t.pool().key).act.ID, handle, c.key}, t.spare.take(0)
	t.sell(t.pool(), ward, r)
	assigned, _ := halves(r)
	t.create(ward, assigned)
	return ward, r
}

// misused marks a change that the thief signed with the custodian's key.
func (c *custodyTheft) misused(s *step) *step {
	if c.stolen.From == 0 {
		c.stolen.From = s.at.index()
	}
	return s.voided()
}

// honest excepts from the ruling a change that the real custodian signed.
func (c *custodyTheft) honest(s *step) {
	if c.stolen.From != 0 {
		c.stolen.Except = append(c.stolen.Except, s.at.index())
	}
}

// claim logs the three changes that give a ward to a key.
func (c *custodyTheft) claim(t *theft, claimant actor, approver *fastsign.Key) (added *step, rest []*step) {
	contact := entry.Contact{Key: claimant.key.Public, Roles: entry.AllRoles}
	added = t.do(&entry.AddContact{Holder: claimant.id, Contact: contact}, claimant.key, c.key, approver)
	return added, []*step{
		t.removeContact(claimant, c.key),
		t.do(&entry.SetFields{Holder: claimant.id, Fields: entry.Fields{}.With(fields.Custody, "")}, claimant.key),
	}
}

// robbedWard has the thief edit, sell and then claim a ward, while the real custodian goes on working.
func (c *custodyTheft) robbedWard(t *theft) func() {
	ward, r := c.ward(t)
	t.cast = append(t.cast, ward)
	kept, sold := halves(r)
	return func() {
		t.holds(ward, r)
		c.misused(t.edit(ward, kept, "descr"))
		c.honest(t.edit(ward, kept, "netname"))
		sale := c.misused(t.transfer(ward, t.thief, sold, false, t.stolenKey()))
		t.later(func() {
			buyer, _ := t.twoBuyers()
			t.sell(t.thief, buyer, sold).onBadTitle(sale)
			added, rest := c.claim(t, ward.with(t.newKey()), t.stolenKey())
			c.misused(added)
			for _, s := range rest {
				s.byForgedContact(added)
			}
		})
	}
}

// claimedWard was claimed before the theft, so there the stolen key can only forge.
func (c *custodyTheft) claimedWard(t *theft) func() {
	ward, r := c.ward(t)
	member := ward.with(t.newKey())
	c.claim(t, member, t.pool().key)
	t.cast = append(t.cast, member)
	kept, sold := halves(r)
	return func() {
		t.holds(member, r)
		t.transfer(ward, t.thief, sold, false, t.stolenKey()).forged(rules.NoAuthority, member.key.Public)
		t.later(func() { t.edit(member, kept, "descr") })
	}
}
