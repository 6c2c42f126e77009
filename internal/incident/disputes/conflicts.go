package disputes

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
)

// findConflicts holds back the statements of one holder that cannot all be true. The age of a key does not
// decide between them, since a thief may have stolen the oldest. Where two holders disagree, the one that would undo a change waits.
func (e *evidence) findConflicts(all Statements) {
	byHolder := map[entry.HolderID]Statements{}
	for _, st := range all {
		byHolder[*st.Holder] = append(byHolder[*st.Holder], st)
	}
	for _, st := range all {
		// contested has, for each other statement, what that one disowns and this one confirms.
		contested := map[*Statement][]uint64{}
		for _, index := range st.Confirmed {
			change := e.logged[index]
			for _, id := range append(slices.DeleteFunc(change.Parties(), entry.Hash.IsZero), entry.Pool) {
				for _, other := range byHolder[id] {
					if e.disowns(other, change) {
						contested[other] = append(contested[other], index)
					}
				}
			}
		}
		for other, indexes := range contested {
			if *other.Holder == *st.Holder {
				continue
			}
			// Even a suspect is heard first, since a forged gift makes an honest buyer one.
			object := other.hold
			if e.draft.Covers(other.Ruling) {
				object = other.caution
			}
			object("it is CONTESTED: %s stands by %s, in %q", st.Name, explain.Entries(indexes), st.File)
		}
		for _, other := range byHolder[*st.Holder] {
			if why := conflict(st, other, contested[other]); why != "" {
				oppose(st, other, why)
				oppose(other, st, why)
			}
		}
	}
}

// conflict says how one statement of a holder speaks against another, or is "".
func conflict(st, against *Statement, contested []uint64) string {
	if st.digest == against.digest {
		return ""
	}
	if len(contested) > 0 {
		return fmt.Sprintf("%q confirms %s, which %q disowns", st.File, explain.Entries(contested), against.File)
	}
	if st.everySigner(func(s Signer) bool { return against.theftOf(s.Key) != nil }) {
		return fmt.Sprintf("%q calls the key stolen that signed %q", against.File, st.File)
	}
	if first := against.firstDisowned(); st.everySigner(func(s Signer) bool { return against.theftOf(s.Key) != nil || s.Since >= first && !s.Ordered }) {
		return fmt.Sprintf("the key that signed %q was added or changed from entry %d on, where %q says that the trouble began", st.File, first, against.File)
	}
	for _, theft := range st.dispute.Stolen {
		if rival := against.theftOf(theft.Key); rival != nil && rival.From < theft.From {
			return fmt.Sprintf("%q has %s stolen from entry %d, and %q from entry %d", against.File, explain.ShortKey(theft.Key), rival.From, st.File, theft.From)
		}
	}
	return ""
}

// oppose does not let a key that is known to be stolen hold the owner's statement back.
func oppose(st, by *Statement, why string) {
	st.opposed = true
	if by.discredited {
		st.caution("CONFLICT: %s", why)
	} else {
		st.hold("CONFLICT: %s", why)
	}
}
