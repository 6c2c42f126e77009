package reconcile

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// StoredSets returns what the importer must know of a registry's AS sets to read a later dump, which has these holders and rows.
// It leaves out the sets whose AS numbers are sold. Those end with the transfer, and must not pass to the buyer.
func StoredSets(s *state.State, past Past, answers *Answers, later []entry.Imported) importer.StoredSets {
	t, sets, d := &trial{Txn: s.Begin()}, importer.StoredSets{}, &dump{}
	d.add(later)
	d.dateRows()
	matched := sync.OnceValues(func() (map[entry.HolderID]entry.HolderID, error) { return identify(s, past.StoredRows(), d, answers) })
	custodians := rules.Custodians(t)
	for owner, name := range inforce.Sets(s, number.ASN.All()) {
		members, err := inforce.Members(s, name)
		if errors.Is(err, state.ErrNoSet) { // a set that has lost a page keeps its name
			continue
		}
		held, rows := t.heldIn(owner)[0], spans.Overlapping(d.holdings, owner)
		// While it is not known who is who, all sets stay, and Make stops the run.
		if known, err := matched(); len(rows) == 0 || rows[0].holder == entry.Pool || err == nil && known[rows[0].holder] != held.holder {
			continue
		}
		holder, _ := t.Holder(held.holder)
		sets[name] = importer.StoredSet{Name: name, Members: members, Independent: !rules.InCustody(t, held.holder, holder, custodians)}
	}
	for full, short := range inforce.ShortNames(s) {
		if set, ok := sets[full]; ok {
			sets[short] = set
		}
	}
	return sets
}

// keepLeftOut gives the dump the stored value of each route and domain that the importer left
// out, and returns the assignments that stay for the same reason. The importer has kept the sets.
func (w *recordWriter) keepLeftOut(d *dump) (assignments map[entry.Name]bool) {
	assignments = map[entry.Name]bool{}
	byRecord := map[entry.Name][]importer.LeftOut{}
	for _, o := range d.leftOut {
		switch name := (entry.Name{Kind: entry.KindAssignment, Range: o.Numbers}); {
		case o.Set != "":
			w.refuseLeftOut(o)
		case o.Numbers == number.Range{}:
		case o.Class != "":
			byRecord[inforce.Name(o.Numbers)] = append(byRecord[inforce.Name(o.Numbers)], o)
		case w.isAMembers(o.Numbers):
		case slices.ContainsFunc(spans.Overlapping(d.holdings, o.Numbers), func(row holding) bool { return len(w.liveIn(name, row.Range)) > 0 }):
			assignments[name] = true
			w.refuseLeftOut(o)
		}
	}
	for i, item := range d.records {
		if objects := byRecord[item.Name]; objects != nil {
			d.records[i].Fields = w.withStored(item.Name, item.Fields, objects)
			delete(byRecord, item.Name)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(byRecord), entry.Name.Compare) {
		if kept := w.withStored(name, nil, byRecord[name]); len(kept) > 0 {
			d.records = append(d.records, entry.Imported{What: entry.ImportRecord, Name: name, Fields: kept})
		}
	}
	return assignments
}

// isAMembers reports whether one holder that signs for itself has all the numbers. Its records stay in any case, and may be its own work.
func (w *recordWriter) isAMembers(numbers number.Range) bool {
	parts := w.heldIn(numbers)
	return len(parts) == 1 && w.holders.independent[parts[0].holder]
}

// withStored adds to a record's wanted fields the stored ones that these objects may stand for.
func (w *recordWriter) withStored(name entry.Name, wanted entry.Fields, objects []importer.LeftOut) entry.Fields {
	cell, _ := w.wholeRecord(name)
	kept := wanted.Map()
	for _, o := range objects {
		before := len(kept)
		for field, value := range cell.Fields.Map() {
			if kept[field] == "" && standsFor(o, field) {
				kept[field] = value
			}
		}
		if len(kept) > before && !w.isAMembers(o.Numbers) {
			w.refuseLeftOut(o)
		}
	}
	return entry.NewFields(kept)
}

func (t *trial) refuseLeftOut(o importer.LeftOut) {
	t.refuse("the object at %s, so the registry keeps what it has: %s", o.Place, o.Why)
}
