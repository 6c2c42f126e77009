package headline

import (
	"cmp"
	"fmt"
	"regexp"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/rules"
)

var plainHandle = regexp.MustCompile(`^[A-Za-z0-9][\w.-]{0,63}$`)

// Name is a handle that cannot pass for other words, for the pool, or for another holder's identity. An intruder can log any text as one.
func Name(id entry.HolderID, handle string) string {
	switch {
	case id == entry.Pool:
		return "the pool"
	case handle == "":
		return id.Short()
	case plainHandle.MatchString(handle) && !rules.NamesThePool(handle) && !names.IsShort(handle):
		return handle
	}
	return fmt.Sprintf("%s (whose handle is %+.64q)", id.Short(), handle)
}

// A word of an operation is a quoted value, a field's name with its =, or anything else between blanks and punctuation.
var word = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[\w-]+=?`)

// WithNames puts names for the ids of a change's parties in its description.
func WithNames(text string, parties []entry.HolderID, handleOf func(entry.HolderID) string) string {
	return Renamed(text, parties, func(id entry.HolderID) string { return Name(id, handleOf(id)) })
}

// Renamed is WithNames with names of any form. It replaces whole words only, so that a field
// which quotes an id is shown as it was signed. Ids that start alike are left.
func Renamed(text string, parties []entry.HolderID, name func(entry.HolderID) string) string {
	named := map[string]entry.HolderID{}
	shown := map[string]string{}
	for _, id := range parties {
		if other, seen := named[id.Short()]; seen && other != id {
			return text
		}
		named[id.Short()], shown[id.Short()] = id, name(id)
	}
	return word.ReplaceAllStringFunc(text, func(w string) string { return cmp.Or(shown[w], w) })
}
