package history

import (
	"fmt"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// takeover tangles the theft with innocent people's work.
func takeover(p *plot) {
	tell(p, int(min(1+p.Changes/4000, 100)), resale, cleanTrade, mixedSale, touchedRecord, splitRecord,
		repairs, editOfAForgery, buyBack, forgedReturn, oldChanges, hiddenEnrolment)
}

// resale passes a stolen parcel through innocent buyers, who use it.
func resale(t *theft) func() {
	r := t.estate.take(0)
	var pass func(seller actor, title *step)
	pass = func(seller actor, title *step) {
		buyer, other := t.twoBuyers()
		if buyer == seller {
			buyer = other
		}
		sale := t.transfer(seller, buyer, r, false, t.pool().key).onBadTitle(title)
		t.later(func() {
			t.create(buyer, r).onBadTitle(sale)
			t.edit(buyer, r, "descr").onBadTitle(sale)
			if !t.dice.oneIn(3) {
				t.later(func() { pass(buyer, sale) })
			}
		})
	}
	return func() {
		stolen := t.steal(r, false)
		t.holds(t.victim, r)
		t.later(func() { pass(t.thief, stolen) })
	}
}

// cleanTrade has the same buyers, and the thief too, trade what is rightly theirs.
func cleanTrade(t *theft) func() {
	seller, buyer := t.twoBuyers()
	r := t.spare.take(0)
	t.sell(t.pool(), seller, r)
	t.create(seller, r)
	return func() {
		if t.dice.oneIn(4) {
			buyer = t.thief
		}
		t.sell(seller, buyer, r)
		t.holds(buyer, r)
		t.later(func() { t.edit(buyer, r, "descr") })
	}
}

// mixedSale is one sale of two parcels, of which one was stolen.
func mixedSale(t *theft) func() {
	seller, buyer := t.twoBuyers()
	both := t.estate.take(1)
	clean, hot := halves(both)
	if t.dice.oneIn(2) {
		clean, hot = hot, clean
	}
	t.sell(t.victim, seller, clean)
	return func() {
		stolen := t.steal(hot, true)
		title := t.sell(t.thief, seller, hot).onBadTitle(stolen)
		t.holds(t.victim, hot)
		t.holds(buyer, clean)
		t.later(func() {
			sale := t.sell(seller, buyer, both).onBadTitle(title).only(hot)
			t.create(buyer, both).onBadTitle(sale).only(hot)
			t.later(func() { t.edit(buyer, both, "remarks").onBadTitle(sale).only(hot) })
		})
	}
}

// touchedRecord has the victim edit a record after the forger did.
func touchedRecord(t *theft) func() {
	r := t.estate.take(0)
	t.create(t.victim, r)
	return func() {
		t.edit(t.forger, r, "descr").byForgedContact(t.forgery)
		t.edit(t.forger, r, "remarks").byForgedContact(t.forgery)
		t.later(func() { t.edit(t.victim, r, fieldNames[t.dice.below(len(fieldNames))]) })
	}
}

// splitRecord has the victim edit the half of a record that the forger left it.
func splitRecord(t *theft) func() {
	r := t.estate.take(0)
	t.create(t.victim, r)
	return func() {
		kept, lost := halves(r)
		t.steal(lost, t.dice.oneIn(2))
		t.holds(t.victim, r)
		t.later(func() { t.editPart(t.victim, r, kept, "descr") })
	}
}

// repairs has the victim re-create what the forger deleted, and delete what it created.
func repairs(t *theft) func() {
	deleted, planted := halves(t.estate.take(0))
	t.create(t.victim, deleted)
	return func() {
		t.delete(t.forger, deleted).byForgedContact(t.forgery)
		t.create(t.forger, planted).byForgedContact(t.forgery)
		t.later(func() { t.create(t.victim, deleted) })
		t.later(func() { t.delete(t.victim, planted) })
	}
}

// editOfAForgery has the victim edit a record that the forger made up, which
// must not bring that record into being.
func editOfAForgery(t *theft) func() {
	r := t.estate.take(0)
	return func() {
		made := t.create(t.forger, r).byForgedContact(t.forgery)
		t.later(func() { t.edit(t.victim, r, "descr").is(verdict.Dependent, rules.NoRecord, made) })
	}
}

// buyBack has the victim pay for its own parcel. That sale falls, but what the
// victim does with the parcel afterwards stands.
func buyBack(t *theft) func() {
	r := t.estate.take(0)
	t.create(t.victim, r)
	return func() {
		stolen := t.steal(r, true)
		t.later(func() {
			t.sell(t.thief, t.victim, r).onBadTitle(stolen)
			t.edit(t.victim, r, "netname")
			holder := t.victim
			if t.dice.oneIn(2) {
				holder, _ = t.twoBuyers()
				t.sell(t.victim, holder, r)
			}
			t.holds(holder, r)
		})
	}
}

// forgedReturn gives a parcel back to the pool, whose staff allocate it again.
func forgedReturn(t *theft) func() {
	r := t.estate.take(0)
	return func() {
		returned := t.transfer(t.forger, t.pool().with(t.stolenKey()), r, false, t.stolenKey()).byForgedContact(t.forgery)
		t.holds(t.victim, r)
		t.later(func() {
			innocent, _ := t.twoBuyers()
			allocated := t.sell(t.pool(), innocent, r).onBadTitle(returned)
			t.create(innocent, r).onBadTitle(allocated)
		})
	}
}

// oldChanges logs again an edit, a sale and a contact that were each undone.
func oldChanges(t *theft) func() {
	r := t.estate.take(0)
	sold := t.estate.take(0)
	former := t.newKey()
	buyer, next := t.twoBuyers()
	t.create(t.victim, r)
	edit := t.edit(t.victim, r, "descr")
	sale := t.sell(t.victim, buyer, sold)
	contact := t.addContact(t.victim, former)
	t.edit(t.victim, r, "descr")
	t.sell(buyer, t.victim, sold)
	t.removeContact(t.victim, former)
	return func() {
		t.again(edit)
		title, revived := t.again(sale), t.again(contact)
		t.holds(t.victim, sold)
		t.later(func() { t.sell(buyer, next, sold).onBadTitle(title) })
		t.later(func() { t.edit(t.victim.with(former), r, "netname").byForgedContact(revived) })
	}
}

// hiddenEnrolment hides a valid enrolment under a handle like one that a member
// takes later. Both stand. With the same handle, the member's would be irregular.
func hiddenEnrolment(t *theft) func() {
	r := t.spare.take(0)
	handle := fmt.Sprintf("NEWCOMER-%d", len(t.steps))
	return func() {
		_, squat := t.enrol(handle+"-NET", t.newKey(), t.stolenKey())
		squat.hidden()
		t.later(func() {
			newcomer := t.member(handle)
			t.sell(t.pool(), newcomer, r)
			t.create(newcomer, r)
			t.holds(newcomer, r)
		})
	}
}
