package state

import (
	"iter"
	"maps"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
)

// HoldersOf returns, for each stolen key, the holders whose live contact it is, in the order of their IDs.
func (s *State) HoldersOf(stolen []rules.Theft) map[sig.PublicKey][]entry.HolderID {
	return s.holdersIn(spaceContact, stolen)
}

// FormerHoldersOf is HoldersOf for contacts that were removed.
func (s *State) FormerHoldersOf(stolen []rules.Theft) map[sig.PublicKey][]entry.HolderID {
	return s.holdersIn(spaceTombstone, stolen)
}

// holdersIn skims all of a space, since the state has no index by key.
func (s *State) holdersIn(space byte, stolen []rules.Theft) map[sig.PublicKey][]entry.HolderID {
	if len(stolen) == 0 {
		return nil
	}
	holders := map[sig.PublicKey][]entry.HolderID{}
	for _, theft := range stolen {
		holders[theft.Key] = nil
	}
	var prefix keyBuffer
	trie.MustHaveRead(s.tree.Under(prefix.space(space)).Skimmer().Each(trie.Interval{}, func(k trie.Key, _ []byte) {
		id := entry.HolderID(k.Bytes[1:])
		key := sig.PublicKey(k.Bytes[1+len(id):])
		if earlier, isStolen := holders[key]; isStolen {
			holders[key] = append(earlier, id)
		}
	}))
	return holders
}

// OpenEpoch returns the state that rules.OpenEpoch leads to. That asks every holder for every stolen key, which takes seconds.
func (s *State) OpenEpoch(e rules.Epoch) *State {
	x := robbedOnly{s.Begin(), map[entry.HolderID]rules.Holder{}}
	for _, ids := range s.HoldersOf(e.Ruling.Stolen) {
		for _, id := range ids {
			if h, exists := s.Holder(id); exists {
				x.robbed[id] = h
			}
		}
	}
	rules.OpenEpoch(x, e)
	return x.Commit()
}

// robbedOnly lists only the holders who have a stolen key.
type robbedOnly struct {
	*Txn
	robbed map[entry.HolderID]rules.Holder
}

func (x robbedOnly) Holders() iter.Seq2[entry.HolderID, rules.Holder] { return maps.All(x.robbed) }
