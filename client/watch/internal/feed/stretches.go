package feed

import (
	"slices"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// A Stretch is some numbers, in the entries from First to before End.
type Stretch struct {
	Numbers number.Range `json:"numbers"`
	First   uint64       `json:"first"`
	End     uint64       `json:"end"`
}

// A tenure follows which numbers a holder held. A change to those either names it or has a verdict, and so is in its count
// or in the carry. At numbers that it watches and does not hold, others' valid changes are in neither.
type tenure struct {
	holder entry.HolderID
	held   filter.Numbers
	// elsewhere are the watched numbers that it does not hold, each with the first entry of that. past were so earlier.
	elsewhere filter.Sales
	past      []Stretch
	// imported are the holdings that the import gave it, and lastImport is the last chunk with any.
	imported   filter.Numbers
	lastImport uint64
}

// take follows an entry that names the holder. v is the carry's verdict on it, or nil, and watched are the numbers after it.
func (t *tenure) take(e Entry, v *verdict.Verdict, watched filter.Numbers) {
	if entry.TypeOf(e.Bytes) == entry.TypeImport {
		_, items, _ := entry.ParseImport(e.Bytes) // junk gives nothing
		for _, item := range items {
			if item.What != entry.ImportHolding || item.Holder != t.holder {
				continue
			}
			if v == nil {
				t.held.Add(item.Name.Range)
				t.imported.Add(item.Name.Range)
				t.lastImport = e.Index
			}
			t.compare(item.Name.Range, watched, e.Index+1)
		}
		return
	}
	change, err := entry.ParseChange(e.Bytes)
	if err != nil || !filter.Moves(change.Op) {
		return
	}
	moved, _ := entry.Addresses(change.Op)
	transfer, isTransfer := change.Op.(*entry.Transfer)
	for _, r := range filter.PartsThatStand(moved, v) {
		if isTransfer && transfer.To != t.holder {
			t.held.Remove(r)
		} else {
			t.held.Add(r)
		}
	}
	t.compare(moved, watched, e.Index+1)
}

// compare brings elsewhere up to date within r, from an entry on.
func (t *tenure) compare(r number.Range, watched filter.Numbers, from uint64) {
	var now []number.Range
	for _, part := range r.Without(watched.Lacks(r)) {
		now = append(now, t.held.Lacks(part)...)
	}
	for _, own := range r.Without(now) {
		for _, was := range spans.Overlapping(t.elsewhere, own) {
			for _, part := range was.Without(was.Without([]number.Range{own})) {
				t.past = append(t.past, Stretch{part, was.Index, from - 1})
			}
		}
		t.elsewhere.Remove(own)
	}
	for _, part := range now {
		for _, fresh := range t.elsewhere.Lacks(part) {
			t.elsewhere.Add(filter.Sale{Range: fresh, Index: from})
		}
	}
}

// stretches returns where the holder watched numbers that it did not hold, among the entries from first to before end.
func (t *tenure) stretches(first, end uint64) []Stretch {
	all := slices.Clone(t.past)
	for _, s := range t.elsewhere {
		all = append(all, Stretch{s.Range, s.Index, end})
	}
	for i := range all {
		all[i].First, all[i].End = max(all[i].First, first), min(all[i].End, end)
	}
	return slices.DeleteFunc(all, func(s Stretch) bool { return s.First >= s.End })
}
