package rules

import "slices"

// Limits that admission sets on the sizes of AS sets.
const (
	MaxSet = 4 << 20
	// MaxSetAfterRemoval leaves a full set the room to lose members.
	MaxSetAfterRemoval = 5 << 20
	// MaxSets bounds all the lists of an AS number. It bounds its waiting pages apart from
	// them, since no proof shows those, and a full AS number needs pages to shrink a set.
	MaxSets = 64 << 20
)

func growsPast(limit, was, is uint64) bool { return is > max(limit, was) }

func (t *setTrial) outgrowsSet() bool {
	if t.Action == SetRemove {
		return growsPast(MaxSetAfterRemoval, t.was.Size, t.head.Size)
	}
	return growsPast(MaxSet, t.was.Size, t.head.Size)
}

func (t *setTrial) outgrowsLists() bool { return growsPast(MaxSets, t.wasSizes.Lists, t.sizes.Lists) }

// outgrowsPages does not count the pages that the change itself would prune.
func (t *setTrial) outgrowsPages(sets SetReader) bool {
	if !growsPast(MaxSets, t.wasSizes.Pages, t.sizes.Pages) {
		return false
	}
	size := t.sizes.Pages
	_, expired := sets.ExpiredSets(Period(t.index))
	for _, key := range expired {
		if key.Set.AS == t.id.AS {
			p, _ := sets.WaitingPage(key)
			size -= p.size()
		}
	}
	return size > MaxSets
}

// IrregularSet is Irregular for a set change.
func IrregularSet(up Upper, keys Keyring, sets SetReader, a *Act) Irregularity {
	switch t := trySet(up, sets, a); {
	case !t.Effect || t.Order:
	case t.outgrowsSet() || t.outgrowsLists() || t.outgrowsPages(sets):
		return TooLarge
	case t.Action != SetPage && demandOn(keys, a.Op, nil).isUnmet(keys, a): // a list's signers approve its pages' hashes
		return TooFewKeys
	}
	return Regular
}

// EndsUnseenList reports whether a is a set change, and no order, that would remove a list which its
// signers cannot have seen. A leader refuses that as a conflict, and whoever has the log key can log it later.
func EndsUnseenList(r Reader, a *Act) bool {
	return IsSetChange(r.Meta(), a.Op) && EndsUnseenListIn(readOnly(r, a), r, a)
}

// EndsUnseenListIn is EndsUnseenList for a set change.
func EndsUnseenListIn(up Upper, sets SetReader, a *Act) bool {
	t := trySet(up, sets, a)
	return t.Effect && !t.Order && slices.ContainsFunc(t.removedLists, func(l SetList) bool { return l.isSigned() && l.Index >= a.Stamp.Seen })
}
