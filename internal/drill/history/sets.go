package history

import (
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// forgedSets adds AS sets that the forged contact edits, and that end with the AS numbers which it sells.
func forgedSets(p *plot) {
	next := uint64(64512) // the first private AS number, which no everyday holder has
	tell(p, int(min(2+p.Changes/2000, 1000)), func(t *theft) func() {
		next++
		return forgedSet(t, number.Single(number.ASN, number.From64(next)))
	})
}

func forgedSet(t *theft, asn number.Range) func() {
	name := asn.String() + ":AS-CUSTOMERS"
	t.do(&entry.AddNumbers{Range: asn}, t.pool().key)
	t.sell(t.pool(), t.victim, asn)
	t.changeSet(t.victim, rules.SetReplace, name, 2)
	t.changeSet(t.victim, rules.SetAdd, name, 0)
	return func() {
		t.holds(t.victim, asn)
		for _, s := range t.changeSet(t.forger, rules.SetReplace, name, t.dice.below(3)) {
			s.byForgedContact(t.forgery)
		}
		t.changeSet(t.victim, rules.SetAdd, name, 0)
		if t.dice.oneIn(2) {
			stolen := t.steal(asn, true)
			t.later(func() { t.changeSet(t.thief, rules.SetAdd, name, 0)[0].onBadTitle(stolen) })
		}
	}
}

// changeSet logs a list change, after so many pages.
func (p *plot) changeSet(a actor, action rules.SetAction, name string, pages int) (steps []*step) {
	members := func(n int) string { return fmt.Sprintf("AS%d AS%d", 1+n, 1000+p.dice.below(60_000)) }
	changes := make([]rules.SetChange, pages+1)
	list := &changes[pages]
	*list = rules.SetChange{Action: action, Name: name}
	for n := range pages {
		changes[n] = rules.SetChange{Action: rules.SetPage, Name: name, Text: members(n)}
		list.Pages = append(list.Pages, rules.PageHash(changes[n].Text))
	}
	if pages == 0 {
		list.Text = members(0)
	}
	for range changes {
		steps = append(steps, p.place())
	}
	// The pages come first, and yet name the list and have its stamp.
	for n := pages; n >= 0; n-- {
		if n < pages {
			changes[n].For = steps[pages].act.ID
		}
		op, err := changes[n].Op(a.id)
		if err != nil {
			panic("history: the plot has a set change of no known form: " + err.Error())
		}
		p.signWith(steps[n], p.stamp(steps[0].at), op, []*fastsign.Key{a.key})
	}
	return steps
}
