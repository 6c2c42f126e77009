package model

import "slices"

// A Thing is what a skipped change would have provided.
type Thing struct {
	kind   string
	holder Hash
	key    Key
	role   byte
	name   Name
	Atom   Range
	page   PageRow
}

func HolderExists(h Hash) Thing  { return Thing{kind: "holder", holder: h} }
func ContactExists(s Seat) Thing { return Thing{kind: "contact", holder: s.Holder, key: s.Key} }
func HasRole(s Seat, role byte) Thing {
	return Thing{kind: "role", holder: s.Holder, key: s.Key, role: role}
}
func ThresholdOf(h Hash, r byte) Thing { return Thing{kind: "threshold", holder: h, role: r} }
func Holds(h Hash, atom Range) Thing   { return Thing{kind: "holds", holder: h, Atom: atom} }
func RecordAt(n Name, a Range) Thing   { return Thing{kind: "record", name: n, Atom: a} }

// pageWaits is the same thing whatever the page's stamp, and whether or not it is an order.
func pageWaits(set Set, list, hash Hash) Thing {
	return Thing{kind: "page", page: PageRow{Set: set, For: list, Hash: hash}}
}

// Provides lists what c would provide at these atoms.
func (c *Change) Provides(atoms Atoms) (things []Thing) {
	contact := func(seat Seat, has byte) {
		things = append(things, ContactExists(seat))
		for _, role := range Roles {
			if has&role != 0 {
				things = append(things, HasRole(seat, role))
			}
		}
	}
	switch c.Op {
	case Enrol:
		things = append(things, HolderExists(c.ID))
	case AddContact, PutContact:
		contact(c.Seat(), c.Member.Roles)
	case BindKeys:
		for _, seat := range c.Seats {
			contact(seat, RoleEdit|RoleTransfer|RoleManage)
		}
	case SetRole:
		if c.Flag {
			things = append(things, HasRole(c.Seat(), c.Role))
		}
	case SetThreshold:
		things = append(things, ThresholdOf(c.Holder, c.Role))
	}
	if sc := c.SetForm(); sc != nil && sc.Action == "page" {
		things = append(things, pageWaits(sc.Set, sc.For, sc.pageHash()))
	}
	for _, atom := range atoms {
		switch c.Op {
		case AddNumbers:
			things = append(things, Holds(Pool, atom))
		case Move:
			things = append(things, Holds(c.Buyer, atom))
		case CreateRecord:
			things = append(things, RecordAt(c.Name, atom))
		}
	}
	return things
}

// overrides lists the things whose claims c ends, if it is applied.
func (c *Change) overrides() (things []Thing) {
	var seats []Seat
	switch c.Op {
	case AddContact, RemoveContact:
		seats = []Seat{c.Seat()}
	case PutContact:
		if c.Limit == (Range{}) {
			return c.Provides(nil)
		}
		seats = []Seat{c.Seat()}
	case BindKeys:
		seats = c.Seats
	case SetRole:
		things = append(things, HasRole(c.Seat(), c.Role))
	case SetThreshold:
		things = append(things, ThresholdOf(c.Holder, c.Role))
	}
	for _, seat := range seats {
		things = append(things, ContactExists(seat))
		for _, role := range Roles {
			things = append(things, HasRole(seat, role))
		}
	}
	return things
}

// A claim is a skipped change. Being shadowed matters only for a role.
type claim struct {
	Act
	class    Class
	shadowed bool
	// replaced is set once the holder's contacts were replaced, which ends the
	// claim only for entries that are judged by version 4.
	replaced bool
}

// claims holds the latest skipped change that would have provided each thing.
type claims map[Thing]claim

// find returns the claim on t that stands when a is judged.
func (all claims) find(a Act, t Thing) (claim, bool) {
	c, claimed := all[t]
	return c, claimed && (a.version < 4 || !c.replaced)
}

// lapse ends the claims that c, which was applied to s, overrides.
func (all claims) lapse(s *State, c *Change) {
	for _, t := range c.overrides() {
		delete(all, t)
	}
	for _, binding := range c.Seats {
		for t, old := range all {
			onContact := t.holder == binding.Holder && (t.kind == "contact" || t.kind == "role")
			if s.replaces(binding) && onContact && (old.class == ClassUnauthorized || old.class == ClassInapplicable || old.At < c.Stamp.Seen) {
				old.replaced = true
				all[t] = old
				s.Met[Case{What: "a claim ended by a replacement"}]++
			}
		}
	}
}

// leave shadows the claims that a, which was skipped at these atoms, would have
// ended, and then adds its own.
func (all claims) leave(a Act, class Class, skipped Atoms) {
	for _, t := range a.overrides() {
		if c, claimed := all[t]; claimed {
			c.shadowed = true
			all[t] = c
		}
	}
	for _, t := range a.Provides(skipped) {
		all[t] = claim{Act: a, class: class}
	}
}

// makeUp returns the claimed things that make up for a party that exists and falls short, or nil.
func (all claims) makeUp(s *State, a Act, d demand, withShadowed bool) (things []Thing) {
	have := 0
	for _, k := range slices.Concat(a.Keys, a.discounted) {
		role := HasRole(Seat{d.Holder, k}, d.Role)
		if s.counts(a.Change, d.Holder, k, d.Role) {
			have++
		} else if c, claimed := all.find(a, role); claimed && (withShadowed || !c.shadowed) {
			have++
			things = append(things, role)
		}
	}
	if have >= d.Need {
		return things
	}
	threshold := ThresholdOf(d.Holder, d.Role)
	if c, claimed := all.find(a, threshold); !claimed || a.Op == Withdraw || have < c.Need {
		return nil
	}
	return append(things, threshold)
}

// account returns the claims that account for all that a lacked, or nil.
func (all claims) account(s *State, a Act, o Outcome) (links []uint64) {
	var lacked []Thing
	if o.Fault == noContact || o.Fault == limitedKey {
		lacked = append(lacked, ContactExists(a.Seat()))
	}
	if o.Fault == noAuthority && a.Op == BindKeys {
		for _, seat := range a.Seats {
			h, exists := s.Holders[seat.Holder]
			if !s.quorum(a.Keys) || exists && !h.LastResort {
				return nil
			}
			if !exists {
				lacked = append(lacked, HolderExists(seat.Holder))
			}
		}
	}
	for atom, f := range o.Misses {
		switch sc := a.setChange(s.Version); {
		case f == notHeld:
			lacked = append(lacked, Holds(a.Holder, atom))
		case f == noRecord && sc != nil:
			for _, row := range s.lackedPages(a, sc) {
				lacked = append(lacked, pageWaits(row.Set, row.For, row.Hash))
			}
		case f == noRecord:
			lacked = append(lacked, RecordAt(a.Name, atom))
		}
	}
	for _, d := range o.short {
		if _, exists := s.Holders[d.Holder]; !exists {
			lacked = append(lacked, HolderExists(d.Holder))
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
		c, claimed := all.find(a, t)
		if !claimed {
			return nil
		}
		links = append(links, c.At)
	}
	slices.Sort(links)
	return lowest(slices.Compact(links))
}
