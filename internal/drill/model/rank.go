package model

import (
	"fmt"
	"math"
	"slices"
)

// Ranked is the first version of the rules in which orders outrank other changes.
const Ranked = 3

// The kinds of subject, as in docs/spec/state.md.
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
	ofField
	ofRecordField
	ofEdits
	ofReplaced
	ofSet
	ofSetsAdoption
)

func subject(kind byte, holder Hash, detail ...byte) Hash {
	return Digest("cadastre/subject/v1", slices.Concat([]byte{kind}, holder[:], detail))
}

var adoption, setsAdoption = subject(ofAdoption, Pool), subject(ofSetsAdoption, Pool)

func (s Seat) subject(kind byte, role ...byte) Hash {
	return subject(kind, s.Holder, slices.Concat(s.Key[:], role)...)
}

func (s Seat) roles() []Hash {
	return []Hash{s.subject(ofRole, RoleEdit), s.subject(ofRole, RoleTransfer), s.subject(ofRole, RoleManage)}
}

// parts returns the subjects of a contact's roles and details.
func (s Seat) parts() []Hash { return append(s.roles(), s.subject(ofDetails)) }

// subjects returns what an order writes, and its further rivals. It also writes the noted subjects, which are no rivals.
// From version 5 a record order's subjects name the pool, and those that name its holder are only rivals.
func (c *Change) subjects(version int) (written, further, noted []Hash) {
	if sc := c.setChange(version); sc != nil {
		written, further = c.setSubjects(sc)
		return written, further, nil
	}
	written, further, noted = c.tableSubjects(version)
	if version < 5 || c.Op < CreateRecord {
		return written, further, noted
	}
	holderRivals, pooled := slices.Concat(written, further), *c
	pooled.Holder = Pool
	written, further, noted = pooled.tableSubjects(version)
	return written, slices.Concat(further, holderRivals), noted
}

// setSubjects is the last three rows of the table under Rank.
func (c *Change) setSubjects(sc *SetChange) (written, further []Hash) {
	set, change := subject(ofSet, Pool, []byte(sc.Set.Name)...), subject(ofChange, c.Holder, c.ID[:]...)
	switch sc.Action {
	case "replace", "end":
		return []Hash{set}, nil
	case "add", "remove":
		return []Hash{change}, []Hash{set}
	}
	return []Hash{change}, nil
}

// tableSubjects is the rest of that table.
func (c *Change) tableSubjects(version int) (written, further, noted []Hash) {
	record, edits := subject(ofRecord, c.Holder, c.Name.bytes()...), subject(ofEdits, c.Holder, c.Name.bytes()...)
	switch {
	case version >= 4:
	case c.Op == SetFields:
		return []Hash{subject(ofFields, c.Holder)}, nil, nil
	case c.Op == RemoveContact:
		return c.Seat().parts(), []Hash{c.Seat().subject(ofContact)}, nil
	case c.Op >= CreateRecord:
		return []Hash{record}, nil, nil
	}
	switch c.Op {
	case SetFields:
		written, further = c.fieldSubjects(ofField, nil), []Hash{subject(ofFields, c.Holder)}
	case SetThreshold:
		written = []Hash{subject(ofThreshold, c.Holder, c.Role)}
	case RemoveContact:
		written, further = c.Seat().roles(), []Hash{c.Seat().subject(ofContact)}
		noted = []Hash{c.Seat().subject(ofDetails)}
	case AddContact, PutContact:
		written, further = []Hash{c.Seat().subject(ofContact)}, c.Seat().parts()
	case SetRole:
		written, further = []Hash{c.Seat().subject(ofRole, c.Role)}, []Hash{c.Seat().subject(ofContact)}
	case SetDetails:
		written, further = []Hash{c.Seat().subject(ofDetails)}, []Hash{c.Seat().subject(ofContact)}
	case BindKeys:
		for _, seat := range c.Seats {
			if seat.Key == (Key{}) {
				written = append(written, subject(ofContacts, seat.Holder))
				continue
			}
			written, further = append(written, seat.subject(ofContact)), append(further, seat.parts()...)
		}
	case Move:
		written, further = []Hash{subject(ofChange, c.Holder, c.ID[:]...)}, []Hash{subject(ofNumbers, c.Holder)}
		noted = []Hash{subject(ofNumbers, c.Buyer)}
	case AddEvidence:
		written, further = []Hash{subject(ofChange, c.Holder, c.ID[:]...)}, []Hash{subject(ofNumbers, c.Holder)}
	case CreateRecord, DeleteRecord:
		written, further = []Hash{record}, []Hash{edits}
	case EditRecord:
		written, further = c.fieldSubjects(ofRecordField, c.Name.bytes()), []Hash{record}
		noted = []Hash{edits}
	}
	return written, further, noted
}

// fieldSubjects returns a subject for each field that c names. Its detail is prefix, then the field's name.
func (c *Change) fieldSubjects(kind byte, prefix []byte) (subjects []Hash) {
	for name := range c.Fields {
		subjects = append(subjects, subject(kind, c.Holder, slices.Concat(prefix, []byte(name))...))
	}
	return subjects
}

func (n Name) bytes() []byte {
	if n.Assignment {
		return n.Range.append([]byte{1})
	}
	return n.Range.append([]byte{0})
}

// firstParty is the holder, a transfer's seller, or the holder of the first binding.
func (c *Change) firstParty() Hash {
	if c.Op == BindKeys {
		return c.Seats[0].Holder
	}
	return c.Holder
}

// A rank is how a change stands against earlier orders.
type rank struct {
	// applies is false unless the section on rank applies to the change.
	applies  bool
	prevails bool
	// judged is the stamp with which the change is judged and applied.
	judged Stamp
	// moved is the stamp that a transfer writes instead.
	moved Stamp
}

func (s *State) rankOf(a Act) rank {
	r := rank{judged: a.Stamp, moved: a.Stamp}
	written, further, _ := a.subjects(s.Version)
	r.applies = s.Version >= Ranked && len(written) > 0 && s.order(a.firstParty(), a.Keys)
	r.prevails = r.applies && s.newer(a.Stamp, slices.Concat(written, further, []Hash{adoption})...)
	top := Stamp{a.At, math.MaxUint64}
	switch {
	case r.prevails:
		r.judged, r.moved = top, top
	case !r.applies || s.Version < 4:
	case (a.Op == Move || a.Op == AddEvidence) && s.newer(a.Stamp, subject(ofChange, a.Holder, a.ID[:]...)):
		r.moved = top
	default:
		r.judged = Stamp{}
	}
	return r
}

// newer reports whether stamp exceeds that of the latest order on each subject.
func (s *State) newer(stamp Stamp, subjects ...Hash) bool {
	return Count(subjects, func(h Hash) bool { return !stamp.exceeds(s.Subjects[h]) }) == 0
}

// predatesReplacement reports whether a is an order that is no newer than the
// latest one that replaced the holder's contacts.
func (s *State) predatesReplacement(a Act, holder Hash) bool {
	if !a.rank.applies || s.newer(a.Stamp, subject(ofContacts, holder)) {
		return false
	}
	s.Met[Case{What: "an order older than a replacement"}]++
	return true
}

// writeSubjects notes an order, if any of it was applied.
func (s *State) writeSubjects(a Act, applied bool) {
	written, _, noted := a.subjects(s.Version)
	write := func(subjects []Hash) {
		for _, h := range subjects {
			if applied && s.newer(a.Stamp, h) {
				s.Subjects[h] = a.Stamp
			}
		}
	}
	if a.rank.applies {
		write(written)
		s.meet(a, applied)
		if applied && a.Op >= CreateRecord && a.SetForm() == nil {
			s.noteRecordOrder(a)
		}
	}
	if a.rank.applies || a.Op == Move && s.Version >= Ranked && s.order(a.Buyer, a.Keys) {
		write(noted)
	}
}

func (s *State) meet(a Act, applied bool) {
	if a.rank.prevails {
		s.Met[Case{a.Op, "prevails"}]++
	} else {
		s.Met[Case{a.Op, "does not prevail"}]++
	}
	if applied && !a.rank.prevails {
		s.Met[Case{a.Op, fmt.Sprint("applies without prevailing in version ", s.Version)}]++
	}
}

// replaces reports whether a binding replaces its holder's contacts, and adds none.
func (s *State) replaces(binding Seat) bool { return s.Version >= Ranked && binding.Key == Key{} }

func (s *State) replace(a Act, holder Hash) {
	floor := Stamp{a.At, math.MaxUint64}
	if s.Version >= 4 {
		s.Subjects[subject(ofReplaced, holder)] = floor
	}
	for seat, c := range s.Contacts {
		switch {
		case seat.Holder != holder || !c.Live:
		case s.newer(a.Stamp, seat.subject(ofContact)):
			s.Contacts[seat] = Contact{Floor: floor}
			s.Met[Case{What: "a contact replaced"}]++
		default:
			s.Met[Case{What: "a contact spared"}]++
		}
	}
}
