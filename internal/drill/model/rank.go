package model

import (
	"math"
	"slices"
)

// ranked is the first version of the rules in which orders outrank other changes.
const ranked = 3

// The kinds of subject, as in docs/state.md.
const (
	ofAdoption = iota
	ofFields
	ofThreshold
	ofContacts
	ofContact
	ofRole
	ofDetails
	ofNumbers
	ofChange
	ofRecord
)

func subject(kind byte, holder Hash, detail ...byte) Hash {
	return hash("cadastre/subject/v1", slices.Concat([]byte{kind}, holder[:], detail))
}

var adoption = subject(ofAdoption, pool)

func (s Seat) subject(kind byte, role ...byte) Hash {
	return subject(kind, s.Holder, slices.Concat(s.Key[:], role)...)
}

// parts returns the further rivals of an order on a whole contact.
func (s Seat) parts() []Hash {
	return []Hash{s.subject(ofDetails), s.subject(ofRole, edit), s.subject(ofRole, transfer), s.subject(ofRole, manage)}
}

// subjects is the table under Rank. An order also writes the noted subjects, which are no rivals.
func (c *change) subjects() (written, further, noted []Hash) {
	switch c.op {
	case setFields:
		written = []Hash{subject(ofFields, c.holder)}
	case setThreshold:
		written = []Hash{subject(ofThreshold, c.holder, c.role)}
	case addContact, removeContact:
		written, further = []Hash{c.seat().subject(ofContact)}, c.seat().parts()
	case setRole:
		written, further = []Hash{c.seat().subject(ofRole, c.role)}, []Hash{c.seat().subject(ofContact)}
	case setDetails:
		written, further = []Hash{c.seat().subject(ofDetails)}, []Hash{c.seat().subject(ofContact)}
	case bindKeys:
		for _, seat := range c.seats {
			if seat.Key == (Key{}) {
				written = append(written, subject(ofContacts, seat.Holder))
				continue
			}
			written, further = append(written, seat.subject(ofContact)), append(further, seat.parts()...)
		}
	case move:
		written, further = []Hash{subject(ofChange, c.holder, c.id[:]...)}, []Hash{subject(ofNumbers, c.holder)}
		noted = []Hash{subject(ofNumbers, c.buyer)}
	case addEvidence:
		written, further = []Hash{subject(ofChange, c.holder, c.id[:]...)}, []Hash{subject(ofNumbers, c.holder)}
	case createRecord, editRecord, deleteRecord:
		kind := byte(0)
		if c.name.Assignment {
			kind = 1
		}
		written = []Hash{subject(ofRecord, c.holder, c.name.Range.append([]byte{kind})...)}
	}
	return written, further, noted
}

// firstParty is the holder, a transfer's seller, or the holder of the first binding.
func (c *change) firstParty() Hash {
	if c.op == bindKeys {
		return c.seats[0].Holder
	}
	return c.holder
}

// A rank is how a change stands against earlier orders.
type rank struct {
	// applies is false unless the section on rank applies to the change.
	applies  bool
	prevails bool
	// judged is the stamp with which the change is judged and applied.
	judged Stamp
}

func (s *State) rankOf(a act) rank {
	r := rank{judged: a.stamp}
	written, further, _ := a.subjects()
	r.applies = s.Version >= ranked && len(written) > 0 && s.order(a.firstParty(), a.keys)
	r.prevails = r.applies && s.newer(a.stamp, slices.Concat(written, further, []Hash{adoption})...)
	if r.prevails {
		r.judged = Stamp{a.at, math.MaxUint64}
	}
	return r
}

// newer reports whether stamp exceeds that of the latest order on each subject.
func (s *State) newer(stamp Stamp, subjects ...Hash) bool {
	return count(subjects, func(h Hash) bool { return !stamp.exceeds(s.Subjects[h]) }) == 0
}

// predatesReplacement reports whether a is an order that is no newer than the
// latest one that replaced the holder's contacts.
func (s *State) predatesReplacement(a act, holder Hash) bool {
	return a.rank.applies && !s.newer(a.stamp, subject(ofContacts, holder))
}

// writeSubjects notes an order of which something was applied.
func (s *State) writeSubjects(a act) {
	written, _, noted := a.subjects()
	for _, h := range slices.Concat(written, noted) {
		if a.rank.applies && s.newer(a.stamp, h) {
			s.Subjects[h] = a.stamp
		}
	}
}

// replaces reports whether a binding replaces its holder's contacts, and adds none.
func (s *State) replaces(binding Seat) bool { return s.Version >= ranked && binding.Key == Key{} }

func (s *State) replace(a act, holder Hash) {
	for seat, c := range s.Contacts {
		if seat.Holder == holder && c.Live && s.newer(a.stamp, append(seat.parts(), seat.subject(ofContact))...) {
			s.Contacts[seat] = Contact{Floor: Stamp{a.at, math.MaxUint64}}
		}
	}
}
