package exporter

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A Set is an AS set in a Line.
type Set struct {
	Name    string   `json:"name"`
	Members []string `json:"members,omitempty"`
	// Incomplete says that it has lost a page, and Members are those that are left.
	Incomplete bool `json:"incomplete,omitempty"`
}

// diffSets must come before the records, which use up d.records. A line has all the sets of
// its AS number, so that it also removes a forged set, whose name is in neither state.
func (d *differ) diffSets() {
	if !d.now.Meta().HasSets() { // the records have them
		return
	}
	isUndone := map[number.Range]bool{}
	for _, s := range []*state.State{d.was, d.now} {
		for id := range s.SetHeads(number.ASN.All()) {
			isUndone[id.Numbers()] = len(spans.Overlapping(d.numbers, id.Numbers())) > 0
		}
	}
	for name := range d.records {
		if r := name.Range; name.Kind == entry.KindHolding && r.Family == number.ASN && r.First == r.Last {
			isUndone[r] = true
		}
	}
	for _, asn := range slices.SortedFunc(maps.Keys(isUndone), number.Range.Compare) {
		if now := setsOf(d.now, asn); isUndone[asn] || !reflect.DeepEqual(now, setsOf(d.was, asn)) {
			d.emit(Line{Type: "sets", Range: asn, Sets: now, Undone: isUndone[asn]})
		}
	}
}

// setsOf returns the sets of an AS number that count, and that no record has.
func setsOf(s *state.State, asn number.Range) (sets []Set) {
	if !s.Meta().HasSets() {
		return nil
	}
	for _, name := range inforce.Sets(s, asn) {
		if members, err := inforce.Members(s, name); !errors.Is(err, state.ErrNoSet) {
			sets = append(sets, Set{name, members, err != nil})
		}
	}
	return sets
}
