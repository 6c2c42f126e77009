package replay

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// Whether a new record is one too many depends on the others with the same
// smallest covering prefix. So lanes and shares are chosen by that prefix.

// prefixOf is the key of a name's smallest covering prefix, whatever its kind.
func prefixOf(name *entry.Name) recordKey {
	return keyOf(entry.Name{Range: rules.CoveringPrefix(name.Range)})
}

// crowds finds a lane's records by covering prefix.
type crowds struct {
	// ragged lists the names that are not themselves prefixes. A name may be there
	// twice, or be of a record that is gone, until the next sweep.
	ragged map[recordKey][]recordKey
	// updater is apart from the lane's, whose buffers hold the change in hand.
	updater updater
}

// add notes a name that has just been given a record.
func (c *crowds) add(name *entry.Name) {
	if !name.Range.IsPrefix() {
		prefix := prefixOf(name)
		c.ragged[prefix] = append(c.ragged[prefix], keyOf(*name))
	}
}

// crowd yields, up to date, the records with name's covering prefix. It yields
// none if there are too few to matter.
func (l *lane) crowd(name *entry.Name) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		const kinds = 2
		ragged := l.crowds.ragged[prefixOf(name)]
		if len(ragged)+kinds < rules.MaxCrowd {
			return
		}
		for i := range l.desks { // an open record's true value is on its desk
			l.desks[i].close(&l.crowds.updater.editor)
		}
		prefix := rules.CoveringPrefix(name.Range)
		aligned := []recordKey{keyOf(entry.Name{Kind: entry.KindHolding, Range: prefix}), keyOf(entry.Name{Kind: entry.KindAssignment, Range: prefix})}
		var seen []recordKey
		for _, keys := range [][]recordKey{aligned, ragged} {
			for _, key := range slices.Backward(keys) { // the newest are the least likely to be gone
				other := key.name()
				cell := l.records.find(uint32(hashOf(&key)), &key)
				if cell == nil || other == *name || len(cell.value.value) == 0 || slices.Contains(seen, key) {
					continue
				}
				seen = append(seen, key)
				if u := &l.crowds.updater; u.locate(other.Kind, &cell.value, &other.Range) {
					u.catchUp(&other, &cell.value, &other.Range)
				}
				if !yield(other, cell.value.value) {
					return
				}
			}
		}
	}
}

// sweepCrowds forgets the names of the records that a sweep removed.
func (l *lane) sweepCrowds() {
	for prefix, keys := range l.crowds.ragged {
		keys = slices.DeleteFunc(keys, func(key recordKey) bool { return l.records.find(uint32(hashOf(&key)), &key) == nil })
		if len(keys) == 0 {
			delete(l.crowds.ragged, prefix)
		} else {
			l.crowds.ragged[prefix] = keys
		}
	}
}
