package rules

import (
	"fmt"

	"meridian.example/cadastre/entry"
)

// DraftSet returns the unsigned change that does action with some parsed members, and the pages
// that must be saved before it, if one entry cannot hold the members. A replacement with none ends the set.
func DraftSet(context entry.Hash, stamp entry.Stamp, holder entry.HolderID, action SetAction, name string, members []string) (list *entry.Change, pages []*entry.Change, err error) {
	draft := func(c SetChange) (*entry.Change, error) {
		op, err := c.Op(holder)
		return &entry.Change{Context: context, Stamp: stamp, Op: op}, err
	}
	change, texts := SetChange{Action: action, Name: name}, SetTexts(members)
	switch {
	case len(texts) == 0 && action == SetReplace:
		change.Action = SetEnd
	case len(texts) > MaxSetPages:
		return nil, nil, fmt.Errorf("%d members are too many for %s: put some in another set, and make that a member", len(members), name)
	case len(texts) == 1:
		change.Text, texts = texts[0], nil
	}
	for _, text := range texts {
		change.Pages = append(change.Pages, PageHash(text))
	}
	if list, err = draft(change); err != nil {
		return nil, nil, err
	}
	id := list.ID()
	for _, text := range texts {
		page, err := draft(SetChange{Action: SetPage, Name: name, Text: text, For: id})
		if err != nil {
			return nil, nil, err
		}
		pages = append(pages, page)
	}
	return list, pages, nil
}
