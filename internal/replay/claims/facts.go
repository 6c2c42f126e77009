package claims

import (
	"iter"
	"maps"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// facts has some holdings' records, with only their facts. As in a shard, a transfer
// visits no record: it leaves its index on the numbers, and what was written before no longer counts.
type facts struct {
	records map[number.Range]*record
	// buckets has the same by covering prefix.
	buckets     map[number.Range][]*record
	transferred spans.Map[uint64]
}

type record struct {
	name  number.Range
	cells spans.Map[cell]
}

// A cell is the facts of some numbers, and the index at which they were written.
type cell struct {
	values map[string]string
	index  uint64
}

// newFacts has the records of base that overlap some numbers.
func newFacts(base *state.State, numbers []number.Range) facts {
	f := facts{records: map[number.Range]*record{}, buckets: map[number.Range][]*record{}}
	for _, some := range numbers {
		for name, stored := range base.Records(some) {
			if name.Kind != entry.KindHolding || f.records[name.Range] != nil {
				continue
			}
			r := f.named(name.Range)
			for p := range stored.Pieces(name) {
				if c := p.Cell.Open(); c.Fields.HasFacts() {
					r.cells.Set(p.Range, cell{overwritten(nil, c.Fields.AppendFacts(nil).Map()), c.Last.Index})
				}
			}
		}
	}
	return f
}

// named adds the record if need be.
func (f *facts) named(name number.Range) *record {
	r := f.records[name]
	if r == nil {
		r = &record{name: name}
		prefix := rules.CoveringPrefix(name)
		f.records[name], f.buckets[prefix] = r, append(f.buckets[prefix], r)
	}
	return r
}

func (f *facts) transfer(numbers number.Range, index uint64) { f.transferred.Set(numbers, index) }

func (f *facts) write(n *stage.Note) {
	r, written := f.named(n.Record), entry.Fields(n.Text).Map()
	var edited []spans.Span[cell]
	if n.Kind == stage.EditedFacts {
		for numbers, was := range f.pieces(r, n.Numbers) {
			edited = append(edited, spans.Span[cell]{Range: numbers, Value: cell{overwritten(was, written), n.Index}})
		}
	}
	r.cells.Set(n.Numbers, cell{overwritten(nil, written), n.Index})
	for _, s := range edited {
		r.cells.Set(s.Range, s.Value)
	}
}

// overwritten returns the values that an edit leaves.
func overwritten(was, written map[string]string) map[string]string {
	is := map[string]string{}
	maps.Copy(is, was)
	maps.Copy(is, written)
	maps.DeleteFunc(is, func(_, value string) bool { return value == "" })
	return is
}

// pieces yields, in order, the parts of a record within some numbers that have facts.
func (f *facts) pieces(r *record, within number.Range) iter.Seq2[number.Range, map[string]string] {
	return func(yield func(number.Range, map[string]string) bool) {
		for s := range r.cells.Overlapping(within) {
			if len(s.Value.values) == 0 {
				continue
			}
			written, _ := s.Range.Intersect(within)
			for numbers := range f.unmoved(written, s.Value.index) {
				if !yield(numbers, s.Value.values) {
					return
				}
			}
		}
	}
}

// unmoved yields, in order, the parts of some numbers that no entry after index has transferred.
func (f *facts) unmoved(numbers number.Range, index uint64) iter.Seq[number.Range] {
	return func(yield func(number.Range) bool) {
		rest, more := numbers, true
		for s := range f.transferred.Overlapping(numbers) {
			if s.Value <= index {
				continue
			}
			if below, ok := rest.Below(s.Range); ok && !yield(below) {
				return
			}
			rest, more = rest.Above(s.Range)
		}
		if more {
			yield(rest)
		}
	}
}

// own is as much of fields.Registry's Own as tells on op: the pieces at its numbers, and one on each side of its assignment.
func (f *facts) own(op *entry.RecordOp) (own []fields.Piece) {
	r := f.withFactsAt(firstOf(op))
	if r == nil {
		return nil
	}
	add := func(within number.Range, all bool) {
		for numbers, values := range f.pieces(r, within) {
			if own = append(own, fields.Piece{Range: numbers, Get: func(name string) string { return values[name] }}); !all {
				return
			}
		}
	}
	if below, ok := r.name.Below(op.Name.Range); ok {
		add(below, false)
	}
	add(op.Addresses, true)
	if above, ok := r.name.Above(op.Name.Range); ok {
		add(above, false)
	}
	return own
}

// withFactsAt returns the first record, in the order of their names, that has facts at one number, or nil.
func (f *facts) withFactsAt(one number.Range) (first *record) {
	for bits := range one.Family.Bits() + 1 {
		for _, r := range f.buckets[number.Prefix(one.Family, one.First, bits)] {
			if first != nil && first.name.Compare(r.name) < 0 {
				continue
			}
			for range f.pieces(r, one) {
				first = r
			}
		}
	}
	return first
}
