package model

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// convertSets is the six steps under "Converting AS sets" in docs/spec/rules.md.
func (s *State) convertSets(index uint64) {
	all := s.oldSteps()
	for set, steps := range all {
		if len(set.Name) > 200 {
			s.Met[Case{What: "an old set whose name is too long"}]++
			continue
		}
		s.Heads[set] = Head{Stamp{index, 0}, s.ownCell(set.AS).Write}
		if own := steps[0]; len(steps) == 1 && own.seen > 0 && len(own.members)+len(own.pages) == 0 {
			s.Met[Case{What: "an old set that is ended"}]++
			continue
		}
		members, missing := s.oldMembers(set, all)
		var lists []List
		for _, text := range joined(members) {
			lists = append(lists, List{Verb: verbAdds, Index: index, Text: text})
		}
		s.count(map[string]bool{"an old set with no members": members == nil, "an old set with edits": len(steps) > 1, "an old set of several lists": len(lists) > 1})
		if missing {
			lists = append(lists, List{Verb: verbGap, Index: index})
		}
		for position, list := range lists {
			s.Lists[ListRow{Set: set, Stamp: Stamp{index, 0}, Position: uint32(position)}] = list
		}
	}
	for p, cell := range s.Cells {
		if cell.Live && !p.Name.Assignment {
			s.Cells[p] = s.stripped(cell)
		}
	}
	s.prune(index)
}

// ownCell returns the cell of the record of kind holding that is named for one number.
func (s *State) ownCell(number Range) Cell { return s.Cells[Place{Name{Range: number}, number}] }

// oldSteps is steps 1 and 2.
func (s *State) oldSteps() map[Set][]oldList {
	steps := map[Set][]oldList{}
	var edits []oldList
	for as, h := range s.Holdings {
		if !as.isOneAS() || h.Holder == Pool {
			continue
		}
		for field, f := range s.ownCell(as).Fields {
			slot := slices.Index(Slots, field)
			if edit, ok := readOldEdit(as, f.Value); ok && (slot >= 0 || field == FieldFor(f.Value)) {
				edit.slot, edit.field = max(slot, 0), field
				edits = append(edits, edit)
			}
			if own, ok := readOldList(as, f.Value); ok && field == FieldFor(own.set.Name) {
				steps[own.set] = []oldList{own}
			}
		}
	}
	slices.SortFunc(edits, func(a, b oldList) int {
		return cmp.Or(cmp.Compare(a.seen, b.seen), cmp.Compare(a.slot, b.slot), cmp.Compare(b.field, a.field))
	})
	for _, edit := range edits {
		if steps[edit.set] == nil {
			steps[edit.set] = []oldList{{}}
		}
		if edit.seen >= steps[edit.set][0].seen {
			steps[edit.set] = append(steps[edit.set], edit)
		}
	}
	return steps
}

// oldPageMembers is step 3. It reports false if the page is missing.
func (s *State) oldPageMembers(set Set, page oldPage, all map[Set][]oldList) ([]string, bool) {
	fields := s.ownCell(page.number).Fields
	var listers []Set
	for other, steps := range all {
		if slices.ContainsFunc(steps, func(l oldList) bool { return slices.Contains(l.pages, page) }) {
			listers = append(listers, other)
		}
	}
	slices.SortFunc(listers, func(a, b Set) int { return cmp.Or(a.AS.First.compare(b.AS.First), cmp.Compare(a.Name, b.Name)) })
	named := slices.IndexFunc(listers, func(other Set) bool { return other.Name == fields[Page[0]].Value })
	owner := listers[max(named, 0)]

	var inPlace, aside []string
	for _, f := range Page[1:] {
		inPlace = append(inPlace, fields[f].Value)
		aside = append(aside, fields[FieldFor(set.Name+" "+page.hash+" "+f)].Value)
	}
	if text := strings.Join(inPlace, "\n"); set == owner && strings.HasPrefix(digits(text), page.hash) {
		s.count(map[string]bool{"an old page in its place": true, "an old page that several sets list": len(listers) > 1})
		return spellings(text)
	}
	if text := strings.Join(aside, "\n"); strings.HasPrefix(digits(text), page.hash) {
		s.Met[Case{What: "an old page that was moved aside"}]++
		return spellings(text)
	}
	s.Met[Case{What: "an old page that is missing"}]++
	return nil, false
}

// oldMembers is step 4. The members are in the order of their bytes.
func (s *State) oldMembers(set Set, all map[Set][]oldList) (members []string, missing bool) {
	remains := map[string]bool{}
	for _, step := range all[set] {
		named := slices.Clone(step.members)
		for _, page := range step.pages {
			more, found := s.oldPageMembers(set, page, all)
			named, missing = append(named, more...), missing || !found
		}
		for _, member := range named {
			remains[member] = !step.removes
		}
	}
	for _, member := range slices.Sorted(maps.Keys(remains)) {
		switch {
		case !remains[member]:
		case len(member) > 200:
			missing = true
			s.Met[Case{What: "an old member that is too long"}]++
		default:
			members = append(members, member)
		}
	}
	return members, missing
}

// joined returns the texts of step 5, of which there is at least one.
func joined(members []string) (texts []string) {
	rest := strings.Join(members, " ")
	for len(rest) > 57344 {
		cut := strings.LastIndexByte(rest[:57344+1], ' ')
		texts, rest = append(texts, rest[:cut]), rest[cut+1:]
	}
	return append(texts, rest)
}

// stripped is step 6.
func (s *State) stripped(cell Cell) Cell {
	kept, lost, values := map[string]Field{}, map[string]Field{}, 0
	for name, f := range cell.Fields {
		asImported := cell.Imported && f.Stamp == Stamp{}
		if retired(name) || name == "as-set-aliases" && f.Value != "" && !asImported {
			lost[name] = f
		} else if kept[name] = f; f.Value != "" {
			values++
		}
	}
	switch {
	case len(lost) == 0:
		return cell
	case values == 0:
		s.Met[Case{What: "a cell that the conversion empties"}]++
		return Cell{Object: Object{Floor: cell.highest()}}
	}
	s.Met[Case{What: "a cell that the conversion strips"}]++
	kept[Page[0]] = Field{Stamp: Object{Fields: lost}.highest()}
	cell.Fields = kept
	return cell
}
