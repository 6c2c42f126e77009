package rules

import (
	"cmp"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// Admission's limits on a path read records that a bulk replay keeps in different shards, and
// cuts that it has put off. So they are checked afterwards: SwollenBuckets says where a state is
// too heavy, and Swells which changes to those buckets the leader should have refused.

// IsBulky reports whether a record is large enough for its bucket to take more than its share of a path.
func IsBulky(name entry.Name, rec Record) bool {
	return len(rec) > bucketsRoom/MaxCrowd/name.Range.Family.Bits()
}

// mostSwollen bounds the records that Swells reads for one change, whatever an intruder has made.
const mostSwollen = 4096

// SwollenBuckets returns the prefixes of the buckets on each path that takes more than the lowest of
// admission's limits. Of very many it returns the heaviest. bulky must yield the covering
// prefix of each record that IsBulky, and may yield others.
func SwollenBuckets(r Reader, bulky iter.Seq[number.Range]) map[number.Range]bool {
	sizes, counts := map[number.Range]int{}, map[number.Range]int{}
	for prefix := range bulky {
		for _, rec := range Bucket(r, prefix) {
			sizes[prefix] += len(rec)
			counts[prefix]++
		}
	}
	paths := pathsOf(sizes)
	slices.SortStableFunc(paths, func(a, b *path) int { return cmp.Compare(b.size, a.size) })
	swollen, records := map[number.Range]bool{}, 0
	for _, p := range paths {
		if p.size <= MaxCutRecords || records >= mostSwollen {
			break
		}
		for ; p != nil && !swollen[p.prefix]; p = p.outer {
			swollen[p.prefix] = true
			records += counts[p.prefix]
		}
	}
	return swollen
}

// Swells reports whether a would grow the records on a path past admission's limits. An order never does.
func Swells(r Reader, a *Act) bool {
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		was := r.Record(op.Name)
		e := editors.Get().(*Editor)
		defer editors.Put(e)
		is, out := e.Write(upper{&trial{Reader: r, act: a}}, a, op, was)
		return out.Effect && !out.Order && swellsProofs(r, op.Name, len(was), len(is))
	case *entry.Transfer:
		return transferSwells(r, a, op)
	}
	return false
}

func transferSwells(r Reader, a *Act, op *entry.Transfer) bool {
	var dropped []entry.Name
	for name := range r.Records(op.Range) {
		if Drops(op, name.Kind) {
			dropped = append(dropped, name)
		}
	}
	if len(dropped) == 0 || isOrder(authorityOf(r), a, op.From) {
		return false
	}
	moved := Try(r, a).Moved
	return slices.ContainsFunc(dropped, func(name entry.Name) bool {
		_, tooFar := cutTooFar(r, name, r.Record(name), moved)
		return tooFar
	})
}
