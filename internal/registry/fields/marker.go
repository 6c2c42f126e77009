package fields

import "strconv"

// Marker is the field that a command removes when it must write to a record, and has nothing to write.
const Marker = "sync-marker"

// FreeMarker returns the first of sync-marker, sync-marker-2, sync-marker-3 and so on that has no value.
func FreeMarker(values map[string]string) string {
	name := Marker
	for n := 2; values[name] != ""; n++ {
		name = Marker + "-" + strconv.Itoa(n)
	}
	return name
}
