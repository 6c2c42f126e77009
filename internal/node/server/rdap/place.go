package rdap

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/reading"
)

// A query for numbers gives the most specific object, so it cannot reach one whose range
// another has too, such as a holding that one assignment fills. The URL of such an object
// names its record in this parameter (NRO profile, 4.2: a self link leads to its own object).
const recordParameter = "record"

// A place is an object's handle, and the query string, if any, that its URL needs.
type place struct{ handle, query string }

// recordName tells apart the objects that cover some numbers.
func recordName(o reading.Object) string {
	if o.Name.Kind == entry.KindHolding {
		return "holding"
	}
	return o.Name.Range.String()
}

func queryFor(o reading.Object) string { return "?" + recordParameter + "=" + recordName(o) }

// placeOf places objects[i] among the objects that cover some numbers, the most specific first.
func placeOf(objects []reading.Object, i int) place {
	o := objects[i]
	p := place{handle: o.Range.String()}
	shared := o.Holding == o.Range
	for j, other := range objects {
		if j < i && other.Range.Contains(o.Range) {
			p.query = queryFor(o)
		}
		shared = shared || j != i && other.Range == o.Range
	}
	// A holding keeps its handle, since a holder's list is written without looking at assignments.
	if shared && o.Name.Kind != entry.KindHolding {
		p.handle = o.Range.String() + "-assignment"
		if o.Name.Range != o.Range {
			p.handle = o.Range.String() + "-of-" + o.Name.Range.String()
		}
	}
	return p
}

// chosen returns the index of the object that the URL asks for, or -1.
func (w *writer) chosen(objects []reading.Object) int {
	return slices.IndexFunc(objects, func(o reading.Object) bool { return w.record == "" || recordName(o) == w.record })
}

// parentOf returns the index of the next object that contains objects[i], or -1.
func parentOf(objects []reading.Object, i int) int {
	for j := i + 1; j < len(objects); j++ {
		if objects[j].Range.Contains(objects[i].Range) {
			return j
		}
	}
	return -1
}
