package routes

import (
	"fmt"
	"maps"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/draft"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/routes/routestest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// oldImport is the scenes' dump without its large set, as `cadastre import` of release 0.11.0 wrote it.
const oldImport = "testdata/manifest-0.11.0"

// changeOldSet has the victim change a set as its programs did before version 7 of the rules, and returns the entry of the list.
// An edit takes the first slot that seems free, and a page the address s.pageAt or else a new one.
func (s *scene) changeOldSet(verb rules.SetAction, name string, members ...string) uint64 {
	c, key := s.Client(), site.Keys{site.Must(sig.ReadKeyFile(s.path("victim.key")))}
	save := func(op entry.Op) uint64 { return site.Must(c.Do(s.Context(), op, key)).Index }
	onPage := func(action entry.Code, at number.Range, fields entry.Fields) {
		save(&entry.RecordOp{Action: action, Holder: victim, Name: inforce.Name(at), Addresses: at, Fields: fields})
	}
	_, owner, err := routes.ParseSetName(name)
	s.Check(err)
	record := site.Must(draft.Open(s.Context(), c, victim, owner.Range()))
	list := routes.Set{Name: name, Seen: c.Head().Tree.Size}
	routestest.Fill(&list, members, 2<<10, func(page entry.Fields) number.Range {
		values := routes.BlankPage()
		maps.Insert(values, page.All())
		at := s.pageAt
		if s.pages++; at == (number.Range{}) {
			at = site.Block(fmt.Sprintf("2001:db8::%x/128", s.pages))
		}
		onPage(entry.CodeCreateRecord, at, entry.NewFields(values).WithMergeFlag())
		return at
	})
	if verb != rules.SetReplace {
		edit := routes.Edit{Removes: verb == rules.SetRemove, List: list}
		for record.Fields()[edit.Field()] != "" {
			edit.Slot++
		}
		return save(site.Must(record.Write(map[string]string{edit.Field(): edit.Value()})))
	}
	was, _ := record.Set(name)
	was.Name = name
	values := was.Blank()
	values[list.Field()] = list.Value()
	index := save(site.Must(record.Write(values)))
	for _, page := range was.AllPages() {
		blank := routes.BlankPage()
		blank[list.Field()] = "" // so that version 6 spares the page, should it in truth be another set's
		onPage(entry.CodeEditRecord, page.At, entry.NewFields(blank))
	}
	return index
}
