package inforce

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
)

// A SetEdit is what a logged change says of one AS set, in the form of any version of the rules.
type SetEdit struct {
	// Action is never rules.SetPage.
	Action  rules.SetAction
	Name    string
	members []string
	// Pages has the hashes, in hexadecimal, of the pages with its other members.
	Pages []string
}

// SetEditsIn returns one for each set whose members op names. A command names only one.
func SetEditsIn(op entry.Op) (edits []SetEdit) {
	if c, ok := rules.SetChangeOf(rules.SetsVersion, op); ok && c.Action != rules.SetPage {
		edit := SetEdit{Action: c.Action, Name: c.Name, members: strings.Fields(c.Text)}
		for _, hash := range c.Pages {
			edit.Pages = append(edit.Pages, hash.String())
		}
		return []SetEdit{edit}
	}
	record, ok := op.(*entry.RecordOp)
	if !ok || record.Name.Kind != entry.KindHolding {
		return nil
	}
	written := routes.Data{Numbers: record.Name.Range}
	for name, value := range record.Fields.All() {
		_ = written.Read(name, value) // a bad value says nothing
	}
	for _, set := range written.Sets {
		edits = append(edits, editsOf(set, record.Fields.Map()[set.Field()] != "")...)
	}
	return edits
}

// editsOf joins the fields over which a change of version 6 spread one list.
func editsOf(set routes.Set, replaces bool) (edits []SetEdit) {
	if replaces {
		edits, set.Edits = []SetEdit{{Action: rules.SetReplace, Name: set.Name}}, slices.Insert(set.Edits, 0, routes.Edit{List: set})
	}
	for _, e := range set.Edits {
		if n := len(edits); n == 0 || e.Removes != (edits[n-1].Action == rules.SetRemove) {
			edits = append(edits, SetEdit{Action: rules.SetAdd, Name: set.Name})
		}
		last := &edits[len(edits)-1]
		if last.members = append(last.members, e.List.Members...); e.Removes {
			last.Action = rules.SetRemove
		}
		for _, page := range e.List.Pages {
			last.Pages = append(last.Pages, page.Hash)
		}
	}
	if replaces && len(edits[0].members)+len(edits[0].Pages) == 0 {
		edits[0].Action = rules.SetEnd
	}
	return edits
}

// Members returns the sorted members that e names, and whether pages has all that it needs.
func (e SetEdit) Members(pages Pages) (members []string, complete bool) {
	members, complete = slices.Clone(e.members), true
	for _, hash := range e.Pages {
		more, known := pages[hash]
		members, complete = append(members, more...), complete && known
	}
	slices.Sort(members)
	return slices.Compact(members), complete
}

// Pages has the members of some pages, by the hash that a list gives. Its signers thereby vouch for them, whoever logged the page.
type Pages map[string][]string

// Add takes the text of a page of any version.
func (p Pages) Add(text string) {
	p[rules.PageHash(text).String()] = strings.Fields(text)
	if members, err := routes.ParseMembers(text); err == nil {
		p[routes.PageHash(text)] = members
	}
}

// PageIn returns the page that op writes, and the name of its set. The name is empty if there is none.
func PageIn(op entry.Op) (set, hash, text string) {
	if c, ok := rules.SetChangeOf(rules.SetsVersion, op); ok && c.Action == rules.SetPage && isSpelled(c.Name) {
		return c.Name, rules.PageHash(c.Text).String(), c.Text
	}
	record, ok := op.(*entry.RecordOp)
	if !ok || !rules.MayDisplace(record.Name.Kind, record.Fields) {
		return "", "", ""
	}
	fields := record.Fields.Map()
	set, _, _ = routes.ParseSetName(fields[routes.FieldPageOf]) // which is empty for a bad name
	text = routes.PageText(fields)
	return set, routes.PageHash(text), text
}

// isSpelled reports whether a word is an AS number or a set's name, in its one spelling.
func isSpelled(word string) bool {
	parsed, err := routes.ParseMember(word)
	return err == nil && parsed == word
}

// WritesOnlySets reports whether op is a change to a set or to a page, of any version, and to nothing else.
func WritesOnlySets(op entry.Op) bool {
	if _, ok := rules.SetChangeOf(rules.SetsVersion, op); ok {
		return true
	}
	record, ok := op.(*entry.RecordOp)
	if !ok || record.Name.Kind != entry.KindHolding {
		return false
	}
	fields := record.Fields
	if fields.HasMergeFlag() {
		_, _, fields = fields.Cut()
	}
	for name := range fields.All() {
		if !strings.HasPrefix(name, "as-set-") || name == routes.FieldAliases {
			return false
		}
	}
	return len(fields) > 0
}
