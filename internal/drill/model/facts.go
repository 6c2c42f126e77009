package model

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// This is "False claims" in docs/spec/rules.md.

var givenOut = []string{
	"ALLOCATED", "ALLOCATED PA", "ALLOCATED PI", "ALLOCATED PORTABLE", "ALLOCATED-ASSIGNED PA", "ALLOCATED-BY-RIR",
	"ASSIGNED PI", "ASSIGNED ANYCAST", "ASSIGNED PORTABLE", "DIRECT ALLOCATION", "DIRECT ASSIGNMENT", "LEGACY",
}

// plain is a status but for case and spacing.
func plain(value string) string { return strings.Join(strings.Fields(strings.ToUpper(value)), " ") }

func saysGivenOut(status string) bool { return slices.Contains(givenOut, plain(status)) }

func (s *State) changesCountry(a Act) bool {
	return a.Op == SetFields && a.names("country") && a.Fields["country"] != s.Holders[a.Holder].Fields["country"].Value
}

// hasReceived reports whether the holder has numbers that it was not imported with.
func (s *State) hasReceived(holder Hash) bool {
	return Count(slices.Collect(maps.Values(s.Holdings)), func(h Holding) bool { return h.Holder == holder && !h.Imported }) > 0
}

func (c Cell) hasFact() bool {
	return Count(holdingFacts, func(f string) bool { return c.Fields[f].Value != "" }) > 0
}

// factsAt returns the first record of kind holding that has a fact at this atom.
func (s *State) factsAt(atom Range) (Name, Cell) {
	var names []Name
	for p, c := range s.Cells {
		if p.Atom == atom && !p.Name.Assignment && c.hasFact() {
			names = append(names, p.Name)
		}
	}
	if names == nil {
		return Name{}, Cell{}
	}
	first := slices.MinFunc(names, func(a, b Name) int {
		return cmp.Or(a.Range.First.compare(b.Range.First), b.Range.Last.compare(a.Range.Last))
	})
	return first, s.Cells[Place{first, atom}]
}

// stated returns the facts that a states, and whether it is LEGACY wherever it states any.
func (s *State) stated(a Act) (facts []string, legacy bool) {
	legacy = true
	for _, atom := range s.Atoms.In(a.Numbers) {
		old := s.Cells[Place{a.Name, atom}].Fields
		value := func(fact string) string {
			if a.names(fact) || s.wipes(a) {
				return a.Fields[fact]
			}
			return old[fact].Value
		}
		for _, fact := range holdingFacts {
			changed := value(fact) != old[fact].Value
			byStatus := saysGivenOut(value("status")) && (changed || !saysGivenOut(old["status"].Value))
			byName := changed && (strings.HasPrefix(fact, "delegated-") || atom.Family == 1 && fact != "status")
			if value(fact) != "" && (byStatus || byName) {
				facts, legacy = append(facts, fact), legacy && plain(value("status")) == "LEGACY"
			}
		}
	}
	return facts, legacy
}

// misstates reports whether a writes an assignment, and states a fact that it does not repeat at every one of its numbers.
func (s *State) misstates(a Act) bool {
	if a.Op < CreateRecord || !a.Name.Assignment {
		return false
	}
	facts, legacy := s.stated(a)
	atoms := s.Atoms.In(a.Numbers)
	name, _ := s.factsAt(atoms[0])
	outside := func(atom Range) bool { return !a.Name.Range.Contains(atom) && s.Cells[Place{name, atom}].hasFact() }
	for _, atom := range atoms {
		holding := s.Cells[Place{name, atom}].Fields
		excused := legacy && plain(holding["status"].Value) == "LEGACY" && slices.ContainsFunc(s.Atoms, outside)
		for _, fact := range facts {
			value := holding[fact].Value
			if fact == "country" {
				value = cmp.Or(value, holding["delegated-country"].Value, s.Holders[a.Holder].Fields["country"].Value)
			}
			repeats := a.names(fact) && strings.EqualFold(strings.TrimSpace(a.Fields[fact]), strings.TrimSpace(value))
			if !repeats && (!excused || strings.HasPrefix(fact, "delegated-")) {
				return true
			}
		}
	}
	return false
}
