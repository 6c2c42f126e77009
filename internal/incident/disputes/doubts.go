package disputes

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// dropDiscredited leaves a statement the signers whose word counts, so that a bad key lends nothing to a weak one.
func (e *evidence) dropDiscredited(st *Statement) {
	st.speakers = slices.DeleteFunc(slices.Clone(st.Signers), func(s Signer) bool {
		return s.Removed || e.draft.TheftOf(s.Key) != nil || e.suspicion.Forged(s.Key)
	})
	if len(st.speakers) > 0 {
		return
	}
	// The trustees are still told what else speaks against the file.
	st.discredited, st.speakers = true, st.Signers
	// A holder with one key signs with the key that was stolen. Once that is in the draft, the same file is no worse than it was.
	takenBefore := st.everySigner(func(s Signer) bool { return st.theftOf(s.Key) != nil && !s.Removed }) && e.draft.Covers(st.Ruling)
	if !takenBefore {
		st.hold("each key that signed it is ruled stolen, signed a forgery, or has since been removed")
	}
}

// holdIfDoubtful holds a statement back if its signers' word is not enough for what it asks.
func (e *evidence) holdIfDoubtful(st *Statement) {
	accuses := slices.ContainsFunc(st.Ruling.Stolen, func(t rules.Theft) bool { return st.theftOf(t.Key) != nil && !st.signedBy(t.Key) })
	othersChange := func(index uint64) bool { return !st.isOwnWork(e.logged[index]) }
	speaksForOthers := accuses || slices.ContainsFunc(st.Confirmed, othersChange) ||
		slices.ContainsFunc(st.Ruling.Void, func(v rules.Void) bool { return othersChange(v.Index) })
	lacksManage := func(s Signer) bool { return s.Roles&entry.RoleManage == 0 }
	switch {
	case speaksForOthers && st.everySigner(lacksManage):
		st.hold("it speaks of other keys' work, and no credible key that signed it had the manage role")
	case accuses && st.everySigner(func(s Signer) bool { return lacksManage(s) || e.inQuestion(st, s) || e.isNew(s) }):
		st.hold("it calls other keys stolen, and each manage key that signed it calls itself stolen, sold to a suspect, or changed during the intrusion")
	}
	if st.suspect = e.suspicion.Suspects(*st.Holder); st.suspect {
		st.hold("%s is a suspect, and may gain by what it says", st.Name)
	}
	for _, theft := range st.Ruling.Stolen {
		e.holdIfShared(st, theft)
	}
}

func (e *evidence) inQuestion(st *Statement, s Signer) bool {
	return st.theftOf(s.Key) != nil || e.suspicion.SoldToSuspect(s.Key)
}

func (e *evidence) isNew(s Signer) bool { return s.Since >= e.suspicion.Start && !s.Ordered }

func (e *evidence) confirmsItself(st *Statement, s Signer) bool {
	return slices.ContainsFunc(st.Confirmed, func(index uint64) bool { return slices.Contains(e.logged[index].Signers, s.Key) })
}

// holdIfShared stops a holder from having somebody else's key ruled stolen. It can add any key as a
// contact, and a theft discounts the key's signatures for every holder.
func (e *evidence) holdIfShared(st *Statement, theft rules.Theft) {
	holders := e.holdersOf[theft.Key]
	if e.isPoolsRegistrar(st, theft.Key) {
		return
	}
	if other := slices.IndexFunc(holders, func(id entry.HolderID) bool { return id != *st.Holder }); other >= 0 {
		st.hold("%s is also a key of %s, whose changes would fall too", explain.ShortKey(theft.Key), e.c.NameIn(e.s, holders[other]))
	} else if slices.ContainsFunc(e.c.Chain().Epochs(), func(epoch *trust.Epoch) bool { return epoch.Config.RoleOf(theft.Key) != "" }) {
		st.hold("%s is also a key of the registry's own", explain.ShortKey(theft.Key))
	}
}

// addCautions says what would make a person look twice.
func (e *evidence) addCautions(st *Statement) {
	switch {
	case st.everySigner(func(s Signer) bool { return e.inQuestion(st, s) || e.confirmsItself(st, s) }):
		st.caution("only a key that is itself in question signed it, so a thief could have written it")
	case st.everySigner(e.isNew):
		st.caution("each key that signed it was added or changed after the intrusion began, at entry %d", e.suspicion.Start)
	}
	for _, theft := range st.Ruling.Stolen {
		if left := e.unconfirmedExceptions(st, theft); len(left) > 0 {
			st.caution("the ruling still lets %s count in %s, which this does not confirm: to undo that, edit the ruling", explain.ShortKey(theft.Key), explain.Entries(left))
		}
		if ruled := e.draft.TheftOf(theft.Key); ruled != nil && ruled.From != nil && *ruled.From < theft.From {
			st.caution("the ruling has %s stolen from entry %d, which is earlier and stays", explain.ShortKey(theft.Key), *ruled.From)
		} else if theft.From < e.suspicion.Start && e.suspicion.Start < e.c.Head.Size {
			st.caution("it dates the theft of %s before any other sign of the intrusion, which is at entry %d", explain.ShortKey(theft.Key), e.suspicion.Start)
		}
	}
}

// unconfirmedExceptions returns the entries that would fall by a statement's theft, and stand by an exception in the ruling so far.
func (e *evidence) unconfirmedExceptions(st *Statement, theft rules.Theft) []uint64 {
	ruled := e.draft.TheftOf(theft.Key)
	if ruled == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(ruled.Genuine, ruled.Except), func(index uint64) bool {
		return index < theft.From || e.confirms(st, index) || slices.ContainsFunc(st.Ruling.Void, func(v rules.Void) bool { return v.Index == index })
	})
}

// confirms reports whether a statement confirms an entry, or the change of which that is a page.
func (e *evidence) confirms(st *Statement, index uint64) bool {
	later, named := slices.BinarySearch(st.Confirmed, index)
	page := e.logged[index]
	return named || page != nil && slices.ContainsFunc(st.Confirmed[later:], func(list uint64) bool { return ruling.IsPageOf(page.Change, e.logged[list].Change) })
}
