package rules

import "meridian.example/cadastre/entry"

// Outgrows reports whether a leader refuses, as too large, to give an object that has some fields others instead.
// It is exact for a new object. The stamps of edits take a few bytes more.
func Outgrows(was, is entry.Fields) bool {
	return outgrows(len(appendTable(nil, was)), len(appendTable(nil, is)))
}
