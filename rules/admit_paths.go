package rules

import (
	"iter"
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
	for other, rec := range Bucket(r, prefix) {
		if other != name {
			bucket += len(rec)
		}
	}
	if bucket <= bucketsRoom/buckets {
		return false
	}
	others := heaviestPath(r, prefix, func(other entry.Name, rec Record) bool { return other != name && len(rec) > small })
	return others+is > MaxPath
}

// Bucket yields the records whose covering prefix is the one given.
func Bucket(r Reader, prefix number.Range) iter.Seq2[entry.Name, Record] {
	return func(yield func(entry.Name, Record) bool) {
		for name, rec := range crowdOf(r, entry.Name{Range: prefix}) {
			if CoveringPrefix(name.Range) == prefix && !yield(name, rec) {
				return
			}
		}
	}
}

// heaviestPath returns the most bytes that the proof of one number under prefix shows, of the records that count.
func heaviestPath(r Reader, prefix number.Range, counts func(entry.Name, Record) bool) int {
	above := 0
	for bits := range prefix.CommonBits() {
		for name, rec := range Bucket(r, number.Prefix(prefix.Family, prefix.First, bits)) {
			if counts(name, rec) {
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
	heaviest := 0
	for _, p := range pathsOf(sizes) {
		heaviest = max(heaviest, p.size)
	}
	return above + heaviest
}

// A path is a bucket with all those around it.
type path struct {
	prefix number.Range
	size   int
	// outer is the path of the nearest bucket around it, or nil.
	outer *path
}

// pathsOf returns the path that ends in each of some buckets, given their sizes.
func pathsOf(sizes map[number.Range]int) (paths []*path) {
	var outer *path
	// In this order a prefix follows those around it.
	for _, prefix := range slices.SortedFunc(maps.Keys(sizes), number.Range.Compare) {
		for outer != nil && !outer.prefix.Contains(prefix) {
			outer = outer.outer
		}
		p := &path{prefix, sizes[prefix], outer}
		if outer != nil {
			p.size += outer.size
		}
		paths, outer = append(paths, p), p
	}
	return paths
}
