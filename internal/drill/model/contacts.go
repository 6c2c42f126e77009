package model

// This is "Put-contact" and "Keys with a range" in docs/spec/rules.md.

// Ranged is the first version of the rules that has put-contact, and so keys with a range.
const Ranged = 8

// addsContact reports whether c is what the sections on rank and irregular changes call an add-contact.
func (c *Change) addsContact() bool { return c.Op == AddContact || c.Op == PutContact }

// counts reports whether k is a contact of the holder that counts for c in one of these roles.
func (s *State) counts(c *Change, holder Hash, k Key, roles byte) bool {
	limit := s.Contacts[Seat{holder, k}].Limit
	return s.Has(holder, k, roles) && (limit == Range{} || c.Op >= CreateRecord && limit.Contains(c.Name.Range))
}

// put applies a put-contact whose key is a contact already.
func (s *State) put(a Act) Fault {
	if f := s.barsAddition(a, a.Seat()); f != none {
		return f
	}
	c, stamp := s.Contacts[a.Seat()], a.rank.judged
	namesAll := a.rank.applies || a.Limit != Range{} || c.Limit != Range{}
	for _, role := range Roles {
		if !namesAll && a.Member.Roles&role == 0 {
			continue
		}
		if !stamp.exceeds(c.Floor, c.RoleStamps[role]) {
			return superseded
		}
		c.Roles, c.RoleStamps[role] = c.Roles&^role|a.Member.Roles&role, stamp
	}
	if a.Member.Details != (Hash{}) {
		c.Details = a.Member.detailsAt(a.At)
		if stamp.exceeds(c.DetailsStamp) {
			c.DetailsStamp = stamp
		}
	}
	c.Limit, c.Write = a.Limit, s.writeOver(a, c.Write)
	s.Contacts[a.Seat()] = c
	s.Met[Case{What: "a put-contact on a contact"}]++
	return none
}
