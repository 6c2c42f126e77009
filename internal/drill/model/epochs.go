package model

import (
	"maps"
	"math"
	"slices"
)

// An Epoch is a record from the trustees' chain. The first is the founding.
type Epoch struct {
	Meta
	Index uint64
	// Pool is nil for upkeep.
	Pool   *Setup
	Ruling Ruling
	// Lost is what a recovery gives up. Those entries are holes from its own quarantine on, even if the log has them.
	Lost []Stretch
}

func givenUp(epochs []Epoch, index uint64) bool {
	return Count(epochs, func(e Epoch) bool { return Count(e.Lost, func(s Stretch) bool { return s.takes(index) }) > 0 }) > 0
}

func recoveries(epochs []Epoch) []Epoch {
	return slices.DeleteFunc(slices.Clone(epochs[1:]), func(e Epoch) bool { return e.Pool == nil })
}

// LatestRecovery returns the size of the latest recovery's head, or 0 if there was none.
func LatestRecovery(epochs []Epoch) (size uint64) {
	for _, e := range recoveries(epochs) {
		size = e.Index
	}
	return size
}

// Newest is the newest version of the rules.
const Newest = 8

// versionAt returns the version of the first recovery whose head holds this
// entry, or the newest if there is none.
func (l *Log) versionAt(epochs []Epoch, index uint64) int {
	for _, e := range recoveries(epochs) {
		if index < e.Index {
			return e.Version
		}
	}
	return l.Newest
}

// A Ruling is one recovery's own.
type Ruling struct {
	Thefts []Theft
	Voids  []Void
	// Irregular may be nil.
	Irregular *Stretch
}

// A Theft discounts a key.
type Theft struct {
	Key    Key
	From   uint64
	Except []uint64
}

// A Void voids a change, and its later copies.
type Void struct {
	Index uint64
	ID    Hash
}

func (r Ruling) judge(a *Act) {
	for _, t := range r.Thefts {
		if a.At >= t.From && !slices.Contains(t.Except, a.At) && slices.Contains(a.Keys, t.Key) {
			a.Keys = slices.DeleteFunc(slices.Clone(a.Keys), func(k Key) bool { return k == t.Key })
			a.discounted = append(a.discounted, t.Key)
		}
	}
	for _, v := range r.Voids {
		a.void = a.void || v.ID == a.ID && a.At >= v.Index
	}
}

func (s *State) Open(e Epoch) {
	stamp, converts := Stamp{e.Index, 0}, 0 < s.Version && s.Version < 7 && e.Version >= 7
	if 0 < s.Version && s.Version < Ranked && e.Version >= Ranked {
		s.Met[Case{What: "adoption"}]++
		s.Subjects[adoption] = Stamp{e.Index, math.MaxUint64}
	}
	s.Meta = e.Meta
	for _, t := range e.Ruling.Thefts {
		s.Marks[Mark{Kind: markStolen, Hash: Hash(t.Key)}] = true
	}
	for seat, c := range s.Contacts {
		if c.Live && (s.stolen(seat.Key) || e.Pool != nil && seat.Holder == Pool) {
			s.Contacts[seat] = Contact{Floor: stamp}
		}
	}
	if e.Pool != nil {
		s.setUpPool(e)
	}
	if converts {
		s.Subjects[setsAdoption] = stamp
		s.convertSets(e.Index)
	}
}

func (s *State) setUpPool(e Epoch) {
	stamp := Stamp{e.Index, 0}
	h, founded := s.Holders[Pool]
	if !founded {
		h = Holder{Object: newObject(stamp, map[string]string{"handle": "POOL"}), LastResort: true}
	}
	h.setThresholds(*e.Pool, stamp)
	h.Write = Write{Index: e.Index, Order: true}
	s.Holders[Pool] = h
	for _, m := range e.Pool.Members {
		if !s.stolen(m.Key) {
			s.add(Pool, m, stamp, h.Write)
		}
	}
}

// Load applies an import chunk, if it is the next.
func (s *State) Load(index uint64, c *chunk) bool {
	if c == nil || c.hash != s.NextImport {
		return false
	}
	if s.Version < 7 && slices.ContainsFunc(c.items, func(it item) bool { return it.what == importList }) {
		return false
	}
	s.NextImport = c.next
	stamp, write := Stamp{index, 0}, Write{Index: index}
	for _, it := range c.items {
		_, exists := s.Holders[it.holder]
		atoms := s.Atoms.In(it.name.Range)
		overlaps := Count(atoms, func(a Range) bool { _, held := s.Holdings[a]; return held }) > 0
		switch {
		case it.what == importHolder && !exists:
			h := Holder{Object: newObject(stamp, it.fields), LastResort: true, Imported: true, Write: write}
			h.setThresholds(Setup{Transfer: 1, Manage: 1}, stamp)
			s.Holders[it.holder] = h
		case it.what == importHolding && exists && !overlaps:
			s.pieces++
			for _, a := range atoms {
				s.Holdings[a] = Holding{Holder: it.holder, Stamp: stamp, Piece: s.pieces, Imported: true, Write: write}
			}
		case it.what == importList:
			s.loadList(index, it)
		case it.what == importRecord:
			fields := maps.Clone(it.fields)
			if s.Version >= 7 && !it.name.Assignment {
				maps.DeleteFunc(fields, func(name, _ string) bool { return retired(name) })
			}
			for _, a := range atoms {
				if _, taken := s.Cells[Place{it.name, a}]; !taken {
					s.Cells[Place{it.name, a}] = Cell{Object: newObject(stamp, fields), Live: true, Imported: true, Write: write}
				}
			}
		}
	}
	return true
}
