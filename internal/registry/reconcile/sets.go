package reconcile

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// fitSets is for rules under which sets lie in records. It takes out of the dump's AS sets what only an import can write, so that the rest of their records can follow it.
func (w *recordWriter) fitSets(records []entry.Imported) []entry.Imported {
	fitted := records[:0]
	for _, item := range records {
		if item.Name.Range.Family == number.ASN && len(item.Fields) > 0 && !w.isDisputed(item.Name.Range) {
			if cell, _ := w.wholeRecord(item.Name); !sameFields(cell.Fields, item.Fields) {
				if item.Fields = w.fit(item.Name.Range, item.Fields.Map(), cell.Fields.Map()); len(item.Fields) == 0 {
					continue
				}
			}
		}
		fitted = append(fitted, item)
	}
	return fitted
}

func (w *recordWriter) fit(owner number.Range, wanted, stored map[string]string) entry.Fields {
	for name := range strings.FieldsSeq(wanted[routes.FieldAliases]) {
		if !slices.Contains(strings.Fields(stored[routes.FieldAliases]), name) {
			w.refuse("the name %s, since only an import gives one without an AS number: the set is %s here, so rename it in the old database", routes.ShortName(name), name)
		}
	}
	wanted[routes.FieldAliases] = stored[routes.FieldAliases]
	for _, set := range routingOf(owner, wanted).Sets {
		if w.canHave(set) {
			continue
		}
		wanted[set.Field()] = stored[set.Field()]
		// Its pages may only have moved, because another set grew.
		old, _ := routingOf(owner, stored).Set(set.Name)
		if !slices.EqualFunc(old.Pages, set.Pages, func(was, is routes.Page) bool { return was.Hash == is.Hash && w.hasPage(set.Name, was) }) {
			w.refuse("the members of %s, since they need pages at addresses that its holder does not have: make the set smaller", set.Name)
		}
	}
	return entry.NewFields(difference(nil, wanted))
}

func routingOf(numbers number.Range, fields map[string]string) routes.Data {
	data := routes.Data{Numbers: numbers}
	for name, value := range entry.NewFields(fields).All() {
		_ = data.Read(name, value) // a field that does not parse says nothing
	}
	return data
}

// canHave reports whether each page is there already, or at an address where the custodian can write it.
func (w *recordWriter) canHave(set routes.Set) bool {
	return !slices.ContainsFunc(set.Pages, func(p routes.Page) bool {
		return !w.hasPage(set.Name, p) && (w.isDisputed(p.At) || len(w.heldIn(p.At)) == 0)
	})
}

func (w *recordWriter) hasPage(set string, p routes.Page) bool {
	cell, _ := w.wholeRecord(entry.Name{Kind: entry.KindHolding, Range: p.At})
	_, err := p.Members(set, cell.Fields.Map())
	return err == nil
}
