package history

import (
	"bytes"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// standard is the theft alone.
func standard(p *plot) { tell(p, 0) }

// stolenKeys adds what only a ruling can undo.
func stolenKeys(p *plot) { tellStolenKeys(p) }

// boardsIncident adds a theft from long before the intrusion.
func boardsIncident(p *plot) { tellStolenKeys(p, oldTheft) }

func tellStolenKeys(p *plot, more ...story) {
	tell(p, int(min(1+p.Changes/10_000, 20)), append([]story{stolenRegistrarKey, stolenHolderKey, coercedSale}, more...)...)
	p.ruling.Stolen = append(p.ruling.Stolen, rules.Theft{Key: p.registrars[2].Public, From: p.review[0], Except: p.excepted})
}

// stolenRegistrarKey allocates from the pool to the thief, who sells on. The
// key's owner makes an honest allocation meanwhile, which the ruling excepts.
func stolenRegistrarKey(t *theft) func() {
	r, honest := t.spare.take(0), t.spare.take(0)
	registrar := t.pool().with(t.registrars[2])
	return func() {
		buyer, member := t.twoBuyers()
		taken := t.transfer(registrar, t.thief, r, false, registrar.key).voided()
		t.review = append(t.review, taken.at.index())
		t.holds(t.pool(), r)
		t.later(func() { t.sell(t.thief, buyer, r).onBadTitle(taken) })
		t.later(func() {
			t.excepted = append(t.excepted, t.transfer(registrar, member, honest, false, registrar.key).at.index())
			t.holds(member, honest)
		})
	}
}

// stolenHolderKey uses one of a holder's two keys to edit, to add a contact and
// to sell. What that key signed earlier stands, as does the other key's work.
func stolenHolderKey(t *theft) func() {
	holder := t.member(fmt.Sprintf("ROBBED-%d", len(t.steps)))
	robbed := holder.with(t.newKey())
	r := t.spare.take(0)
	kept, sold := halves(r)
	t.addContact(holder, robbed.key)
	t.sell(t.pool(), holder, r)
	t.create(robbed, kept)
	return func() {
		first := t.edit(robbed, kept, "descr").voided()
		t.ruling.Stolen = append(t.ruling.Stolen, rules.Theft{Key: robbed.key.Public, From: first.at.index()})
		backdoor := holder.with(t.newKey())
		added := t.addContact(robbed, backdoor.key).voided()
		t.holds(holder, r)
		t.later(func() { t.sell(robbed, t.thief, sold).voided() })
		t.later(func() { t.edit(backdoor, kept, "remarks").byForgedContact(added) })
		t.later(func() { t.edit(holder, kept, "netname") })
	}
}

// OldTheftDays is how long before the end of a [Board] history a member's key was stolen.
const OldTheftDays = 150

// oldTheft is told once. Its steps are spread over the two months before the intrusion, so a ruling must
// undo what was validly signed both before and after the trustees last sat.
func oldTheft(t *theft) func() {
	if t.longAgo != nil {
		return func() {}
	}
	holder := t.member("ROBBED-LONG-AGO")
	robbed, backdoor := holder.with(t.newKey()), holder.with(t.newKey())
	buyer, _ := t.twoBuyers()
	r := t.spare.take(0)
	kept, sold := halves(r)
	t.addContact(holder, robbed.key)
	t.sell(t.pool(), holder, r)
	t.create(robbed, kept)
	t.holds(holder, r)
	var added *step
	t.longAgo = func() {
		first := t.edit(robbed, kept, "descr").voided()
		t.ruling.Stolen = append(t.ruling.Stolen, rules.Theft{Key: robbed.key.Public, From: first.at.index()})
		added = t.addContact(robbed, backdoor.key).voided()
		sale := t.sell(robbed, buyer, sold).voided()
		t.create(buyer, sold).onBadTitle(sale)
		t.edit(holder, kept, "netname")
	}
	return func() { t.edit(backdoor, kept, "remarks").byForgedContact(added) }
}

// coercedSale is signed with the right keys, and the ruling voids it alone.
func coercedSale(t *theft) func() {
	seller, _ := t.twoBuyers()
	r := t.spare.take(0)
	t.sell(t.pool(), seller, r)
	return func() {
		sale := t.sell(seller, t.thief, r).voided()
		t.ruling.Void = append(t.ruling.Void, rules.Void{Index: sale.at.index(), ID: sale.act.ID})
		t.holds(seller, r)
		t.later(func() { t.create(t.thief, r).onBadTitle(sale) })
	}
}

// withJunk has the witnesses cosign entries that are not changes.
func withJunk(p *plot) { tell(p, int(min(1+p.Changes/20_000, 5)), junk) }

func junk(t *theft) func() {
	return func() {
		good := t.forgery.bytes
		noise := make([]byte, t.dice.between(1, 3000))
		for i := range noise {
			noise[i] = byte(t.dice.next())
		}
		noise[0] = byte(entry.TypeChange)
		for _, b := range [][]byte{
			{},
			noise,
			good[:t.dice.between(1, len(good)-1)],
			append(slices.Clone(good), 0),
			append(slices.Clone(good[:34]), bytes.Repeat([]byte{0xff}, 12)...),
			{byte(entry.TypeImport), 1, 2, 3},
			bytes.Repeat([]byte{0xee}, entry.MaxSize),
		} {
			t.later(func() { t.junk(b) })
		}
	}
}

func longChains(p *plot)    { tellChains(p, int(p.Changes)/50) }
func shorterChains(p *plot) { tellChains(p, int(p.Changes)/150) }

// tellChains makes so many changes into a few chains in which each relies on the
// one before: a parcel resold, and a contact that adds the next.
func tellChains(p *plot, changes int) {
	chains := p.dice.between(1, 4)
	length := changes / 2 / chains
	tell(p, chains, func(t *theft) func() {
		r := t.estate.take(0)
		return func() {
			t.holds(t.victim, r)
			seller, title := t.thief, t.steal(r, false)
			t.repeat(length, func(i int) {
				buyer := t.buyers[i%len(t.buyers)]
				seller, title = buyer, t.sell(seller, buyer, r).onBadTitle(title)
			})
			signer, cause := t.forger, t.forgery
			t.repeat(length, func(int) {
				key := t.newKey()
				signer, cause = signer.with(key), t.addContact(signer, key).byForgedContact(cause)
			})
		}
	})
}

// repeat runs part n times, with other stories in between.
func (p *plot) repeat(n int, part func(i int)) {
	i := 0
	var next func()
	next = func() {
		part(i)
		if i+1 < n {
			i++
			p.later(next)
		}
	}
	p.later(next)
}
