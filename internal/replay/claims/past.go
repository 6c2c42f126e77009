package claims

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A past is a scope of the registry as it was at one entry after another.
type past struct {
	// ahead are the notes that it has yet to follow.
	ahead   []stage.Note
	facts   facts
	holders map[entry.HolderID]*holder
	found   Findings
}

// A holder is one that made a claim.
type holder struct {
	// countries has its present one, and then the one after each change that is ahead.
	countries []string
	// received are numbers that came by a transfer, and may have left since. They are complete only if it ever chose a country.
	received []receipt
	// choices are the ascending indexes at which it chose a country, less those that a transfer has shown to be false.
	choices []uint64
}

type receipt struct {
	numbers number.Range
	index   uint64
}

func newPast(base *state.State, s *scope, notes []stage.Note, finalCountry func(entry.HolderID) string) *past {
	p := &past{ahead: notes, facts: newFacts(base, s.firsts), holders: map[entry.HolderID]*holder{}}
	for id, choseCountry := range s.holders {
		p.holders[id] = new(holder)
		if choseCountry {
			p.holders[id].received = receivedIn(base, id)
		}
	}
	for _, n := range notes {
		if h := p.holders[n.Holder]; n.Kind == stage.SetCountry {
			h.countries = append(h.countries, string(n.Text))
		}
	}
	for id, h := range p.holders {
		h.countries = append(h.countries, finalCountry(id))
	}
	return p
}

func receivedIn(base *state.State, id entry.HolderID) (received []receipt) {
	for held := range base.EachHeld(id) {
		for h := range base.EachHolding(held) {
			if !h.Imported {
				received = append(received, receipt{h.Range, h.Since.Index})
			}
		}
	}
	return received
}

// advanceTo follows the notes on the entries before index.
func (p *past) advanceTo(index uint64) {
	for ; len(p.ahead) > 0 && p.ahead[0].Index < index; p.ahead = p.ahead[1:] {
		n := &p.ahead[0]
		switch h := p.holders[n.Holder]; n.Kind {
		case stage.Transferred:
			if h != nil {
				p.receive(h, n)
			}
			p.facts.transfer(n.Numbers, n.Index)
		case stage.SetCountry:
			h.countries = h.countries[1:]
		default:
			p.facts.write(n)
		}
	}
}

// receive lists each country that a holder chose after its first transfer was drafted. The
// registrar never saw the country that those numbers get, so admission would have refused the transfer.
// A holder that has removed its country again gives them none, and admission can no longer see that it had one.
func (p *past) receive(h *holder, transfer *stage.Note) {
	if h.countries[0] != "" && !p.hasReceived(h) {
		for last := len(h.choices) - 1; last >= 0 && h.choices[last] >= transfer.Seen; last-- {
			p.found.Exposed = Exposure{h.choices[last], transfer.Index}
			p.found.False, h.choices = append(p.found.False, h.choices[last]), h.choices[:last]
		}
	}
	h.received = append(h.received, receipt{transfer.Numbers, transfer.Index})
}

// hasReceived reports whether a holder has any numbers that it was not imported with. It forgets those that it finds gone.
func (p *past) hasReceived(h *holder) bool {
	for ; len(h.received) > 0; h.received = h.received[1:] {
		r := &h.received[0]
		for kept := range p.facts.unmoved(r.numbers, r.index) {
			r.numbers.First = kept.First
			return true
		}
	}
	return false
}

// judge makes admission's comparison for a claim at the entry that the past has reached.
func (p *past) judge(c Claim) {
	var isFalse bool
	switch op := c.Op.(type) {
	case *entry.SetFields:
		isFalse = p.hasReceived(p.holders[op.Holder])
	case *entry.RecordOp:
		isFalse = c.Stated.Unfounded(op, p.facts.own(op), p.holders[op.Holder].countries[0]) != 0
	}
	if isFalse {
		p.found.False = append(p.found.False, c.Index)
	}
}

// remember keeps a choice of country for the transfers that follow.
func (p *past) remember(c Claim) {
	if op, ok := c.Op.(*entry.SetFields); ok && op.Fields.Map()["country"] != "" {
		h := p.holders[op.Holder]
		h.choices = append(h.choices, c.Index)
	}
}
