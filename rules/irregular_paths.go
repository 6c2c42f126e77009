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

// A BucketReader reads one bucket. A Reader would pass over those around it, which an intruder can crowd.
type BucketReader interface {
	// Bucket yields the records whose covering prefix is the one given.
	Bucket(prefix number.Range) iter.Seq2[entry.Name, Record]
}

// SwollenBuckets returns the prefixes of the buckets on each path that takes more than the lowest of
// admission's limits, each with the bytes of the heaviest path through it. bulky must yield the
// covering prefix of each record that IsBulky, and may yield others.
func SwollenBuckets(r BucketReader, bulky iter.Seq[number.Range]) map[number.Range]int {
	sizes := map[number.Range]int{}
	for prefix := range bulky {
		for _, rec := range r.Bucket(prefix) {
			sizes[prefix] += len(rec)
		}
	}
	paths := pathsOf(sizes)
	slices.SortStableFunc(paths, func(a, b *path) int { return cmp.Compare(b.size, a.size) })
	swollen := map[number.Range]int{}
	for _, p := range paths {
		if p.size <= MaxCutRecords {
			break
		}
		for on := p; on != nil && swollen[on.prefix] == 0; on = on.outer {
			swollen[on.prefix] = p.size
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
		is, out := e.Write(readOnly(r, a), a, op, was)
		return out.Effect && !out.Order && swellsProofs(r, op.Name, len(was), len(is)) && !r.Meta().isMarker(op, was)
	case *entry.Transfer:
		return transferSwells(r, a, op)
	}
	return false
}

// MaySwell is Swells for a caller who has no records. It reports whether a could grow any
// record, and for a transfer, at which numbers. It is true whenever Swells is.
func MaySwell(r Reader, a *Act) (moved []number.Range, may bool) {
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		if op.Action == entry.CodeDeleteRecord && op.Addresses == op.Name.Range {
			return nil, false
		}
		// A creation needs the same authority and numbers, and no record.
		create := *op
		create.Action = entry.CodeCreateRecord
		e := editors.Get().(*Editor)
		defer editors.Put(e)
		_, out := e.Write(readOnly(r, a), a, &create, nil)
		return nil, out.Effect && !out.Order
	case *entry.Transfer:
		if !isOrder(authorityOf(r), a, op.From) {
			moved = Try(r, a).Moved
		}
	}
	return moved, len(moved) > 0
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
	// Each record must fit beside those that this transfer has grown before it. The order
	// decides which has the last of the room, so it must be the same in every replay.
	slices.SortFunc(dropped, func(a, b entry.Name) int { return cmp.Or(a.Range.Compare(b.Range), cmp.Compare(a.Kind, b.Kind)) })
	soFar := withGrown{r, map[entry.Name]Record{}}
	e := editors.Get().(*Editor)
	defer editors.Put(e)
	for _, name := range dropped {
		was := r.Record(name)
		if _, tooFar := cutTooFar(soFar, name, was, moved); tooFar {
			return true
		}
		if is := e.Drop(name, was, moved, a.Index); len(is) > len(was) {
			soFar.grown[name] = slices.Clone(is)
		}
	}
	return false
}

// withGrown is a Reader whose Records has other values for some records.
type withGrown struct {
	Reader
	grown map[entry.Name]Record
}

func (w withGrown) Records(r number.Range) iter.Seq2[entry.Name, Record] {
	return func(yield func(entry.Name, Record) bool) {
		for name, rec := range w.Reader.Records(r) {
			if grown, ok := w.grown[name]; ok {
				rec = grown
			}
			if !yield(name, rec) {
				return
			}
		}
	}
}
