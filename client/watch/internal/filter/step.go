package filter

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A step is what can be told of a change from its own bytes and the epochs, with no state.
type step struct {
	index uint64
	// stamp is its own, and leaves is at least the one that it would leave.
	stamp, leaves entry.Stamp
	// current says that it has the context of its epoch, an operation that those rules have, and is not dated ahead of the log.
	current bool
	// known says that the rules of its epoch have its operation.
	known bool
	// trustees says that a quorum of them signed it, not counting keys that were ruled stolen.
	trustees bool
	// ranked says that orders have their rank in its epoch, and adopted is the stamp that one must then exceed.
	ranked  bool
	adopted entry.Stamp
	// countsKeys says that every leader of its epoch holds a sale to its seller's demand.
	countsKeys bool
	stolen     func(sig.PublicKey) bool
	// authorized is set once the contacts have shown that only a floor could keep it from applying.
	authorized bool
}

func newStep(epochs []rules.Epoch, index uint64, change *entry.Change, signers []sig.PublicKey) *step {
	epoch := &epochs[len(epochs)-1]
	s := &step{
		index: index, stamp: change.Stamp, leaves: change.Stamp, stolen: ruledStolen(epochs), ranked: epoch.IsRanked(),
		countsKeys: (&rules.Meta{Version: epoch.Version}).CountsKeys(),
		current:    change.Context == epoch.Context && change.Stamp.Seen <= index,
		known:      rules.Knows(epoch.Version, change.Op.Code()),
	}
	s.current = s.current && s.known
	trustees := 0
	for _, key := range signers {
		if slices.Contains(epoch.Trustees.Keys, key) && !s.stolen(key) {
			trustees++
		}
	}
	if s.trustees = trustees >= epoch.Trustees.Threshold; s.trustees || !s.current {
		s.leaves = highestAt(index)
	}
	for i := 1; i < len(epochs) && s.trustees; i++ {
		if epochs[i].IsRanked() && !epochs[i-1].IsRanked() {
			s.adopted = highestAt(epochs[i].Index)
		}
	}
	return s
}

func (s *step) applies(floor entry.Stamp) bool {
	return s.authorized && floor.Max(s.adopted).Less(s.stamp)
}

func ruledStolen(epochs []rules.Epoch) func(sig.PublicKey) bool {
	return func(key sig.PublicKey) bool {
		return slices.ContainsFunc(epochs, func(e rules.Epoch) bool {
			return slices.ContainsFunc(e.Ruling.Stolen, func(theft rules.Theft) bool { return theft.Key == key })
		})
	}
}
