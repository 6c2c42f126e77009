package inforce

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// mostMembers bounds those that an undoing keeps of the fallen pages, and again those that it reads for the fallen lists.
const mostMembers = 4_000_000

// adoptionIn returns the index from which sets have a layer of their own.
func adoptionIn(epochs []rules.Epoch) uint64 {
	for _, e := range epochs {
		if e.Version >= rules.SetsVersion {
			return e.Index
		}
	}
	return math.MaxUint64
}

// noteSets is given each fallen change to a routing record.
func (u *Undoing) noteSets(op *entry.RecordOp) {
	for _, edit := range SetEditsIn(op) {
		if len(u.editedSets) < mostRecords {
			u.editedSets[edit.Name] = true
		}
		u.Partial = u.Partial || !u.editedSets[edit.Name]
	}
	if set, hash, text := PageIn(op); set != "" && u.pages[hash] == nil && u.affords(&u.membersKept, len(text)/len("AS1 ")+1) {
		u.pages.Add(text)
	}
}

func (u *Undoing) affords(spent *int, members int) bool {
	if *spent+members > mostMembers {
		u.Partial = true
		return false
	}
	*spent += members
	return true
}

// touchedSets names the sets that the fallen changes edit, and those in s of the touched numbers.
func (u *Undoing) touchedSets(s *state.State, touched map[number.Range]bool) []string {
	if !s.Meta().HasSets() {
		return nil
	}
	names := maps.Clone(u.editedSets)
	for numbers := range touched {
		if numbers.First == numbers.Last {
			for _, head := range s.SetHeads(numbers) {
				names[head.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// A setComparison is one set of version 7 as the recovery leaves it, and as the fallen changes had.
type setComparison struct {
	recovered []string
	// added has the index of the entry that last added each member, or 0 for one of the conversion.
	added map[string]uint64
	// cleared is that of the last fallen change to end all the earlier members, or 0.
	cleared uint64
	// unread is that of the last one with pages that did not fall, and whose members are therefore unknown here.
	unread uint64
}

func (u *Undoing) compareSet(set *state.Set) *setComparison {
	c := &setComparison{added: map[string]uint64{}}
	if c.recovered, _ = set.Members(); len(c.recovered) == 0 { // an incomplete set gives what is left
		return c
	}
	for _, member := range c.recovered {
		c.added[member] = 0
	}
	for _, list := range set.Lists {
		if list.Verb != rules.ListAdds || list.Index == u.adoption {
			continue
		}
		for member := range strings.FieldsSeq(list.Text) {
			if index, stays := c.added[member]; stays {
				c.added[member] = max(index, list.Index)
			}
		}
	}
	return c
}

// applyToSets takes a fallen change to the record of the sets' AS number.
func (u *Undoing) applyToSets(c *comparison, index uint64, op *entry.RecordOp) {
	if op.Replaces() && index < u.adoption || len(c.sets) > 0 && rules.MayDropSets(op) && u.isByTrustees(index) {
		c.setsCleared = index
	}
	if index < u.adoption && len(c.sets) > 0 {
		c.endBlankedSets(index, op.Fields.Map())
	}
	for _, edit := range SetEditsIn(op) {
		size := len(edit.members)
		for _, hash := range edit.Pages {
			size += len(u.pages[hash])
		}
		if set := c.sets[edit.Name]; set != nil && u.affords(&u.membersRead, size) {
			members, complete := edit.Members(u.pages)
			if set.apply(index, edit.Action, members); !complete {
				set.unread = index
			}
		}
	}
}

// endBlankedSets takes a change from when sets were fields. A record's deletion then blanked each set's own, with its edits.
func (c *comparison) endBlankedSets(index uint64, written map[string]string) {
	for name, set := range c.sets {
		if value, named := written[routes.Set{Name: name}.Field()]; named && value == "" {
			set.apply(index, rules.SetEnd, nil)
		}
	}
}

// isByTrustees reports whether a threshold of the trustees of its time signed a fallen change.
func (u *Undoing) isByTrustees(index uint64) bool {
	var trustees entry.Trustees
	for _, e := range u.epochs {
		if e.Index <= index {
			trustees = e.Trustees
		}
	}
	signed := 0
	for _, key := range u.signersAt(index) {
		if slices.Contains(trustees.Keys, key) {
			signed++
		}
	}
	return signed >= max(1, trustees.Threshold)
}

func (c *setComparison) apply(index uint64, action rules.SetAction, members []string) {
	if action == rules.SetReplace || action == rules.SetEnd {
		c.cleared = index
	}
	for _, member := range members {
		if action != rules.SetRemove {
			c.added[member] = max(c.added[member], index)
		} else if c.added[member] < index {
			delete(c.added, member)
		}
	}
}

// lines says which members only the fallen changes had given the set, and which they had ended.
// cleared is the index of the last to end all the sets of its AS number.
func (c *setComparison) lines(name string, cleared uint64) (withdrawn, restored []string) {
	served := maps.Clone(c.added)
	maps.DeleteFunc(served, func(_ string, index uint64) bool { return index < max(cleared, c.cleared) })
	var ended []string
	for _, member := range c.recovered {
		if _, wasServed := served[member]; !wasServed {
			ended = append(ended, member)
		}
		delete(served, member)
	}
	withdrawn = membersLine(name, slices.Sorted(maps.Keys(served)))
	if c.unread >= max(1, cleared, c.cleared) && isSpelled(name) {
		withdrawn = append(withdrawn, fmt.Sprintf("as-set %s, what entry %d said on its pages", name, c.unread))
	}
	return withdrawn, membersLine(name, ended)
}

// membersLine returns no line for no members. It passes over words that are no members, which a forger can log.
func membersLine(name string, members []string) []string {
	members = slices.DeleteFunc(members, func(word string) bool { return !isSpelled(word) })
	if len(members) == 0 || !isSpelled(name) {
		return nil
	}
	const shown = 1000
	line := fmt.Sprintf("as-set %s, %s", name, strings.Join(members[:min(len(members), shown)], " "))
	if len(members) > shown {
		line += fmt.Sprintf(" and %d more", len(members)-shown)
	}
	return []string{line}
}
