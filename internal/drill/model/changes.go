package model

import (
	"maps"
	"math"
	"slices"
)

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
	limitedKey
)

// An Act is a change at its place in the log, after the rulings.
type Act struct {
	*Change
	At         uint64
	Keys       []Key // the signers that count
	discounted []Key
	void       bool
	barred     Atoms // skipped by an earlier recovery
	version    int   // of the rules that its verdict follows
	rank       rank
}

// An Outcome is a fault of the whole change, or else the faults by atom.
type Outcome struct {
	Fault  Fault
	short  []demand
	Misses map[Range]Fault
}

// A demand is the authority that a change needs from one party.
type demand struct {
	Holder Hash
	Role   byte
	Need   int
}

func (s *State) Apply(a Act) Outcome {
	switch {
	case a.void, len(a.discounted) > 0 && len(a.Keys) == 0:
		return Outcome{Fault: voided}
	case len(a.Keys) == 0:
		return Outcome{Fault: unsigned}
	case a.context != s.Context:
		return Outcome{Fault: wrongContext}
	case a.Stamp.Seen > a.At:
		return Outcome{Fault: futureStamp}
	case a.Op >= CreateRecord && a.At-a.Stamp.Seen > 1<<22:
		return Outcome{Fault: expired}
	}
	if short, ok := s.authority(a); !ok && Count(a.discounted, func(k Key) bool { return s.missed(a, short, k) }) > 0 {
		return Outcome{Fault: voided}
	} else if !ok {
		return Outcome{Fault: noAuthority, short: short}
	}
	a.rank = s.rankOf(a)
	if sc := a.setChange(s.Version); sc != nil {
		return s.applyToSet(a, sc)
	}
	if a.Numbers.Family != 0 {
		return s.applyByNumber(a)
	}
	fault := s.applyWhole(a)
	s.writeSubjects(a, fault == none)
	return Outcome{Fault: fault}
}

func Count[T any](list []T, is func(T) bool) (n int) {
	for _, x := range list {
		if is(x) {
			n++
		}
	}
	return n
}

func (s *State) Has(holder Hash, k Key, role byte) bool {
	return s.Contacts[Seat{holder, k}].Roles&role != 0
}

func (s *State) trustee(k Key) bool { return slices.Contains(s.Trustees, k) }

func (s *State) quorum(keys []Key) bool { return Count(keys, s.trustee) >= s.Threshold }

func (s *State) order(holder Hash, keys []Key) bool {
	return s.Holders[holder].LastResort && s.quorum(keys)
}

// missed reports whether k would count towards the authority that a lacks.
func (s *State) missed(a Act, short []demand, k Key) bool {
	_, exists := s.Holders[a.Holder]
	switch {
	case a.Op == Enrol:
		return Count(a.Setup.Members, func(m Member) bool { return m.Roles&RoleManage != 0 && m.Key == k }) > 0
	case a.Op == BindKeys:
		return s.trustee(k) && !s.quorum(a.Keys)
	case a.Op == SetDetails && exists && k == a.Member.Key:
		return true
	}
	return Count(short, func(d demand) bool {
		return s.counts(a.Change, d.Holder, k, d.Role) || s.trustee(k) && s.Holders[d.Holder].LastResort
	}) > 0
}

// Demands is the authority column, but for enrol, bind-keys and one's own details.
func (s *State) Demands(c *Change) []demand {
	of := func(holder Hash, role byte) demand {
		return demand{holder, role, s.Holders[holder].Thresholds[role].Need}
	}
	switch c.Op {
	case SetFields, AddEvidence, CreateRecord, EditRecord, DeleteRecord:
		return []demand{of(c.Holder, RoleEdit)}
	case Withdraw:
		return []demand{{c.Holder, RoleTransfer, 1}}
	case AddNumbers:
		return []demand{of(Pool, RoleTransfer)}
	case Move:
		return []demand{of(c.Holder, RoleTransfer), of(c.Buyer, RoleTransfer)}
	}
	return []demand{of(c.Holder, RoleManage)}
}

func (s *State) authority(a Act) (short []demand, ok bool) {
	_, exists := s.Holders[a.Holder]
	switch {
	case a.Op == Enrol:
		return nil, Count(a.Setup.Members, func(m Member) bool { return m.Roles&RoleManage != 0 && slices.Contains(a.Keys, m.Key) }) >= a.Setup.Manage
	case a.Op == BindKeys:
		return nil, Count(a.Seats, func(seat Seat) bool { return !s.order(seat.Holder, a.Keys) }) == 0
	case a.Op == SetDetails && exists && slices.Contains(a.Keys, a.Member.Key):
		return nil, true
	}
	for _, d := range s.Demands(a.Change) {
		_, exists := s.Holders[d.Holder]
		have := Count(a.Keys, func(k Key) bool { return s.counts(a.Change, d.Holder, k, d.Role) })
		if !exists || have < d.Need && !s.order(d.Holder, a.Keys) {
			short = append(short, d)
		}
	}
	return short, len(short) == 0
}

func (s *State) add(holder Hash, m Member, stamp Stamp, w Write) {
	s.Contacts[Seat{holder, m.Key}] = Contact{Live: true, Floor: stamp, Roles: m.Roles, Details: m.detailsAt(w.Index), Write: w}
}

// readd replaces a contact, but keeps the stamp of its details if that is the higher.
func (s *State) readd(a Act, holder Hash, m Member) {
	old, stamp := s.Contacts[Seat{holder, m.Key}], a.rank.judged
	c := Contact{Live: true, Floor: stamp, Roles: m.Roles, Details: m.detailsAt(a.At), Limit: a.Limit, Write: s.writeOver(a, old.Write)}
	if old.DetailsStamp.exceeds(stamp) {
		c.DetailsStamp = old.DetailsStamp
		s.Met[Case{What: "details' stamp kept"}]++
	}
	s.Contacts[Seat{holder, m.Key}] = c
}

// barsAddition checks what comes before the freshness of an add-contact, a put-contact or a binding.
func (s *State) barsAddition(a Act, seat Seat) Fault {
	if s.stolen(seat.Key) {
		return stolenKey
	}
	if a.rank.applies && !s.newer(a.Stamp, seat.parts()...) || s.predatesReplacement(a, seat.Holder) {
		return superseded
	}
	return none
}

func (s *State) mayAdd(a Act, seat Seat) Fault {
	f := s.barsAddition(a, seat)
	if f == none && !s.Contacts[seat].fresh(a.rank.judged, s.Version) {
		return superseded
	}
	return f
}

func (s *State) remember(m Mark) Fault {
	if s.Marks[m] {
		return superseded
	}
	s.Marks[m] = true
	return none
}

func (s *State) applyWhole(a Act) Fault {
	h := s.Holders[a.Holder]
	switch a.Op {
	case Enrol:
		if Count(a.Setup.Members, func(m Member) bool { return s.stolen(m.Key) }) > 0 {
			return stolenKey
		}
		if _, exists := s.Holders[a.ID]; exists {
			return superseded
		}
		h = Holder{Object: newObject(a.rank.judged, a.Fields), LastResort: a.Flag, Write: s.write(a)}
		h.setThresholds(a.Setup, a.rank.judged)
		s.Holders[a.ID] = h
		for _, m := range a.Setup.Members {
			s.add(a.ID, m, a.rank.judged, h.Write)
		}
	case SetFields:
		if !h.freshFor(a.rank.judged, a.Fields) {
			return superseded
		}
		h.Object = h.with(a.rank.judged, a.Fields)
		if s.Version >= 4 && a.rank.judged.Seen > 0 && slices.Contains(slices.Collect(maps.Values(a.Fields)), "") {
			s.free(&h, Stamp{a.rank.judged.Seen - 1, math.MaxUint64})
		}
		h.Write = s.writeOver(a, h.Write)
		s.Holders[a.Holder] = h
	case SetThreshold:
		if !a.rank.judged.exceeds(h.Thresholds[a.Role].Stamp) {
			return superseded
		}
		h.Thresholds[a.Role] = Threshold{a.Need, a.rank.judged}
		h.Write = s.writeOver(a, h.Write)
		s.Holders[a.Holder] = h
	case BindKeys:
		return s.bind(a)
	case Erase:
		if s.order(a.Holder, a.Keys) {
			return s.remember(Mark{markErasedByOrder, a.Holder, a.Hash, a.index})
		}
		return s.remember(Mark{markErased, a.Holder, a.Hash, a.index})
	case Withdraw:
		if s.withdrew(a, a.Holder, a.Hash) {
			return superseded
		}
		if s.byOrder(a, a.Holder) {
			return s.remember(Mark{Kind: markWithdrawn, Holder: a.Holder, Hash: a.Hash})
		}
		return s.remember(Mark{Kind: markWithdrawnByContact, Holder: a.Holder, Hash: a.Hash})
	default:
		return s.applyToContact(a)
	}
	return none
}

// free raises a holder's floor, and drops the removed fields that do not exceed it.
func (s *State) free(h *Holder, floor Stamp) {
	if floor.exceeds(h.Floor) {
		h.Floor = floor
	}
	for name, f := range h.Fields {
		if f.Value == "" && !f.Stamp.exceeds(h.Floor) {
			delete(h.Fields, name)
			s.Met[Case{What: "a removed field freed"}]++
		}
	}
}

// withdrew reports whether the party made a withdrawal of id that counts against a.
func (s *State) withdrew(a Act, party, id Hash) bool {
	byContact := s.Marks[Mark{Kind: markWithdrawnByContact, Holder: party, Hash: id}]
	if byContact && s.byOrder(a, party) {
		byContact = false
		s.Met[Case{What: "a withdrawal outranked"}]++
	}
	return byContact || s.Marks[Mark{Kind: markWithdrawn, Holder: party, Hash: id}]
}

// byOrder reports whether a is an order for the party. Before there was rank,
// every withdrawal counts as one.
func (s *State) byOrder(a Act, party Hash) bool {
	return s.order(party, a.Keys) || a.Op == Withdraw && s.Version < Ranked
}

func (s *State) bind(a Act) Fault {
	several := Count(a.Seats, func(seat Seat) bool { return seat.Holder != a.firstParty() }) > 0
	if s.Version >= 8 && several && Count(a.Seats, func(seat Seat) bool { return !s.Holders[seat.Holder].Imported }) > 0 {
		s.Met[Case{What: "an order for several holders, not all imported"}]++
		return superseded
	}
	for _, seat := range a.Seats {
		if !s.replaces(seat) {
			if f := s.mayAdd(a, seat); f != none {
				return f
			}
		} else if !a.rank.prevails {
			return superseded
		}
	}
	for _, seat := range a.Seats {
		if s.replaces(seat) {
			s.replace(a, seat.Holder)
		}
	}
	for _, seat := range a.Seats {
		if !s.replaces(seat) {
			s.readd(a, seat.Holder, Member{Key: seat.Key, Roles: RoleEdit | RoleTransfer | RoleManage})
		}
	}
	return none
}

func (s *State) applyToContact(a Act) Fault {
	c := s.Contacts[a.Seat()]
	switch a.Op {
	case AddContact, PutContact:
		if a.Op == PutContact && c.Live {
			return s.put(a)
		}
		f := s.mayAdd(a, a.Seat())
		if f == none {
			s.readd(a, a.Holder, a.Member)
		}
		return f
	case RemoveContact:
		if s.predatesReplacement(a, a.Holder) || !c.fresh(a.rank.judged, s.Version) {
			return superseded
		}
		floor := a.rank.judged
		if c.DetailsStamp.exceeds(floor) {
			floor = c.DetailsStamp
		}
		c = Contact{Floor: floor}
	case SetRole:
		switch {
		case s.predatesReplacement(a, a.Holder), !a.rank.judged.exceeds(c.Floor, c.RoleStamps[a.Role]):
			return superseded
		case !c.Live && a.Flag:
			return noContact
		case !c.Live:
			return none
		case a.Flag && c.Limit != Range{}:
			return limitedKey
		case a.Flag:
			c.Roles |= a.Role
		default:
			c.Roles &^= a.Role
		}
		c.RoleStamps[a.Role] = a.rank.judged
	case SetDetails:
		if !a.rank.judged.exceeds(c.Floor, c.DetailsStamp) {
			return superseded
		}
		if !c.Live {
			return noContact
		}
		c.Details, c.DetailsStamp = a.Member.detailsAt(a.At), a.rank.judged
	}
	if c.Live || s.Version >= 4 {
		c.Write = s.writeOver(a, s.Contacts[a.Seat()].Write)
	}
	s.Contacts[a.Seat()] = c
	return none
}
