// Package routestest writes AS sets in the form that rules 1 to 6 had, for tests of old logs.
package routestest

import (
	"fmt"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// Fill gives s some members: in its own field if they fit room, or else on new pages,
// each of which place must store and return the address of.
func Fill(s *routes.Set, members []string, room int, place func(entry.Fields) number.Range) {
	if s.Members = members; len(s.Value()) <= room {
		return
	}
	for s.Members = nil; len(members) > 0; {
		fields := map[string]string{routes.FieldPageOf: s.Name}
		for part := 1; part <= 3 && len(members) > 0; part++ {
			count := fitting(members)
			fields[fmt.Sprint(routes.FieldPageOf, "-", part)], members = strings.Join(members[:count], " "), members[count:]
		}
		s.Pages = append(s.Pages, routes.Page{At: place(entry.NewFields(fields)), Hash: routes.PageHash(routes.PageText(fields))})
	}
}

// fitting returns how many of the first members fit a field.
func fitting(members []string) (count int) {
	for room := entry.MaxFieldValue; count < len(members) && len(members[count]) <= room; count++ {
		room -= len(members[count]) + 1
	}
	return count
}
