package draft

import (
	"context"
	"fmt"
	"math"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/number"
)

// An edit's slot and a page's address are used again. One that seems free may have a value that a forgery
// has hidden, and that a recovery would bring back. The state cannot show that, but the log shows when each
// value ended. A forgery that no recovery has undone is recent, so the place that has been free longest is the safest.
// Only rules before version 6 need this: later ones move a hidden value aside.

// vacancies has, for each field of some holdings' own records, the entry that ended its last value, or 0 if it never had one.
type vacancies map[number.Range]map[string]uint64

const (
	// occupied is for a value that no entry has ended.
	occupied = math.MaxUint64
	// mostEntries bounds what a command reads of one range's history.
	mostEntries = 10 * history.MaxLimit
)

// readVacancies reads the history of the records that lie within any of the ranges.
func readVacancies(ctx context.Context, c *client.Client, ranges ...number.Range) (vacancies, error) {
	v := vacancies{}
	for _, r := range ranges {
		h, err := c.History(ctx, history.Subject{Range: r}, history.Newest, mostEntries)
		if err != nil {
			return nil, fmt.Errorf("reading the history of %s, to find room for the set: %w", r, err)
		}
		for _, item := range slices.Backward(h.Items) {
			if item.Verdict == nil {
				v.apply(item, r)
			}
		}
	}
	return v, nil
}

func (v vacancies) apply(item history.Item, within number.Range) {
	counts := func(name entry.Name) bool { return name.Kind == entry.KindHolding && within.Contains(name.Range) }
	for _, imported := range item.Imports {
		if imported.What == entry.ImportRecord && counts(imported.Name) {
			v.write(imported.Name.Range, imported.Fields, item.Index)
		}
	}
	if item.Change == nil {
		return
	}
	switch op := item.Change.Op.(type) {
	case *entry.Transfer:
		for record := range v {
			if within.Contains(record) && op.Range.Overlaps(record) {
				v.drop(record, item.Index)
			}
		}
	case *entry.RecordOp:
		if !counts(op.Name) {
			return
		}
		if op.Replaces() {
			v.drop(op.Name.Range, item.Index)
		}
		v.write(op.Name.Range, op.Fields, item.Index)
	}
}

func (v vacancies) write(record number.Range, fields entry.Fields, index uint64) {
	if v[record] == nil {
		v[record] = map[string]uint64{}
	}
	for name, value := range fields.All() {
		if value == "" {
			v[record][name] = min(v[record][name], index)
		} else {
			v[record][name] = occupied
		}
	}
}

func (v vacancies) drop(record number.Range, index uint64) {
	for name, ended := range v[record] {
		v[record][name] = min(ended, index)
	}
}
