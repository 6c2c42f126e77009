package notices

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/verdict/verdictindex"
)

// The index of verdicts knows a holder by half of its id, and an intruder can name any id. So a notice
// proves its list complete only if it also shows the changes of the ids that share that half.

// groupByIndexKey gives each holder's news the ids that the index cannot tell from the holder's.
func (t *tally) groupByIndexKey() {
	groups := map[verdictindex.HolderKey][]entry.HolderID{}
	for id := range t.holders {
		key := verdictindex.KeyOf(id)
		groups[key] = append(groups[key], id)
	}
	for id, n := range t.holders {
		n.sameKey = groups[verdictindex.KeyOf(id)]
	}
}

// lookalikes returns the changes that the index matches to a holder because they name another id.
// It reports false if the holder's notice is to do without them, and so without the index.
func (r *Recovery) lookalikes(t *tally, id entry.HolderID) (indexes []uint64, ok bool) {
	n := t.holders[id]
	// If each of many invented ids were shown all the others, the notices would grow with the square of the junk.
	if _, exists := r.state.Holder(id); !exists && !n.enrolled {
		return nil, len(n.sameKey) == 1
	}
	for _, other := range n.sameKey {
		if other == id {
			continue
		}
		for _, list := range t.holders[other].byKind {
			if len(indexes)+len(list) > maxListed {
				return nil, false
			}
			indexes = append(indexes, list...)
		}
	}
	return indexes, true
}
