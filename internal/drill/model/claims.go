package model

import "slices"

// A thing is what a skipped change would have provided.
type thing struct {
	kind   string
	holder Hash
	key    Key
	role   byte
	name   Name
	atom   Range
}

func holderExists(h Hash) thing  { return thing{kind: "holder", holder: h} }
func contactExists(s Seat) thing { return thing{kind: "contact", holder: s.Holder, key: s.Key} }
func hasRole(s Seat, role byte) thing {
	return thing{kind: "role", holder: s.Holder, key: s.Key, role: role}
}
func thresholdOf(h Hash, r byte) thing { return thing{kind: "threshold", holder: h, role: r} }
func holds(h Hash, atom Range) thing   { return thing{kind: "holds", holder: h, atom: atom} }
func recordAt(n Name, a Range) thing   { return thing{kind: "record", name: n, atom: a} }

// provides lists what c would provide at these atoms.
func (c *change) provides(atoms Atoms) (things []thing) {
	contact := func(seat Seat, has byte) {
		things = append(things, contactExists(seat))
		for _, role := range roles {
			if has&role != 0 {
				things = append(things, hasRole(seat, role))
			}
		}
	}
	switch c.op {
	case enrol:
		things = append(things, holderExists(c.id))
	case addContact:
		contact(c.seat(), c.member.Roles)
	case bindKeys:
		for _, seat := range c.seats {
			contact(seat, edit|transfer|manage)
		}
	case setRole:
		if c.flag {
			things = append(things, hasRole(c.seat(), c.role))
		}
	case setThreshold:
		things = append(things, thresholdOf(c.holder, c.role))
	}
	for _, atom := range atoms {
		switch c.op {
		case addNumbers:
			things = append(things, holds(pool, atom))
		case move:
			things = append(things, holds(c.buyer, atom))
		case createRecord:
			things = append(things, recordAt(c.name, atom))
		}
	}
	return things
}

// overrides lists the things whose claims c ends, if it is applied.
func (c *change) overrides() (things []thing) {
	var seats []Seat
	switch c.op {
	case addContact, removeContact:
		seats = []Seat{c.seat()}
	case bindKeys:
		seats = c.seats
	case setRole:
		things = append(things, hasRole(c.seat(), c.role))
	case setThreshold:
		things = append(things, thresholdOf(c.holder, c.role))
	}
	for _, seat := range seats {
		things = append(things, contactExists(seat))
		for _, role := range roles {
			things = append(things, hasRole(seat, role))
		}
	}
	return things
}

// A claim is a skipped change. Being shadowed matters only for a role.
type claim struct {
	act
	shadowed bool
}

// claims holds the latest skipped change that would have provided each thing.
type claims map[thing]claim

// lapse ends the claims that c, which was applied, overrides.
func (all claims) lapse(c *change) {
	for _, t := range c.overrides() {
		delete(all, t)
	}
}

// leave shadows the claims that a, which was skipped at these atoms, would have
// ended, and then adds its own.
func (all claims) leave(a act, skipped Atoms) {
	for _, t := range a.overrides() {
		if c, claimed := all[t]; claimed {
			all[t] = claim{c.act, true}
		}
	}
	for _, t := range a.provides(skipped) {
		all[t] = claim{a, false}
	}
}

// makeUp returns the claimed things that make up for a party that exists and falls short, or nil.
func (all claims) makeUp(s *State, a act, d demand, withShadowed bool) (things []thing) {
	have := 0
	for _, k := range slices.Concat(a.keys, a.discounted) {
		role := hasRole(Seat{d.holder, k}, d.role)
		if s.has(d.holder, k, d.role) {
			have++
		} else if c, claimed := all[role]; claimed && (withShadowed || !c.shadowed) {
			have++
			things = append(things, role)
		}
	}
	if have >= d.need {
		return things
	}
	threshold := thresholdOf(d.holder, d.role)
	if c, claimed := all[threshold]; !claimed || a.op == withdraw || have < c.need {
		return nil
	}
	return append(things, threshold)
}

// account returns the claims that account for all that a lacked, or nil.
func (all claims) account(s *State, a act, o outcome) (links []uint64) {
	var lacked []thing
	if o.fault == noContact {
		lacked = append(lacked, contactExists(a.seat()))
	}
	if o.fault == noAuthority && a.op == bindKeys {
		for _, seat := range a.seats {
			h, exists := s.Holders[seat.Holder]
			if !s.quorum(a.keys) || exists && !h.LastResort {
				return nil
			}
			if !exists {
				lacked = append(lacked, holderExists(seat.Holder))
			}
		}
	}
	for atom, f := range o.misses {
		switch f {
		case notHeld:
			lacked = append(lacked, holds(a.holder, atom))
		case noRecord:
			lacked = append(lacked, recordAt(a.name, atom))
		}
	}
	for _, d := range o.short {
		if _, exists := s.Holders[d.holder]; !exists {
			lacked = append(lacked, holderExists(d.holder))
			continue
		}
		things := all.makeUp(s, a, d, a.version == 1)
		if things == nil {
			things = all.makeUp(s, a, d, true)
		}
		if things == nil {
			return nil
		}
		lacked = append(lacked, things...)
	}
	for _, t := range lacked {
		c, claimed := all[t]
		if !claimed {
			return nil
		}
		links = append(links, c.at)
	}
	slices.Sort(links)
	return lowest(slices.Compact(links))
}
