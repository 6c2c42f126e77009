package disputes

import (
	"context"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A thief may hold any key, also one that nothing points at. So this file lists what a statement can do
// without harm if it is false, and holds back one that does anything else.

// Unconfirmed begins each reason that finds no fault with a file, and only asks a person to confirm it.
const Unconfirmed = "UNCONFIRMED: "

// holdIfHarmful holds a statement back if it could harm a holder that is no suspect, its own included.
// What the ruling has already is no new harm.
func (e *evidence) holdIfHarmful(st *Statement) {
	for _, theft := range st.Ruling.Stolen {
		// A key that calls itself stolen is right about that, whoever holds it. It may lie about since when.
		if e.ruledTheft(theft.Key) == nil && !st.signedBy(theft.Key) {
			st.hold(Unconfirmed+"it would remove %s, which did not sign it", explain.ShortKey(theft.Key))
		}
		if last := e.lastAtStake[theft.Key]; e.widens(theft) && last != nil && last.Index >= theft.From {
			st.hold(Unconfirmed+"it disowns what %s signed from entry %d on, and entry %d may be honest%s",
				explain.ShortKey(theft.Key), theft.From, last.Index, e.otherParty(st, last))
		}
	}
	var voided []uint64
	var ask string
	for _, void := range st.Ruling.Void {
		if change := e.logged[void.Index]; !e.voided[void.Index] && !e.isLoot(*st.Holder, change) {
			if voided = append(voided, void.Index); ask == "" {
				ask = e.otherParty(st, change)
			}
		}
	}
	if len(voided) > 0 {
		st.hold(Unconfirmed+"it would undo %s, with all that relied on that%s", explain.Entries(voided), ask)
	}
	cleared := slices.DeleteFunc(slices.Clone(st.Confirmed), func(index uint64) bool { return !e.wouldClear(st, e.logged[index]) })
	if len(cleared) > 0 {
		st.hold(Unconfirmed+"it would clear %s, which may be a thief's", explain.Entries(cleared))
	}
}

// widens reports whether the ruling so far lacks a theft, or dates it later.
func (e *evidence) widens(theft rules.Theft) bool {
	ruled := e.ruledTheft(theft.Key)
	return ruled == nil || theft.From < ruled.From
}

// isLoot reports whether a change is a seller's sale to a suspect who has not moved any of the numbers since.
// Undoing that takes nothing from anybody else.
func (e *evidence) isLoot(seller entry.HolderID, change *explain.Logged) (loot bool) {
	sale, isSale := change.Op.(*entry.Transfer)
	if !isSale || sale.From != seller || !e.suspicion.Suspects(sale.To) {
		return false
	}
	for holding := range e.s.EachHolding(sale.Range) {
		if loot = holding.Holder == sale.To && holding.Since.Index == change.Index; !loot {
			return false
		}
	}
	return loot && !signers.Quorum(signers.EpochAt(e.c.Chain(), change.Index), change.Signers)
}

// wouldClear reports whether to confirm a change would add an exception to the ruling, or could close a lead.
func (e *evidence) wouldClear(st *Statement, change *explain.Logged) bool {
	addsException := func(theft rules.Theft) bool {
		ruled := e.ruledTheft(theft.Key)
		return slices.Contains(theft.Except, change.Index) && (ruled == nil || !slices.Contains(ruled.Except, change.Index))
	}
	mayBeLead := change.Index >= e.suspicion.Start || slices.ContainsFunc(change.Parties(), e.suspicion.Suspects)
	return slices.ContainsFunc(st.Ruling.Stolen, addsException) || mayBeLead && !e.isExcepted(change)
}

// otherParty ends a reason with one more holder to ask about a change, if it has any.
func (e *evidence) otherParty(st *Statement, change *explain.Logged) string {
	for _, id := range change.Parties() {
		if id != *st.Holder && !e.suspicion.Suspects(id) {
			return ": ask " + e.c.NameIn(e.s, id) + " too"
		}
	}
	return ""
}

// findStakes sets lastAtStake, in one pass over the log for the thefts of all statements.
func (e *evidence) findStakes(ctx context.Context, log explain.Log, all Statements) error {
	from, span := map[sig.PublicKey]uint64{}, stitch.Span{First: e.c.Head.Size, End: e.c.Head.Size}
	for _, st := range all {
		for _, theft := range st.Ruling.Stolen {
			if !e.widens(theft) {
				continue
			}
			if earliest, named := from[theft.Key]; !named || theft.From < earliest {
				from[theft.Key], span.First = theft.From, min(span.First, theft.From)
			}
		}
	}
	if span.First == span.End {
		return nil
	}
	isDisowned := func(s entry.Signature) bool { _, named := from[s.Key]; return named }
	pick := func(found []*explain.Logged, index uint64, b []byte) []*explain.Logged {
		change, err := entry.ParseChange(slices.Clone(b))
		if err != nil || !slices.ContainsFunc(change.Signatures, isDisowned) {
			return found
		}
		return append(found, &explain.Logged{Change: change, Index: index, Signers: signers.Of(change)})
	}
	e.lastAtStake = map[sig.PublicKey]*explain.Logged{}
	verdictAt := e.c.VerdictFinder()
	return explain.Search(ctx, e.c, log, span, explain.SignedByAny(slices.Collect(maps.Keys(from))), pick, func(found []*explain.Logged) error {
		for _, change := range found {
			if v := verdictAt(change.Index); v != nil && !v.Partly() {
				continue
			}
			for _, key := range change.Signers {
				if slices.ContainsFunc(e.holdersOf[key], func(id entry.HolderID) bool { return !e.isLoot(id, change) }) {
					e.lastAtStake[key] = change
				}
			}
		}
		return nil
	})
}
