package model

import (
	"maps"
	"slices"
)

// This is "AS sets" in docs/spec/rules.md.

// A Head is zero for a set that has none.
type Head struct {
	Floor Stamp
	Write Write
}

// A ListRow is where a list is kept.
type ListRow struct {
	Set      Set
	Stamp    Stamp
	ID       Hash
	Position uint32
}

// A List has the zero Own stamp unless an order wrote it.
type List struct {
	Verb  byte
	Index uint64
	Own   Stamp
	Text  string
}

// The verbs, as in docs/spec/state.md.
const (
	verbAdds = iota + 1
	verbRemoves
	verbGap
)

// A PageRow is where the text of a waiting page is kept.
type PageRow struct {
	Set       Set
	Order     bool
	Own       Stamp
	For, Hash Hash
}

// ListsOf returns the rows of a set's lists, in no order.
func (s *State) ListsOf(set Set) []ListRow {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.Lists)), func(row ListRow) bool { return row.Set != set })
}

// pageRows returns the row that a page adds, or those that a list change needs.
func (s *State) pageRows(a Act, sc *SetChange) (rows []PageRow) {
	order := s.order(a.Holder, a.Keys)
	if sc.Action == "page" {
		return []PageRow{{sc.Set, order, a.Stamp, sc.For, sc.pageHash()}}
	}
	for _, hash := range sc.Pages {
		rows = append(rows, PageRow{sc.Set, order, a.Stamp, a.ID, hash})
	}
	return rows
}

func (s *State) waits(row PageRow) bool {
	_, there := s.Pages[row]
	return there
}

func (s *State) lackedPages(a Act, sc *SetChange) []PageRow {
	return slices.DeleteFunc(s.pageRows(a, sc), s.waits)
}

func (s *State) applyToSet(a Act, sc *SetChange) Outcome {
	fault := s.setFault(a, sc)
	s.writeSubjects(a, fault == none)
	if fault != none {
		return Outcome{Misses: map[Range]Fault{sc.Set.AS: fault}}
	}
	s.count(map[string]bool{
		"a set's " + sc.Action:                          !a.rank.applies,
		"a set's " + sc.Action + " by order":            a.rank.applies,
		"a set's " + sc.Action + " with pages":          !a.rank.applies && sc.Pages != nil,
		"a set's " + sc.Action + " with pages by order": a.rank.applies && sc.Pages != nil,
	})
	s.setEffect(a, sc)
	return Outcome{}
}

func (s *State) setFault(a Act, sc *SetChange) Fault {
	page, id := sc.Action == "page", a.ID
	if page {
		id = sc.For
	}
	listed := func(row ListRow) bool { return row.Stamp == a.rank.judged && row.ID == id }
	h, held := s.Holdings[sc.Set.AS]
	for _, condition := range []struct {
		met   bool
		fault Fault
		what  string
	}{
		{a.Stamp.Seen < s.Subjects[setsAdoption].Seen, superseded, "drafted before the adoption"},
		{!a.rank.judged.exceeds(s.Heads[sc.Set].Floor), superseded, "that does not exceed the floor"},
		{slices.ContainsFunc(s.ListsOf(sc.Set), listed), superseded, "whose list is there"},
		{page && len(s.lackedPages(a, sc)) == 0, superseded, "that waits already"},
		{!held || h.Holder != a.Holder, notHeld, "for a number that is not held"},
		{!page && len(s.lackedPages(a, sc)) > 0, noRecord, "that lacks a page"},
	} {
		if condition.met {
			s.Met[Case{What: "a set change " + condition.what}]++
			return condition.fault
		}
	}
	return none
}

func (s *State) setEffect(a Act, sc *SetChange) {
	rows, stamp := s.pageRows(a, sc), a.rank.judged
	if sc.Action == "page" {
		s.Pages[rows[0]] = sc.Text
		return
	}
	var texts []string
	for _, row := range rows {
		texts = append(texts, s.Pages[row])
		delete(s.Pages, row)
	}
	if texts == nil && sc.Action != "end" {
		texts = []string{sc.Text}
	}

	head := Head{s.Heads[sc.Set].Floor, s.write(a)}
	if sc.Action == "end" || sc.Action == "replace" {
		head.Floor = stamp
		s.clearSet(a, sc.Set, func(of Stamp) bool { return !of.exceeds(stamp) })
	}
	s.Heads[sc.Set] = head

	for position, text := range texts {
		list := List{Verb: verbAdds, Index: a.At, Text: text}
		if sc.Action == "remove" {
			list.Verb = verbRemoves
		}
		if s.order(a.Holder, a.Keys) {
			list.Own = a.Stamp
		}
		s.Lists[ListRow{sc.Set, stamp, a.ID, uint32(position)}] = list
	}
}

// clearSet takes the rows whose stamps a reaches, and returns the stamps of those that went.
func (s *State) clearSet(a Act, set Set, reaches func(Stamp) bool) (went []Stamp) {
	spares := a.Op != Move && s.order(a.Holder, a.Keys)
	for _, row := range s.ListsOf(set) {
		switch {
		case !reaches(row.Stamp):
			s.Met[Case{What: "a list newer than a clearing"}]++
		case spares && s.Lists[row].Own.exceeds(a.Stamp):
			s.Met[Case{What: "an order's list spared"}]++
		default:
			went = append(went, row.Stamp)
			delete(s.Lists, row)
		}
	}
	for row := range s.Pages {
		if row.Set == set && !row.Order && reaches(row.Own) {
			went = append(went, row.Own)
			delete(s.Pages, row)
			s.Met[Case{What: "a waiting page cleared"}]++
		}
	}
	return went
}

// dropSets clears the sets of a number at which a took effect, if a is a transfer or an order that deletes its record.
func (s *State) dropSets(a Act, atom Range) {
	deletes := a.Op == DeleteRecord && !a.Name.Assignment && a.Name.Range.isOneAS() && s.order(a.Holder, a.Keys)
	if s.Version < 7 || a.Op != Move && !deletes {
		return
	}
	sets := map[Set]bool{}
	for row := range s.Lists {
		sets[row.Set] = true
	}
	for row := range s.Pages {
		sets[row.Set] = true
	}
	for set := range sets {
		if set.AS != atom {
			continue
		}
		for _, stamp := range s.clearSet(a, set, func(Stamp) bool { return true }) {
			s.count(map[string]bool{"a set cleared by a transfer": !deletes, "a set cleared by an order to delete": deletes})
			if head := s.Heads[set]; stamp.exceeds(head.Floor) {
				s.Heads[set] = Head{stamp, head.Write}
			}
		}
	}
}

func (s *State) headLeftOut(set Set, index uint64) bool {
	return s.Heads[set].Floor.leftOut(index) && len(s.ListsOf(set)) == 0
}

func (s *State) pruneSets(index uint64) {
	for set := range s.Heads {
		if s.headLeftOut(set, index) {
			delete(s.Heads, set)
			s.Met[Case{What: "a head left out"}]++
		}
	}
	for row := range s.Pages {
		if row.Own.leftOut(index) {
			delete(s.Pages, row)
			s.Met[Case{What: "a waiting page left out"}]++
		}
	}
}

// loadList applies the fourth kind of item in the import chunk at index.
func (s *State) loadList(index uint64, it item) {
	set := Set{it.name.Range, it.set}
	row := ListRow{Set: set, Position: it.position}
	_, taken := s.Lists[row]
	hasFloor := s.Heads[set].Floor != Stamp{} && !s.headLeftOut(set, index)
	if !set.wellNamed() || !s.Holdings[set.AS].Imported || hasFloor || taken {
		s.Met[Case{What: "a list not imported"}]++
		return
	}
	s.Lists[row] = List{Verb: verbAdds, Index: index, Text: it.text}
	s.Heads[set] = Head{Write: Write{Index: index}}
	s.Met[Case{What: "a list imported"}]++
}

// setSizes returns the sizes of a set's lists, of its AS number's lists, and of that number's pages that still wait at index.
func (s *State) setSizes(set Set, index uint64) (own, lists, pages int) {
	for row, list := range s.Lists {
		if row.Set == set {
			own += 128 + len(list.Text)
		}
		if row.Set.AS == set.AS {
			lists += 128 + len(list.Text)
		}
	}
	for row, text := range s.Pages {
		if row.Set.AS == set.AS && !row.Order && !row.Own.leftOut(index) {
			pages += 128 + len(text)
		}
	}
	return own, lists, pages
}

// setIrregularity tests a set change that is no order, and would leave the state after.
func (s *State) setIrregularity(a Act, sc *SetChange, after *State) string {
	limit := 4 << 20
	if sc.Action == "remove" {
		limit = 5 << 20
	}
	ownWas, listsWere, pagesWere := s.setSizes(sc.Set, a.At)
	own, lists, pages := after.setSizes(sc.Set, a.At)
	switch {
	case own > max(ownWas, limit), lists > max(listsWere, 64<<20), pages > max(pagesWere, 64<<20):
		return "too-large"
	case sc.Action != "page" && s.shortOfDemand(a, s.Holders[a.Holder].Fields["routing-threshold"].Value):
		return "too-few-keys"
	}
	return ""
}
