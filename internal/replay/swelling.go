package replay

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/spill"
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

// swollenBuckets is rules.SwollenBuckets of the result's state.
func (r *Result) swollenBuckets() buckets {
	if r.bulky == nil {
		r.bulky = buckets{}
		for _, family := range number.Families {
			for name, rec := range r.State.Records(family.All()) {
				r.bulky.note(name, rec)
			}
		}
	}
	return rules.SwollenBuckets(r.State, maps.Keys(r.bulky))
}

// remarkOnSwelling gives a result the remarks on the changes after base that swell its answers.
func (r *run) remarkOnSwelling(ctx context.Context, base, result *Result) error {
	if r.IgnoreExpiries || result.weighed {
		return nil
	}
	swollen := result.swollenBuckets()
	if len(swollen) == 0 {
		return nil
	}
	f := &focus{Txn: base.State.Begin(), swollen: swollen, records: state.Empty().Begin(), found: spill.New(r.Scratch)}
	for prefix := range swollen {
		for name, rec := range rules.Bucket(base.State, prefix) {
			f.records.PutRecord(name, rec)
		}
	}
	again := *r
	again.onlySeals, again.CheckSeals, again.IgnoreExpiries = result, false, true
	again.Documents, again.Scanned, again.Progress = nil, nil, nil
	p := again.newPipeline(base, 0, func(plan *stage.Plan) *holdings.Sequence { return holdings.NewSequence(plan, f, base.Tally) })
	if _, err := p.complete(p.play(ctx, base.Size)); err != nil {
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
	swollen buckets
	records *state.Txn
	// found has a remark on each change that rules.Swells.
	found *spill.List
}

func (f *focus) Record(name entry.Name) rules.Record { return f.records.Record(name) }
func (f *focus) Expired(period uint64) []entry.Name  { return f.records.Expired(period) }
func (f *focus) OpenEpoch(e rules.Epoch)             { rules.OpenEpoch(f, e) }

func (f *focus) Records(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return f.records.Records(r)
}

func (f *focus) PutRecord(name entry.Name, rec rules.Record) {
	if f.swollen[rules.CoveringPrefix(name.Range)] {
		f.records.PutRecord(name, rec)
	}
}

// Apply leaves the records as they were if a swells them. They then stay within
// admission's limits, and so does the cost of each later change.
func (f *focus) Apply(a *rules.Act) rules.Outcome {
	op, isRecord := a.Op.(*entry.RecordOp)
	if isRecord && !f.swollen[rules.CoveringPrefix(op.Name.Range)] {
		return rules.Outcome{Effect: true}
	}
	rules.Prune(f, a.Index)
	if !rules.Swells(f, a) {
		return rules.Apply(f, a)
	}
	signed := *a
	signed.Signers = slices.Concat(a.Signers, a.Discounted)
	f.found.Add(a.Index, appendRemark(nil, Reasons{}, &signed))
	if isRecord {
		return rules.Outcome{Effect: true}
	}
	return rules.ApplyUpper(f, a)
}

func (f *focus) Other(index uint64, b []byte, _ *rules.UpperImport) rules.Fault {
	if _, isSeal := entry.ParseSeal(b); isSeal {
		return rules.None
	}
	return rules.Import(f, index, b)
}
