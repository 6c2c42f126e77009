package model

import (
	"encoding/binary"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// A Stretch is a ruling's void-irregular, or a hole.
type Stretch struct {
	First, End uint64
	Except     []uint64
}

func (s *Stretch) takes(index uint64) bool {
	return s != nil && s.First <= index && index < s.End && !slices.Contains(s.Except, index)
}

// Trial returns the state that a would leave, and its outcome.
func (s *State) Trial(a Act) (*State, Outcome) {
	after := *s
	after.Holders, after.Contacts, after.Marks = maps.Clone(s.Holders), maps.Clone(s.Contacts), maps.Clone(s.Marks)
	after.Subjects, after.Holdings, after.Cells = maps.Clone(s.Subjects), maps.Clone(s.Holdings), maps.Clone(s.Cells)
	after.Heads, after.Lists, after.Pages = maps.Clone(s.Heads), maps.Clone(s.Lists), maps.Clone(s.Pages)
	after.Met = map[Case]int{}
	return &after, after.Apply(a)
}

// irregularity returns the kind of an irregular change, or "" for a regular one.
func (s *State) irregularity(a Act) string { return s.firstKind(a, true) }

// firstKind passes over part-of-name, unless that counts.
func (s *State) firstKind(a Act, partCounts bool) string {
	after, o := s.Trial(a)
	named := s.Atoms.In(a.Numbers)
	effective := slices.DeleteFunc(slices.Clone(named), func(atom Range) bool {
		return o.Misses[atom] != none || slices.Contains(a.barred, atom)
	})
	if o.Fault != none || len(named) > 0 && len(effective) == 0 {
		return ""
	}
	if a.Op != Enrol && s.order(a.Holder, a.Keys) || a.Op == Move && s.order(a.Buyer, a.Keys) {
		return ""
	}
	if sc := a.setChange(s.Version); sc != nil {
		return s.setIrregularity(a, sc, after)
	}

	holder := a.Holder
	if a.Op == Enrol {
		holder = a.ID
	}
	handle, namesHandle := a.Fields["handle"]
	handled := a.Op == Enrol || a.Op == SetFields && namesHandle
	overfull := func(atom Range) bool { return len(after.Holdings[atom].Evidence) > 256 }
	live := func(atom Range) bool { return s.Cells[Place{a.Name, atom}].Live }
	start := a.Op >= CreateRecord && Count(named, live) == 0
	limited := a.Op >= CreateRecord && !s.isMarker(a.Change)
	switch {
	case handled && (!wellFormedHandle.MatchString(handle) || readsAsNumbers(handle)):
		return "bad-handle"
	case handled && s.taken(handle, holder):
		return "taken-handle"
	case (handled || a.Op == Move) && s.registrars(a) == 0:
		return "unapproved"
	case a.Op == Enrol && len(a.Setup.Members) > 256,
		a.addsContact() && !s.Contacts[a.Seat()].Live && s.contacts(holder) >= 256:
		return "too-many-contacts"
	case s.breaksCustody(a, after):
		return "breaks-custody"
	case a.Op == AddEvidence && Count(effective, overfull) > 0:
		return "too-much-evidence"
	case start && partCounts && a.Numbers != a.Name.Range:
		return "part-of-name"
	case start && s.neighbours(a.Name, a.At) >= 32:
		return "crowded"
	case start && partCounts && len(effective) < len(named):
		return "part-of-name"
	case (a.Op == Enrol || a.Op == SetFields) && outgrows(s.Holders[holder].size(), after.Holders[holder].size()),
		limited && outgrows(s.largest(a.Name, named), after.largest(a.Name, named)):
		return "too-large"
	case limited && s.Version >= 4 && tooManyParts(s.Whole(a.Name, a.At), after.Whole(a.Name, a.At)):
		return "too-many-parts"
	case s.Version >= 5 && s.unapprovedFact(a):
		return "unapproved-fact"
	case s.Version >= 5 && s.tooFewKeys(a):
		return "too-few-keys"
	case s.Version >= 5 && s.breaksPolicy(a, holder):
		return "breaks-policy"
	}
	return ""
}

func (s *State) taken(handle string, by Hash) bool {
	organisation := Digest("cadastre/imported-holder/v1", []byte("organisation "+strings.ToUpper(handle)))
	_, imported := s.Holders[organisation]
	return s.namesakes(handle, by) != nil || s.Version >= 5 && imported && organisation != by
}

// namesakes returns the other holders that have a handle.
func (s *State) namesakes(handle string, by Hash) (others []Hash) {
	upper := strings.ToUpper(handle)
	for id, h := range s.Holders {
		if has := strings.ToUpper(h.Fields["handle"].Value); id != by && has == upper {
			others = append(others, id)
		}
	}
	return others
}

func (s *State) contacts(holder Hash) (n int) {
	for seat, c := range s.Contacts {
		if seat.Holder == holder && c.Live {
			n++
		}
	}
	return n
}

// neighbours counts the other names that have n's covering prefix, and a cell at index.
func (s *State) neighbours(n Name, index uint64) int {
	names := map[Name]bool{}
	for p, c := range s.Cells {
		if p.Name != n && p.Name.Range.coveringPrefix() == n.Range.coveringPrefix() && !c.leftOut(index) {
			names[p.Name] = true
		}
	}
	return len(names)
}

func (r Range) coveringPrefix() Range {
	first, last := r.First.big(), r.Last.big()
	for bit := range new(big.Int).Xor(first, last).BitLen() {
		first.SetBit(first, bit, 0)
		last.SetBit(last, bit, 1)
	}
	first.FillBytes(r.First[:])
	last.FillBytes(r.Last[:])
	return r
}

func outgrows(before, after int) bool { return after > 32768 && after > before }

// width is the length of a uint.
func width(v uint64) int { return len(binary.AppendUvarint(nil, v)) }

// size is the length of the object's table in docs/spec/state.md.
func (o Object) size() (n int) {
	for name, f := range o.Fields {
		n += width(uint64(len(name))) + len(name) + width(uint64(len(f.Value))) + len(f.Value) + width(f.Stamp.Seen) + width(f.Stamp.Seq)
	}
	return n
}

func (s *State) largest(n Name, atoms Atoms) (size int) {
	for _, atom := range atoms {
		size = max(size, s.Cells[Place{n, atom}].size())
	}
	return size
}

var (
	wellFormedHandle = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

	dottedQuad = regexp.MustCompile(`^(0|[1-9]\d*)\.(0|[1-9]\d*)\.(0|[1-9]\d*)\.(0|[1-9]\d*)$`)
	plainAS    = regexp.MustCompile(`^(?i:ASN?)?(\d+)$`)
	dottedAS   = regexp.MustCompile(`^(?i:ASN?)(\d+)\.(\d+)$`)
)

func readsAsNumbers(handle string) bool {
	from, to, two := strings.Cut(handle, "-")
	if !two {
		to = from
	}
	family, first := readNumber(from)
	other, last := readNumber(to)
	return family != 0 && family == other && first <= last
}

// readNumber returns the family 0 unless text is one number.
func readNumber(text string) (family byte, value uint64) {
	for form, family := range map[*regexp.Regexp]byte{dottedQuad: 4, plainAS: 1, dottedAS: 1} {
		match := form.FindStringSubmatch(text)
		if match == nil {
			continue
		}
		bits := 32 / form.NumSubexp()
		for _, digits := range match[1:] {
			part, _ := new(big.Int).SetString(digits, 10)
			if part.BitLen() > bits {
				return 0, 0
			}
			value = value<<bits | part.Uint64()
		}
		return family, value
	}
	return 0, 0
}
