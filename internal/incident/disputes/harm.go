package disputes

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A thief may hold any key, also one that nothing points at, and can make any holder a suspect by a forged
// gift. So no statement adds to the ruling, or closes a lead, until a person has confirmed it.

// Unconfirmed begins each reason that finds no fault with a file, and only asks a person to confirm it.
const Unconfirmed = "UNCONFIRMED: "

func isFault(reason string) bool { return !strings.HasPrefix(reason, Unconfirmed) }

// holdIfHarmful holds a statement back if it could do harm, were it false. What the ruling has already is no new harm.
func (e *evidence) holdIfHarmful(st *Statement) {
	for _, theft := range st.Ruling.Stolen {
		if !e.widens(theft) {
			continue
		}
		var ask string
		if last := e.lastAtStake[theft.Key]; last != nil && last.Index >= theft.From {
			ask = fmt.Sprintf(", such as entry %d%s", last.Index, e.otherParty(*st.Holder, last))
		}
		st.hold(Unconfirmed+"it would remove %s, and undo what that signed from entry %d on%s", explain.ShortKey(theft.Key), theft.From, ask)
	}
	var voided []uint64
	var ask string
	for _, void := range st.Ruling.Void {
		if !e.voided[void.Index] {
			if voided = append(voided, void.Index); ask == "" {
				ask = e.otherParty(*st.Holder, e.logged[void.Index])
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

// wouldClear reports whether to confirm a change would add an exception to the ruling, or could close a lead.
func (e *evidence) wouldClear(st *Statement, change *explain.Logged) bool {
	addsException := func(theft rules.Theft) bool {
		ruled := e.ruledTheft(theft.Key)
		return slices.Contains(theft.Except, change.Index) && (ruled == nil || !slices.Contains(ruled.Except, change.Index))
	}
	// Any change may be a lead, since the step may find a suspect or an earlier start.
	return slices.ContainsFunc(st.Ruling.Stolen, addsException) || !e.isExcepted(change.Index, explain.VouchingKeysOf(e.s, *st.Holder, change.Parties(), change.Signers))
}

// otherParty ends a reason with one more holder to ask about a change, if it has any.
func (e *evidence) otherParty(holder entry.HolderID, change *explain.Logged) string {
	for _, id := range change.Parties() {
		if id != holder && !e.suspicion.Suspects(id) {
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
				if slices.ContainsFunc(e.holdersOf[key], func(id entry.HolderID) bool { return e.otherParty(id, change) != "" }) {
					e.lastAtStake[key] = change
				}
			}
		}
		return nil
	})
}
