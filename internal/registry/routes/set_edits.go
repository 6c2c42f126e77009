package routes

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/number"
)

const (
	editFieldPrefix = "as-set-edit-"
	editFieldDigits = 2
	// EditSlots is the number of fields for the edits of one AS number's sets. They are used
	// again, since a record keeps the row of a removed field for good.
	EditSlots = 1 << (4 * editFieldDigits)
)

// An Edit adds some members to a set, or removes them. It has a field of its own: if it
// rewrote the set's, its signer would sign a forger's members too, and no recovery would undo them.
type Edit struct {
	Slot    uint8
	Removes bool
	// List has the set's name, and only those members.
	List Set
	// aside is its field if the rules moved it, and found no free slot.
	aside string
	// spelling is the set's name as the stored value has it.
	spelling string
}

func isEditField(name string) bool {
	digits, ok := strings.CutPrefix(name, editFieldPrefix)
	return ok && len(digits) == editFieldDigits && isHex(digits)
}

// Field is the name of e's field.
func (e Edit) Field() string { return cmp.Or(e.aside, slotFields[e.Slot]) }

var slotFields = func() (fields [EditSlots]string) {
	for slot := range fields {
		fields[slot] = fmt.Sprintf("%s%02x", editFieldPrefix, slot)
	}
	return fields
}()

// isEditAside reports whether a field has an edit that the rules moved there.
func isEditAside(field, value string) bool {
	return (strings.HasPrefix(value, addsTo) || strings.HasPrefix(value, removesFrom)) && field == hashedField(value)
}

// spelledName is the first line of an edit's value, less its verb.
func spelledName(value string) string {
	line, _, _ := strings.Cut(value, "\n")
	if name, adds := strings.CutPrefix(line, addsTo); adds {
		return name
	}
	return strings.TrimPrefix(line, removesFrom)
}

// Value is that field's value.
func (e Edit) Value() string {
	if e.Removes {
		return removesFrom + e.List.Value()
	}
	return addsTo + e.List.Value()
}

const addsTo, removesFrom = "add to ", "remove from "

func parseEdit(numbers number.Range, field, value string) (e Edit, err error) {
	if e.spelling = spelledName(value); isEditField(field) {
		_, _ = fmt.Sscanf(field, editFieldPrefix+"%x", &e.Slot) // it has two hex digits
	} else {
		e.aside = field
	}
	list, adds := strings.CutPrefix(value, addsTo)
	if !adds {
		if list, e.Removes = strings.CutPrefix(value, removesFrom); !e.Removes {
			return e, fmt.Errorf("%.40q begins with neither %q nor %q", value, addsTo, removesFrom)
		}
	}
	if e.List, err = parseList(numbers, list); err == nil && e.Removes && len(e.List.Pages) > 0 {
		err = errors.New("a removal cannot have pages")
	}
	return e, err
}

// addEdit keeps the edits in the order in which they apply.
func (s *Set) addEdit(e Edit) {
	at, _ := slices.BinarySearchFunc(s.Edits, e, func(a, b Edit) int {
		return cmp.Or(cmp.Compare(a.List.Seen, b.List.Seen), cmp.Compare(a.Slot, b.Slot))
	})
	s.Edits = slices.Insert(s.Edits, at, e)
}

// steps returns s's own list, and then the edits that it has not replaced.
func (s Set) steps() []Edit {
	steps := []Edit{{List: s}}
	for _, e := range s.Edits {
		if e.List.Seen >= s.Seen {
			steps = append(steps, e)
		}
	}
	return steps
}

// fold returns the sorted members that some steps leave. It reads no pages.
func fold(steps []Edit) (members []string) {
	removed := map[string]bool{}
	for _, step := range slices.Backward(steps) {
		for _, member := range step.List.Members {
			if step.Removes {
				removed[member] = true
			} else if !removed[member] {
				members = append(members, member)
			}
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// AllMembers returns the members of s, given a way to the fields of its pages. A part of a set is never returned.
func (s Set) AllMembers(fieldsAt func(number.Range) map[string]string) ([]string, error) {
	var err error
	all := s.MembersOn(func(p Page) (members []string) {
		if err == nil {
			members, err = p.Members(s.Name, fieldsAt(p.At))
		}
		return members
	})
	if err != nil {
		return nil, fmt.Errorf("%s must be signed again: %w", s.Name, err)
	}
	return all, nil
}

// MembersOn returns the members of s if its pages have those that a function gives.
func (s Set) MembersOn(page func(Page) []string) []string {
	steps := s.steps()
	for i := range steps {
		list := &steps[i].List
		list.Members = slices.Clip(list.Members)
		for _, p := range list.Pages {
			list.Members = append(list.Members, page(p)...)
		}
	}
	return fold(steps)
}

// AllPages returns the pages of s's own list and of its edits.
func (s Set) AllPages() []Page {
	pages := slices.Clone(s.Pages)
	for _, edit := range s.Edits {
		pages = append(pages, edit.List.Pages...)
	}
	return pages
}

// A shownSet is what a reader of the AS number's record alone can tell of a set.
type shownSet struct {
	Name    string   `json:"name"`
	Members []string `json:"members,omitempty"`
	// Pages may have more members.
	Pages      []Page `json:"pages,omitempty"`
	Unlisted   bool   `json:"unlisted,omitempty"`
	Incomplete bool   `json:"incomplete,omitempty"`
}

// caveats say why the members that are shown are not all.
func (s Set) caveats() (lines []string) {
	if s.Unlisted {
		lines = append(lines, "To list its members, run: cadastre route as-set show "+s.Name)
	}
	if s.Incomplete {
		lines = append(lines, "INCOMPLETE: it has lost members, and must be signed again")
	}
	return lines
}

func (s Set) shown() shownSet {
	steps := s.steps()
	shown := shownSet{Name: s.Name, Members: fold(steps), Unlisted: s.Unlisted, Incomplete: s.Incomplete}
	for _, step := range steps {
		shown.Pages = append(shown.Pages, step.List.Pages...)
	}
	return shown
}

// MarshalJSON writes s with its edits applied.
func (s Set) MarshalJSON() ([]byte, error) { return json.Marshal(s.shown()) }

func (s Set) String() string {
	shown := s.shown()
	lines := []string{Set{Name: s.Name, Members: shown.Members, Pages: shown.Pages}.Value()}
	for _, step := range s.steps() {
		if step.Removes && len(shown.Pages) > 0 {
			lines = append(lines, "removed "+strings.Join(step.List.Members, " "))
		}
	}
	return "as-set " + strings.ReplaceAll(strings.Join(append(lines, s.caveats()...), "\n"), "\n", ", ")
}

// Fields returns the fields of s and of its edits.
func (s Set) Fields() map[string]string {
	fields := map[string]string{}
	if value := s.Value(); value != s.Name || len(s.Edits) == 0 {
		fields[s.Field()] = value
	}
	for _, e := range s.Edits {
		fields[e.Field()] = e.Value()
	}
	return fields
}

// isEnded reports whether the last word on s is a signed list of no members. Emptying its fields
// would end only those that the signer was shown, while a list outlives every earlier edit.
func (s Set) isEnded() bool {
	return s.Seen > 0 && len(s.Members)+len(s.Pages) == 0 && len(s.steps()) == 1
}

// WithoutEnded returns d less the sets that their holder has ended.
func (d Data) WithoutEnded() Data {
	if slices.ContainsFunc(d.Sets, Set.isEnded) {
		d.Sets = slices.DeleteFunc(slices.Clone(d.Sets), Set.isEnded)
	}
	return d
}

// Blank returns the fields of s, with no values. Even if s has no list of its own, that field is among
// them, in each spelling of the name: it tells the rules whose edits are not to be moved aside.
func (s Set) Blank() map[string]string {
	fields := map[string]string{s.Field(): ""}
	for _, e := range s.Edits {
		fields[e.Field()], fields[hashedField(e.spelling)] = "", ""
	}
	return fields
}
