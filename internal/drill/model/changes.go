package model

import "slices"

// A Fault has its byte in the quarantine.
type Fault byte

const (
	none Fault = iota
	malformed
	unsigned
	wrongContext
	futureStamp
	expired
	noAuthority
	stolenKey
	withdrawn
	superseded
	noContact
	notHeld
	noRecord
	voided
)

// An act is a change at its place in the log, after the rulings.
type act struct {
	*change
	at         uint64
	keys       []Key // the signers that count
	discounted []Key
	void       bool
	barred     Atoms // skipped by an earlier recovery
	version    int   // of the rules that its verdict follows
	rank       rank
}

// An outcome is a fault of the whole change, or else the faults by atom.
type outcome struct {
	fault  Fault
	short  []demand
	misses map[Range]Fault
}

// A demand is the authority that a change needs from one party.
type demand struct {
	holder Hash
	role   byte
	need   int
}

func (s *State) apply(a act) outcome {
	switch {
	case a.void, len(a.discounted) > 0 && len(a.keys) == 0:
		return outcome{fault: voided}
	case len(a.keys) == 0:
		return outcome{fault: unsigned}
	case a.context != s.Context:
		return outcome{fault: wrongContext}
	case a.stamp.Seen > a.at:
		return outcome{fault: futureStamp}
	case a.op >= createRecord && a.at-a.stamp.Seen > 1<<22:
		return outcome{fault: expired}
	}
	if short, ok := s.authority(a); !ok && count(a.discounted, func(k Key) bool { return s.missed(a, short, k) }) > 0 {
		return outcome{fault: voided}
	} else if !ok {
		return outcome{fault: noAuthority, short: short}
	}
	a.rank = s.rankOf(a)
	if a.numbers.Family != 0 {
		return s.applyByNumber(a)
	}
	fault := s.applyWhole(a)
	if fault == none {
		s.writeSubjects(a)
	}
	return outcome{fault: fault}
}

func count[T any](list []T, is func(T) bool) (n int) {
	for _, x := range list {
		if is(x) {
			n++
		}
	}
	return n
}

func (s *State) has(holder Hash, k Key, role byte) bool {
	return s.Contacts[Seat{holder, k}].Roles&role != 0
}

func (s *State) trustee(k Key) bool { return slices.Contains(s.Trustees, k) }

func (s *State) quorum(keys []Key) bool { return count(keys, s.trustee) >= s.Threshold }

func (s *State) order(holder Hash, keys []Key) bool {
	return s.Holders[holder].LastResort && s.quorum(keys)
}

// missed reports whether k would count towards the authority that a lacks.
func (s *State) missed(a act, short []demand, k Key) bool {
	_, exists := s.Holders[a.holder]
	switch {
	case a.op == enrol:
		return count(a.setup.Members, func(m Member) bool { return m.Roles&manage != 0 && m.Key == k }) > 0
	case a.op == bindKeys:
		return s.trustee(k) && !s.quorum(a.keys)
	case a.op == setDetails && exists && k == a.member.Key:
		return true
	}
	return count(short, func(d demand) bool {
		return s.has(d.holder, k, d.role) || s.trustee(k) && s.Holders[d.holder].LastResort
	}) > 0
}

// demands is the authority column, but for enrol, bind-keys and one's own details.
func (s *State) demands(c *change) []demand {
	of := func(holder Hash, role byte) demand {
		return demand{holder, role, s.Holders[holder].Thresholds[role].Need}
	}
	switch c.op {
	case setFields, addEvidence, createRecord, editRecord, deleteRecord:
		return []demand{of(c.holder, edit)}
	case withdraw:
		return []demand{{c.holder, transfer, 1}}
	case addNumbers:
		return []demand{of(pool, transfer)}
	case move:
		return []demand{of(c.holder, transfer), of(c.buyer, transfer)}
	}
	return []demand{of(c.holder, manage)}
}

func (s *State) authority(a act) (short []demand, ok bool) {
	_, exists := s.Holders[a.holder]
	switch {
	case a.op == enrol:
		return nil, count(a.setup.Members, func(m Member) bool { return m.Roles&manage != 0 && slices.Contains(a.keys, m.Key) }) >= a.setup.Manage
	case a.op == bindKeys:
		return nil, count(a.seats, func(seat Seat) bool { return !s.order(seat.Holder, a.keys) }) == 0
	case a.op == setDetails && exists && slices.Contains(a.keys, a.member.Key):
		return nil, true
	}
	for _, d := range s.demands(a.change) {
		_, exists := s.Holders[d.holder]
		have := count(a.keys, func(k Key) bool { return s.has(d.holder, k, d.role) })
		if !exists || have < d.need && !s.order(d.holder, a.keys) {
			short = append(short, d)
		}
	}
	return short, len(short) == 0
}

func (s *State) add(holder Hash, m Member, stamp Stamp) {
	s.Contacts[Seat{holder, m.Key}] = Contact{Live: true, Floor: stamp, Roles: m.Roles, Details: m.Details}
}

// readd replaces a contact, but keeps the stamp of its details if that is the higher.
func (s *State) readd(holder Hash, m Member, stamp Stamp) {
	c := Contact{Live: true, Floor: stamp, Roles: m.Roles, Details: m.Details}
	if old := s.Contacts[Seat{holder, m.Key}]; old.DetailsStamp.exceeds(stamp) {
		c.DetailsStamp = old.DetailsStamp
	}
	s.Contacts[Seat{holder, m.Key}] = c
}

func (s *State) mayAdd(a act, seat Seat) Fault {
	if s.stolen(seat.Key) {
		return stolenKey
	}
	if s.predatesReplacement(a, seat.Holder) || !s.Contacts[seat].fresh(a.rank.judged, s.Version) {
		return superseded
	}
	return none
}

func (s *State) remember(m Mark) Fault {
	if s.Marks[m] {
		return superseded
	}
	s.Marks[m] = true
	return none
}

func (s *State) applyWhole(a act) Fault {
	h := s.Holders[a.holder]
	switch a.op {
	case enrol:
		if count(a.setup.Members, func(m Member) bool { return s.stolen(m.Key) }) > 0 {
			return stolenKey
		}
		if _, exists := s.Holders[a.id]; exists {
			return superseded
		}
		h = Holder{Object: newObject(a.rank.judged, a.fields), LastResort: a.flag}
		h.setThresholds(a.setup, a.rank.judged)
		s.Holders[a.id] = h
		for _, m := range a.setup.Members {
			s.add(a.id, m, a.rank.judged)
		}
	case setFields:
		if !h.freshFor(a.rank.judged, a.fields) {
			return superseded
		}
		h.Object = h.with(a.rank.judged, a.fields)
		s.Holders[a.holder] = h
	case setThreshold:
		if !a.rank.judged.exceeds(h.Thresholds[a.role].Stamp) {
			return superseded
		}
		h.Thresholds[a.role] = Threshold{a.need, a.rank.judged}
		s.Holders[a.holder] = h
	case bindKeys:
		return s.bind(a)
	case erase:
		if s.order(a.holder, a.keys) {
			return s.remember(Mark{markErasedByOrder, a.holder, a.hash, a.index})
		}
		return s.remember(Mark{markErased, a.holder, a.hash, a.index})
	case withdraw:
		if s.withdrew(a, a.holder, a.hash) {
			return superseded
		}
		if s.byOrder(a, a.holder) {
			return s.remember(Mark{Kind: markWithdrawn, Holder: a.holder, Hash: a.hash})
		}
		return s.remember(Mark{Kind: markWithdrawnByContact, Holder: a.holder, Hash: a.hash})
	default:
		return s.applyToContact(a)
	}
	return none
}

// withdrew reports whether the party made a withdrawal of id that counts against a.
func (s *State) withdrew(a act, party, id Hash) bool {
	return s.Marks[Mark{Kind: markWithdrawn, Holder: party, Hash: id}] ||
		s.Marks[Mark{Kind: markWithdrawnByContact, Holder: party, Hash: id}] && !s.byOrder(a, party)
}

// byOrder reports whether a is an order for the party. Before there was rank,
// every withdrawal counts as one.
func (s *State) byOrder(a act, party Hash) bool {
	return s.order(party, a.keys) || a.op == withdraw && s.Version < ranked
}

func (s *State) bind(a act) Fault {
	for _, seat := range a.seats {
		if !s.replaces(seat) {
			if f := s.mayAdd(a, seat); f != none {
				return f
			}
		} else if !a.rank.prevails {
			return superseded
		}
	}
	for _, seat := range a.seats {
		if s.replaces(seat) {
			s.replace(a, seat.Holder)
		}
	}
	for _, seat := range a.seats {
		if !s.replaces(seat) {
			s.readd(seat.Holder, Member{Key: seat.Key, Roles: edit | transfer | manage}, a.rank.judged)
		}
	}
	return none
}

func (s *State) applyToContact(a act) Fault {
	c := s.Contacts[a.seat()]
	switch a.op {
	case addContact:
		f := s.mayAdd(a, a.seat())
		if f == none {
			s.readd(a.holder, a.member, a.rank.judged)
		}
		return f
	case removeContact:
		if s.predatesReplacement(a, a.holder) || !c.fresh(a.rank.judged, s.Version) {
			return superseded
		}
		floor := a.rank.judged
		if c.DetailsStamp.exceeds(floor) {
			floor = c.DetailsStamp
		}
		c = Contact{Floor: floor}
	case setRole:
		switch {
		case s.predatesReplacement(a, a.holder), !a.rank.judged.exceeds(c.Floor, c.RoleStamps[a.role]):
			return superseded
		case !c.Live && a.flag:
			return noContact
		case !c.Live:
			return none
		case a.flag:
			c.Roles |= a.role
		default:
			c.Roles &^= a.role
		}
		c.RoleStamps[a.role] = a.rank.judged
	case setDetails:
		if !a.rank.judged.exceeds(c.Floor, c.DetailsStamp) {
			return superseded
		}
		if !c.Live {
			return noContact
		}
		c.Details, c.DetailsStamp = a.member.Details, a.rank.judged
	}
	s.Contacts[a.seat()] = c
	return none
}
