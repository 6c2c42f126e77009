package rules

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A proof shows every record in the buckets on one path, whoever holds the numbers, and
// clients refuse one of over 8 MiB. One limit for the path would let a seller use it up, and
// leave its buyers no room. So the room is in three parts, which come to 7.5 MiB, and a
// record may grow if it fits any of them.
const (
	// smallRoom is for small records, of which a bucket has up to MaxCrowd.
	smallRoom = 1 << 20
	// bucketsRoom is shared equally among the buckets of a path.
	bucketsRoom = 4 << 20
	// MaxPath is the rest. It is for whichever records on a path take it first.
	MaxPath = 20 * MaxRecord
)

// swellsProofs reports whether a record has no room to grow from was bytes to is.
func swellsProofs(r Reader, name entry.Name, was, is int) bool {
	buckets := name.Range.Family.Bits()
	small := smallRoom / buckets / MaxCrowd
	if is <= was || is <= small {
		return false
	}
	prefix, bucket := CoveringPrefix(name.Range), is
	for other, rec := range crowdOf(r, name) {
		if other != name && CoveringPrefix(other.Range) == prefix {
			bucket += len(rec)
		}
	}
	if bucket <= bucketsRoom/buckets {
		return false
	}
	others := heaviestPath(r, prefix, func(other entry.Name, rec Record) bool { return other != name && len(rec) > small })
	return others+is > MaxPath
}

// heaviestPath returns the most bytes that the proof of one number under prefix shows, of the records that count.
func heaviestPath(r Reader, prefix number.Range, counts func(entry.Name, Record) bool) int {
	above := 0
	for bits := range prefix.CommonBits() {
		wider := number.Prefix(prefix.Family, prefix.First, bits)
		for name, rec := range crowdOf(r, entry.Name{Range: wider}) {
			if counts(name, rec) && CoveringPrefix(name.Range) == wider {
				above += len(rec)
			}
		}
	}
	sizes := map[number.Range]int{}
	for name, rec := range r.Records(prefix) {
		if counts(name, rec) && prefix.Contains(name.Range) {
			sizes[CoveringPrefix(name.Range)] += len(rec)
		}
	}
	// In this order a prefix follows those around it, so each adds the sum of the nearest.
	var path []number.Range
	heaviest := 0
	for _, p := range slices.SortedFunc(maps.Keys(sizes), number.Range.Compare) {
		for len(path) > 0 && !path[len(path)-1].Contains(p) {
			path = path[:len(path)-1]
		}
		if len(path) > 0 {
			sizes[p] += sizes[path[len(path)-1]]
		}
		path = append(path, p)
		heaviest = max(heaviest, sizes[p])
	}
	return above + heaviest
}
