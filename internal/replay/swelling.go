package replay

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// No stage sees all the records that one proof shows (rules/irregular_paths.go). So the
// state is weighed once it is built. Only if it is swollen are the entries replayed a second
// time, with no records but those on the heavy paths, to find the changes that did it.

// buckets is a set of covering prefixes.
type buckets map[number.Range]bool

// note adds the bucket of a bulky record.
func (b buckets) note(name entry.Name, rec rules.Record) {
	if rules.IsBulky(name, rec) {
		b[rules.CoveringPrefix(name.Range)] = true
	}
}

// with returns the union of two sets, or nil if b is nil.
func (b buckets) with(more buckets) buckets {
	if b = maps.Clone(b); b != nil {
		maps.Copy(b, more)
	}
	return b
}

// swollenBuckets is rules.SwollenBuckets of the result's state.
func (r *Result) swollenBuckets() (map[number.Range]int, error) {
	if r.bulky == nil {
		bulky, err := r.State.Bulky()
		if err != nil {
			return nil, err
		}
		r.bulky = bulky
	}
	return rules.SwollenBuckets(r.State, maps.Keys(r.bulky)), nil
}

// isSwollen is also true of a state that cannot be read.
func (r *Result) isSwollen() bool {
	swollen, err := r.swollenBuckets()
	return err != nil || len(swollen) > 0
}

// remarkOnSwelling gives a result the remarks on the changes after base that swell its answers.
func (r *run) remarkOnSwelling(ctx context.Context, base, result *Result) error {
	if r.IgnoreExpiries || result.weighed {
		return nil
	}
	swollen, err := result.swollenBuckets()
	if len(swollen) == 0 {
		return err
	}
	f := r.newFocus(base, result, swollen)
	again := *r
	again.onlySeals, again.CheckSeals, again.IgnoreExpiries = result, false, true
	again.Documents, again.Scanned, again.Progress = nil, nil, nil
	plan := again.newPlan(0)
	p := again.newPipeline(base, plan, holdings.NewSequence(plan, f, base.Tally))
	if _, err := p.complete(ctx, p.play(ctx)); err != nil {
		return err
	}
	result.remarks = withSwelling(result.remarks, f.found, r.Scratch)
	return cmp.Or(f.found.Err(), result.remarks.Err())
}

// withSwelling merges two lists of remarks.
func withSwelling(remarks, swelling *spill.List, scratch string) *spill.List {
	merged, others, swells := spill.New(scratch), remarks.At(0), swelling.At(0)
	for list, c := range spill.Merge(remarks, swelling) {
		if list == 1 && others.Seek(c.Key) {
			continue
		}
		remark := readRemark(c.Key, c.Record)
		remark.Swells = remark.Swells || swells.Seek(c.Key)
		merged.Add(c.Key, append(remark.Append(nil), remark.action...))
	}
	return merged
}

// A focus is a holdings.State with only the records of the swollen buckets.
type focus struct {
	// Txn has the holders and holdings. Its own records are not used.
	*state.Txn
	swollen map[number.Range]int
	records *meteredRecords
	// missing has, for each kind, the numbers at which the records on paths over rules.MaxPath end up cut.
	missing map[entry.Kind][]number.Range
	// found has a remark on each change that swells them.
	found *spill.List
}

func (r *run) newFocus(base, result *Result, swollen map[number.Range]int) *focus {
	f := &focus{
		Txn: base.State.Begin(), swollen: swollen, records: newMeteredRecords(r.Size - base.Size),
		missing: map[entry.Kind][]number.Range{}, found: spill.New(r.Scratch),
	}
	for prefix, heaviest := range swollen {
		for name, rec := range base.State.Bucket(prefix) {
			f.records.put(name, rec)
		}
		if heaviest > rules.MaxPath {
			for name, rec := range result.State.Bucket(prefix) {
				f.missing[name.Kind] = append(f.missing[name.Kind], name.Range.Without(livePieces(name, rec))...)
			}
		}
	}
	for kind, ranges := range f.missing {
		f.missing[kind] = number.Union(ranges...)
	}
	return f
}

func livePieces(name entry.Name, rec rules.Record) (live []number.Range) {
	for p := range rec.Pieces(name) {
		if p.Cell.Live() {
			live = append(live, p.Range)
		}
	}
	return live
}

func (f *focus) Record(name entry.Name) rules.Record { return f.records.one(name) }
func (f *focus) Expired(period uint64) []entry.Name  { return f.records.expired(period) }

// OpenEpoch hides the Txn's own way to search records.
func (f *focus) OpenEpoch(e rules.Epoch) { rules.OpenEpoch(struct{ rules.Store }{f}, e) }

func (f *focus) Records(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return f.records.overlapping(r)
}

func (f *focus) PutRecord(name entry.Name, rec rules.Record) {
	if f.heaviest(name) > 0 {
		f.records.put(name, rec)
	}
}

// heaviest is what the heaviest path through a record takes when the replay ends, or 0 if that is not swollen.
func (f *focus) heaviest(name entry.Name) int { return f.swollen[rules.CoveringPrefix(name.Range)] }

// Apply leaves the records as they were if a swells them. They then stay within admission's limits.
func (f *focus) Apply(a *rules.Act) rules.Outcome {
	op, isRecord := a.Op.(*entry.RecordOp)
	if isRecord && f.heaviest(op.Name) == 0 {
		return rules.Outcome{Effect: true}
	}
	rules.Prune(f, a.Index)
	// The only limit on a record change is MaxPath, so a path that ends within that needs no weighing.
	swells := (!isRecord || f.heaviest(op.Name) > rules.MaxPath) && f.swells(a)
	if swells {
		signed := *a
		signed.Signers = slices.Concat(a.Signers, a.Discounted)
		f.found.Add(a.Index, appendRemark(nil, Reasons{}, &signed))
	}
	var out rules.Outcome
	switch {
	case !swells && !f.records.exhausted():
		out = rules.Apply(f, a)
	case isRecord:
		out.Effect = true
	default:
		out = rules.ApplyUpper(f, a)
	}
	f.records.endChange(len(out.Moved))
	return out
}

// swells is rules.Swells while the effort lasts. After that it suspects each change that
// may have grown a record on a path over rules.MaxPath, so that using up the effort hides nothing.
func (f *focus) swells(a *rules.Act) bool {
	if !f.records.exhausted() {
		swells := rules.Swells(f, a)
		if !f.records.exhausted() { // or else it saw only some of the records
			return swells
		}
	}
	moved, may := rules.MaySwell(f, a)
	op, isTransfer := a.Op.(*entry.Transfer)
	if !isTransfer {
		return may
	}
	for kind, missing := range f.missing {
		if rules.Drops(op, kind) && slices.ContainsFunc(moved, func(r number.Range) bool { return overlapsAny(missing, r) }) {
			return true
		}
	}
	return false
}

// overlapsAny reports whether r overlaps any of a list that ascends.
func overlapsAny(list []number.Range, r number.Range) bool {
	at, _ := slices.BinarySearchFunc(list, r, number.Range.Compare)
	return at < len(list) && list[at].Overlaps(r) || at > 0 && list[at-1].Overlaps(r)
}

func (f *focus) Other(index uint64, b []byte, _ *rules.UpperImport) rules.Fault {
	if _, isSeal := entry.ParseSeal(b); isSeal {
		return rules.None
	}
	return rules.Import(f, index, b)
}
