package history

import "meridian.example/cadastre/entry"

// A member is an everyday holder. Its owner key has every role and stays; its
// staff key edits, and is replaced from time to time.
type member struct {
	owner, staff, leaving uint32
	id                    entry.HolderID
}

// A movesOfMember is the moves that still show in a member's state, which is enough
// to rebuild it. Those that never happened are zero.
type movesOfMember struct {
	enrolment, fields move
	staff, leaving    contactMoves
}

type contactMoves struct{ added, role, details move }

// A removal is the tombstone of a contact, which stays for ever.
type removal struct {
	at     moment
	holder int32
	key    uint32
}

func (p *planner) contact(m *move) {
	m.holder = int32(p.dice.skewed(len(p.members)))
	if p.shape.oneHolder {
		m.holder = p.owners[p.slots[p.dice.below(len(p.slots))].block]
	}
	m.key = p.members[m.holder].staff
	m.flag = p.dice.oneIn(2)
	switch roll := p.dice.below(100); {
	case roll < 30 || p.shape.resale:
		p.rotate(m, m.holder)
	case roll < 85:
		m.kind = moveSetRole
		p.memberMoves[m.holder].staff.role = *m
	case roll < 90:
		m.kind = moveSetDetails
		p.memberMoves[m.holder].staff.details = *m
	default:
		m.kind = moveSetFields
		p.memberMoves[m.holder].fields = *m
	}
}

// rotate adds a holder's next staff key, or removes the one that it replaced.
func (p *planner) rotate(m *move, holder int32) {
	h, d := &p.members[holder], &p.memberMoves[holder]
	m.holder = holder
	if h.leaving != 0 {
		m.kind = moveRemoveContact
		m.key = h.leaving
		h.leaving = 0
		d.leaving = contactMoves{}
		p.removals = append(p.removals, removal{m.at, holder, m.key})
		return
	}
	m.kind = moveAddContact
	m.key = p.keys
	h.leaving = h.staff
	h.staff = p.keys
	d.leaving = d.staff
	d.staff = contactMoves{added: *m}
	p.keys++
}

// largestTraded is the most places in a block that changes hands.
const largestTraded = 64

// trade sells a block, or sells one back to its first holder. Without that, six
// years of trade would even out who holds what.
func (p *planner) trade(m *move) {
	block, buyer := int32(p.dice.below(len(p.owners))), int32(p.dice.skewed(len(p.members)))
	if len(p.lent) > len(p.members)/50 {
		block, p.lent = p.lent[0], p.lent[1:]
		buyer = p.layout.blocks[block].home
	} else {
		for tries := 0; tries < 16 && p.layout.blocks[block].count > largestTraded; tries++ {
			block = int32(p.dice.below(len(p.owners)))
		}
	}
	b := &p.layout.blocks[block]
	if b.count > largestTraded || buyer == p.owners[block] {
		p.edit(m)
		return
	}
	if p.owners[block] == b.home {
		p.lent = append(p.lent, block)
	}
	m.kind = moveTransfer
	m.subject = block
	m.holder = p.owners[block]
	m.buyer = buyer
	m.flag = !p.dice.oneIn(16)
	p.owners[block], p.deeds[block] = buyer, *m
	places := p.layout.placesOf(block)
	p.drop(places[0], &p.unlisted)
	if !m.flag {
		for _, n := range places[1:] {
			p.drop(n, &p.vacant)
		}
	}
}

// drop empties a slot as a transfer does, leaving the record's highest stamp.
func (p *planner) drop(n int32, into *[]int32) {
	if int(n) < len(p.slots) && p.slots[n].signer != 0 {
		s := &p.slots[n]
		*s = slot{floor: s.latest(), block: s.block}
		*into = append(*into, n)
	}
}
