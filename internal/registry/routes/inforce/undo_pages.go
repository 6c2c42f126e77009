package inforce

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Up to version 6 a set's pages lay at addresses, and so a set could end with numbers that it has nothing to do with.

// A PagedSet is a set that lacks such a page after a recovery, or that lacked one only because of a fallen change.
type PagedSet struct {
	Holder entry.HolderID `json:"holder"`
	Name   string         `json:"set"`
	// RestoredPage is the address of the page that is back. It is zero if the set is incomplete.
	RestoredPage number.Range `json:"restored_page,omitzero"`
	// Lacks has all the members that an incomplete set lacks, if they are on pages that fell.
	Lacks []string `json:"lacks,omitempty"`
}

// IsRestored reports whether the set is whole again.
func (p PagedSet) IsRestored() bool { return p.RestoredPage != number.Range{} }

func (p PagedSet) String() string {
	if p.IsRestored() {
		return fmt.Sprintf("as-set %s, which had lacked its page at %s", p.Name, p.RestoredPage)
	}
	return fmt.Sprintf("as-set %s, which lacks a page, and is in no filter until its holder replaces it", p.Name)
}

// WithRestored adds to a list a set that is whole again, of the holder with this handle.
func WithRestored(all []Undone, set PagedSet, holder string) []Undone {
	id, _ := rules.SetIDOf(set.Name)
	at, listed := slices.BinarySearchFunc(all, id.Numbers(), func(u Undone, r number.Range) int { return u.Numbers.Compare(r) })
	if !listed {
		all = slices.Insert(all, at, Undone{Numbers: id.Numbers(), Holder: holder})
	}
	all[at].Restored = append(all[at].Restored, set.String())
	return all
}

// PagedSets returns all those of the recovered state s. atAdoption is what PagedAtAdoption gave, if AdoptionHidesPages.
func (u *Undoing) PagedSets(s *state.State, atAdoption []PagedSet) (all []PagedSet) {
	if !s.Meta().HasSets() {
		return u.pagedInRecords(s)
	}
	then := map[string]PagedSet{}
	for _, set := range atAdoption {
		then[set.Name] = set
	}
	for id, head := range s.SetHeads(number.ASN.All()) {
		if hasGap(s, id) {
			all = appendHeld(all, s, id.Numbers(), PagedSet{Name: head.Name, Lacks: notEditedSince(s, id, then[head.Name].Lacks)})
		} else if then[head.Name].IsRestored() && u.isConverted(s, id) {
			all = appendHeld(all, s, id.Numbers(), then[head.Name])
		}
	}
	return all
}

// pagedInRecords is PagedSets for a state whose sets are not converted.
func (u *Undoing) pagedInRecords(s *state.State) (all []PagedSet) {
	served := u.servedPages(s)
	for d := range Overlapping(s, number.ASN.All()) {
		for _, set := range d.Sets {
			if paged, listed := u.comparePages(s, set, served); listed {
				all = appendHeld(all, s, d.Numbers, paged)
			}
		}
	}
	return all
}

// appendHeld gives a set the holder of its AS number, and leaves it out if that is no member.
func appendHeld(all []PagedSet, s *state.State, owner number.Range, set PagedSet) []PagedSet {
	for held := range s.EachHolding(owner) {
		if set.Holder = held.Holder; set.Holder != entry.Pool {
			all = append(all, set)
		}
	}
	return all
}

// hasGap reads only the lists of the conversion, which come first.
func hasGap(s *state.State, id rules.SetID) bool {
	for list := range s.SetLists(id, entry.Stamp{}) {
		if list.Verb == rules.ListGap || !list.ID.IsZero() {
			return list.Verb == rules.ListGap
		}
	}
	return false
}

func cellAt(s *state.State, address number.Range) rules.Content {
	return firstCell(Name(address), s.Record(Name(address)))
}

// servedPages returns the fields that the fallen changes had left at those addresses with a page in s which they wrote later.
func (u *Undoing) servedPages(s *state.State) map[number.Range]map[string]string {
	served, written := map[number.Range]map[string]string{}, map[number.Range]uint64{}
	for address := range u.written {
		if cell := cellAt(s, address); len(routes.PagedSets(cell.Fields.Map())) > 0 {
			served[address], written[address] = cell.Fields.Map(), cell.Last.Index
		}
	}
	if len(served) == 0 {
		return nil
	}
	for v, op := range u.fallen {
		record := routingChange(v, op)
		if record == nil || served[record.Name.Range] == nil || v.Index < written[record.Name.Range] {
			continue
		}
		fields := served[record.Name.Range]
		if record.Replaces() {
			clear(fields)
		}
		for name, value := range record.Fields.All() {
			if _, had := fields[name]; had || routes.IsPageField(name) {
				fields[name] = value
			}
		}
	}
	return served
}

func (u *Undoing) comparePages(s *state.State, set routes.Set, served map[number.Range]map[string]string) (_ PagedSet, listed bool) {
	paged, lacking, unknown := PagedSet{Name: set.Name}, false, false
	left := set.MembersOn(func(p routes.Page) []string {
		cell := cellAt(s, p.At)
		members, err := p.Members(set.Name, cell.Fields.Map())
		if err != nil {
			lacking, unknown = true, unknown || u.pages[p.Hash] == nil
		} else if u.hadEnded(set.Name, p, cell.Last.Index, served[p.At]) {
			paged.RestoredPage = p.At
		}
		return members
	})
	if !lacking {
		return paged, paged.IsRestored()
	}
	if paged = (PagedSet{Name: set.Name}); !unknown {
		whole := set.MembersOn(func(p routes.Page) []string {
			stored, _ := p.Members(set.Name, cellAt(s, p.At).Fields.Map()) // it is either there or among the fallen
			return slices.Concat(stored, u.pages[p.Hash])
		})
		paged.Lacks = slices.DeleteFunc(whole, func(member string) bool {
			_, isLeft := slices.BinarySearch(left, member)
			return isLeft
		})
		if !u.affords(&u.membersRead, len(paged.Lacks)) {
			paged.Lacks = nil
		}
	}
	return paged, true
}

// hadEnded reports whether a fallen change had ended a page that was written at an index. served is nil if none wrote there.
func (u *Undoing) hadEnded(set string, p routes.Page, written uint64, served map[string]string) bool {
	for span := range u.moved.Overlapping(p.At) {
		if span.Value > written {
			return true
		}
	}
	_, err := p.Members(set, served)
	return served != nil && err != nil
}
