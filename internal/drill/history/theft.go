package history

import (
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A theft is the intrusion that every history has: one forged contact on the
// victim, and thousands of transfers on the strength of it. Attacks add their
// own stories to it.
type theft struct {
	*plot
	victim, thief actor
	// forger is the victim, as the forged contact signs for it.
	forger actor
	buyers []actor

	// The victim's space and the pool's spare space, in parcels of one /24 or /48.
	estate, spare parcels
	// longAgo, if set, is what happens from OldTheftDays before the end until the intrusion.
	longAgo func()
}

// parcels hands out consecutive prefixes of one length.
type parcels struct {
	all    number.Range
	length int
	next   number.Number
}

func newParcels(prefix string, length int) parcels {
	all, _ := number.Parse(prefix) // the callers' prefixes are constants
	return parcels{all, length, all.First}
}

// take returns the next parcel, or with wider = 1 the next aligned pair.
func (p *parcels) take(wider int) number.Range {
	r := number.Prefix(p.all.Family, p.next, p.length-wider)
	if r.First != p.next {
		r = number.Prefix(p.all.Family, r.Last.Next(), p.length-wider)
	}
	p.next = r.Last.Next()
	return r
}

// A story is told in two parts: it runs before the intrusion, and returns what
// happens during it.
type story func(t *theft) (during func())

// fullTheft is how many transfers hang on the forged contact in a history of
// at least 200,000 changes.
const fullTheft = 5000

// tell writes the theft, with each of stories told the given number of times.
func tell(p *plot, times int, stories ...story) {
	t := &theft{plot: p, estate: newParcels("10.0.0.0/10", 24), spare: newParcels("2001:db8::/32", 48)}
	added := []number.Range{t.estate.all, t.spare.all}
	if !p.imports() {
		added = append([]number.Range{everydayIPv4, everydayIPv6, everydayASNs}, added...)
	}
	for _, r := range added {
		p.do(&entry.AddNumbers{Range: r}, p.pool().key)
	}
	p.act = actBefore
	t.introduce()
	var parts []func()
	for range min(fullTheft, p.Changes/40) {
		parts = append(parts, plainTheft(t))
	}
	for _, s := range []story{forgedEvidence, falseSignature} {
		parts = append(parts, s(t))
	}
	for range times {
		for _, s := range stories {
			parts = append(parts, s(t))
		}
	}

	if p.act = actOldTheft; t.longAgo != nil {
		t.longAgo()
	}

	p.act = actIntrusion
	t.breakIn()
	for p.pending = parts; p.resume(); {
		if p.dice.oneIn(20) {
			p.edit(t.victim, p.probe.Record, fieldNames[p.dice.below(len(fieldNames))])
		}
	}
	// The victim notices. Removing a contact that was never truly there stands.
	p.removeContact(t.victim, t.forger.key)

	p.act = actTail
	t.leaveTail()
}

// introduce enrols the victim and some buyers. The victim's key has a seed, so
// that it can sign the first update after the recovery.
func (t *theft) introduce() {
	t.victim, _ = t.enrol("VICTIM", t.fastKey(VictimKey), t.pool().key)
	t.sell(t.pool(), t.victim, t.estate.all)
	t.probe = Probe{Holder: t.victim.id, Record: t.estate.take(0)}
	t.create(t.victim, t.probe.Record)
	for i := range t.dice.between(3, 8) {
		t.buyers = append(t.buyers, t.member(fmt.Sprintf("BUYER-%d", i+1)))
	}
}

// breakIn forges the contact. A registrar key signs it, which is worth nothing.
func (t *theft) breakIn() {
	t.forger = t.victim.with(t.newKey())
	t.forgery = t.addContact(t.victim.with(t.stolenKey()), t.forger.key).forged(rules.NoAuthority, t.victim.key.Public)
	t.thief, _ = t.enrol("THIEF", t.newKey(), t.stolenKey())
}

// steal transfers some of the victim's numbers to the thief.
func (t *theft) steal(r number.Range, keep bool) *step {
	return t.transfer(t.forger, t.thief, r, keep, t.stolenKey()).byForgedContact(t.forgery)
}

// leaveTail has the intruder go on after the last checkpoint that was fully cosigned.
func (t *theft) leaveTail() {
	key := t.newKey()
	t.addContact(t.victim.with(t.stolenKey()), key).forged(rules.NoAuthority, t.victim.key.Public)
	for range t.dice.between(10, 60) {
		r := t.estate.take(0)
		t.transfer(t.victim.with(key), t.thief, r, false, t.stolenKey())
		t.holds(t.victim, r)
	}
	// Even a change with every right signature is not saved until it is witnessed.
	t.edit(t.victim, t.probe.Record, "remarks")
}

// twoBuyers picks two different buyers.
func (t *theft) twoBuyers() (actor, actor) {
	i := t.dice.below(len(t.buyers))
	return t.buyers[i], t.buyers[(i+t.dice.between(1, len(t.buyers)-1))%len(t.buyers)]
}

// plainTheft steals one parcel. Some have an assignment, which the theft drops
// or the thief edits.
func plainTheft(t *theft) func() {
	r := t.estate.take(0)
	assigned := t.dice.oneIn(8)
	if assigned {
		t.create(t.victim, r)
	}
	return func() {
		keep := t.dice.oneIn(2)
		stolen := t.steal(r, keep)
		t.holds(t.victim, r)
		t.probe.Stolen = r
		if assigned && keep {
			t.later(func() { t.edit(t.thief, r, "descr").onBadTitle(stolen) })
		}
	}
}

// forgedEvidence attaches a false document to numbers that stay with the victim.
func forgedEvidence(t *theft) func() {
	r := t.estate.take(0)
	return func() { t.addEvidence(t.forger, r).byForgedContact(t.forgery) }
}

// falseSignature forges a contact on a bystander, in a change that names the
// bystander's real key with a signature that does not hold.
func falseSignature(t *theft) func() {
	bystander := t.member("BYSTANDER")
	return func() {
		impostor := *t.newKey()
		impostor.Public = bystander.key.Public
		key := t.newKey()
		forgery := t.addContact(bystander.with(&impostor), key).forged(rules.Unsigned, bystander.key.Public)
		t.later(func() {
			op := &entry.SetFields{Holder: bystander.id, Fields: entry.Fields{}.With("name", t.text())}
			t.do(op, key).byForgedContact(forgery)
		})
	}
}
