package inforce

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Missed takes a field that routes.Displaced gave for the record of some numbers. If a set in s
// is the worse for it, Missed returns that set's name and says what it lacks.
func Missed(s *state.State, numbers number.Range, field, value string) (set, lacks string) {
	if field == routes.FieldPageOf {
		return missedPage(s, numbers, value)
	}
	was := routes.Data{Numbers: numbers}
	if was.Read(field, value) != nil {
		return "", ""
	}
	list := was.Sets[0].Edits[0].List
	if now, _ := At(s, numbers).Set(list.Name); now.Seen > list.Seen {
		return "", "" // the holder has since signed the whole set
	}
	return list.Name, fmt.Sprintf("the edit %.300q", strings.ReplaceAll(value, "\n", ", "))
}

func missedPage(s *state.State, at number.Range, pageOf string) (set, lacks string) {
	name, owner, err := routes.ParseSetName(pageOf)
	if err != nil {
		return "", ""
	}
	now, _ := At(s, owner.Range()).Set(name)
	isBroken := func(p routes.Page) bool {
		if p.At != at {
			return false
		}
		_, err := p.Members(name, firstCell(Name(at), s.Record(Name(at))).Fields.Map())
		return err != nil
	}
	if !slices.ContainsFunc(now.AllPages(), isBroken) {
		return "", ""
	}
	return name, fmt.Sprintf("the page of %s at %s", name, at)
}
