package disputes

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// evidence is what the statements are weighed against.
type evidence struct {
	c     explain.Case
	s     *state.State
	draft *ruling.Draft
	// logged has the changes that the statements name, and holdersOf the keys that they or the ruling call stolen.
	logged    map[uint64]*explain.Logged
	holdersOf map[sig.PublicKey][]entry.HolderID
	suspicion *leads.Suspicion
	// voided has the entries that the ruling so far voids by name.
	voided map[uint64]bool
	// accepted has the statements that a person has found true, by their holders.
	accepted map[entry.HolderID]Statements
	// lastAtStake has, for a key that a statement calls stolen, its last standing change that has another party to ask.
	lastAtStake map[sig.PublicKey]*explain.Logged
}

// checkEntries refuses a statement about an entry that is not the holder's to speak of.
func (e *evidence) checkEntries(st *Statement) {
	const tooNew = "it names entry %d, and the audited log has only %d: audit again"
	for _, named := range slices.Concat(st.dispute.NotMine, st.dispute.Mine) {
		switch change := e.logged[named.Index]; {
		case named.Index >= e.c.Head.Size:
			st.refuse(tooNew, named.Index, e.c.Head.Size)
		case change == nil:
			st.refuse("entry %d is no change, or is lost", named.Index)
		case !named.ID.IsZero() && named.ID != change.ID():
			st.refuse("entry %d is another change than the holder was shown", named.Index)
		case *st.Holder == entry.Pool && len(e.ownKeys(st, change)) > 0: // the registrar's approval
		case !slices.Contains(change.Parties(), *st.Holder):
			st.refuse("%s is no party to entry %d", st.Name, named.Index)
		}
	}
	for _, theft := range st.dispute.Stolen {
		if theft.From > e.c.Head.Size {
			st.refuse(tooNew, theft.From, e.c.Head.Size)
		}
	}
}

// ownKeys returns the holder's keys among a change's signers.
func (e *evidence) ownKeys(st *Statement, change *explain.Logged) []sig.PublicKey {
	return explain.KeysOf(e.s, *st.Holder, change.Signers)
}

// indexClaims sets Confirmed and named.
func (st *Statement) indexClaims() {
	for _, mine := range st.dispute.Mine {
		st.Confirmed = append(st.Confirmed, mine.Index)
	}
	slices.Sort(st.Confirmed)
	st.named = map[uint64]bool{}
	for _, disowned := range st.dispute.NotMine {
		st.named[disowned.Index] = true
	}
}

// draftFrom works out the shortest ruling that gives a statement what it asks for. Every client fetches a ruling.
func (e *evidence) draftFrom(st *Statement) {
	for _, claimed := range st.dispute.Stolen {
		if !slices.Contains(e.holdersOf[claimed.Key], *st.Holder) {
			st.caution("%s is left out: it never was this holder's key, or only by a change that falls", explain.ShortKey(claimed.Key))
			continue
		}
		if e.isCertified(claimed) {
			st.caution("%s is left out: an earlier recovery has it stolen from then on, and its exceptions stand unless they are disowned by name", explain.ShortKey(claimed.Key))
			continue
		}
		st.Ruling.Stolen = append(st.Ruling.Stolen, e.exceptConfirmed(st.Confirmed, claimed.Key, claimed.From))
	}
	byKey := e.confirmedByKey(st)
	for _, ruled := range e.c.Ruling.Stolen {
		if st.theftOf(ruled.Key) != nil {
			continue
		}
		if theft := e.exceptConfirmed(byKey[ruled.Key], ruled.Key, ruled.From); len(theft.Except) > 0 {
			st.Ruling.Stolen = append(st.Ruling.Stolen, theft)
		}
	}
	for _, disowned := range st.dispute.NotMine {
		change := e.logged[disowned.Index]
		switch void := (rules.Void{Index: change.Index, ID: change.ID()}); {
		case e.c.FallsByProof(change.Index):
		case e.fallsWithKey(st, change):
			st.disowned = append(st.disowned, ruling.Disowned{Void: void, Keys: e.ownKeys(st, change)})
		default:
			st.disowned, st.Ruling.Void = append(st.disowned, ruling.Disowned{Void: void}), append(st.Ruling.Void, void)
		}
	}
}

// isCertified reports whether an earlier recovery's ruling, which stays in force, has a theft that begins no later.
func (e *evidence) isCertified(claimed dispute.Theft) bool {
	return e.c.Chain() != nil && slices.ContainsFunc(e.c.Chain().Effects(), func(epoch rules.Epoch) bool {
		return slices.ContainsFunc(epoch.Ruling.Stolen, func(t rules.Theft) bool { return t.Key == claimed.Key && t.From <= claimed.From })
	})
}

func (e *evidence) findKeysInQuestion(st *Statement) {
	for _, theft := range st.dispute.Stolen {
		st.keysInQuestion = append(st.keysInQuestion, theft.Key)
	}
	for _, named := range slices.Concat(st.dispute.NotMine, st.dispute.Mine) {
		for _, key := range e.ownKeys(st, e.logged[named.Index]) {
			if !slices.Contains(st.keysInQuestion, key) {
				st.keysInQuestion = append(st.keysInQuestion, key)
			}
		}
	}
}

// fallsWithKey reports whether a statement's thefts should undo a change. That is a guess, since an order needs no key
// of its holder. So the statement is weighed again under the ruling that has them, where the verdict tells.
func (e *evidence) fallsWithKey(st *Statement, change *explain.Logged) bool {
	// What a stolen key only approved does not fall with it.
	if !slices.Contains(change.Parties(), *st.Holder) || !e.byStolenKeys(st, change) || e.isExcepted(change.Index, change.Signers) {
		return false
	}
	stillCounts := func(key sig.PublicKey) bool {
		ruled := e.ruledTheft(key)
		return ruled == nil || ruled.From > change.Index
	}
	v := e.c.VerdictFinder()(change.Index)
	return v != nil && !v.Partly() || slices.ContainsFunc(e.ownKeys(st, change), stillCounts)
}

// disowns reports whether a statement disowns a change, by name or by its keys.
func (e *evidence) disowns(st *Statement, change *explain.Logged) bool {
	_, confirms := slices.BinarySearch(st.Confirmed, change.Index)
	return st.named[change.Index] || !confirms && e.byStolenKeys(st, change)
}

// exceptConfirmed returns a key's theft, with an exception for each confirmed change that would fall by it or by the ruling so far.
func (e *evidence) exceptConfirmed(confirmed []uint64, key sig.PublicKey, from uint64) rules.Theft {
	theft := rules.Theft{Key: key, From: from}
	if ruled := e.ruledTheft(key); ruled != nil {
		from = min(from, ruled.From)
	}
	for _, index := range confirmed {
		if index >= from && slices.Contains(e.logged[index].Signers, key) {
			theft.Except = append(theft.Except, index)
		}
	}
	return theft
}

// confirmedByKey returns the changes that a statement confirms, by each key for which its holder alone speaks in them.
// A buyer can make the seller's key its contact, and its word is still not the seller's. It leaves out what
// another accepted file of the holder disowns: the trustees can still except that, and no dispute takes an exception back.
func (e *evidence) confirmedByKey(st *Statement) map[sig.PublicKey][]uint64 {
	byKey := map[sig.PublicKey][]uint64{}
	for _, index := range st.Confirmed {
		change := e.logged[index]
		if slices.ContainsFunc(e.accepted[*st.Holder], func(other *Statement) bool { return e.disowns(other, change) }) {
			continue
		}
		for _, key := range e.ownKeys(st, change) {
			sharesKey := func(id entry.HolderID) bool { return id != *st.Holder && e.s.Contact(id, key) != rules.Contact{} }
			if e.isPoolsRegistrar(st, key) || !slices.ContainsFunc(append(change.Parties(), entry.Pool), sharesKey) {
				byKey[key] = append(byKey[key], index)
			}
		}
	}
	return byKey
}

// isPoolsRegistrar reports whether a statement is the pool's, and the trustees gave the pool a key.
func (e *evidence) isPoolsRegistrar(st *Statement, key sig.PublicKey) bool {
	return *st.Holder == entry.Pool && slices.ContainsFunc(e.c.Chain().Registrars().Contacts, func(c entry.Contact) bool { return c.Key == key })
}

// ruledTheft returns a key's theft in the ruling so far, or nil. Unlike the draft's, it is always dated by an entry.
func (e *evidence) ruledTheft(key sig.PublicKey) *rules.Theft {
	if i := slices.IndexFunc(e.c.Ruling.Stolen, func(t rules.Theft) bool { return t.Key == key }); i >= 0 {
		return &e.c.Ruling.Stolen[i]
	}
	return nil
}

// isExcepted reports whether the ruling so far lets one of some stolen keys count in a change. No statement takes an exception back.
func (e *evidence) isExcepted(index uint64, keys []sig.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key sig.PublicKey) bool {
		theft := e.draft.TheftOf(key)
		return theft != nil && slices.Contains(theft.Except, index)
	})
}

// byStolenKeys reports whether the statement calls every key stolen that signed a change for its holder.
func (e *evidence) byStolenKeys(st *Statement, change *explain.Logged) bool {
	keys := e.ownKeys(st, change)
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key sig.PublicKey) bool {
		theft := st.theftOf(key)
		return theft == nil || theft.From > change.Index
	})
}

func (st *Statement) theftOf(key sig.PublicKey) *dispute.Theft {
	if i := slices.IndexFunc(st.dispute.Stolen, func(t dispute.Theft) bool { return t.Key == key }); i >= 0 {
		return &st.dispute.Stolen[i]
	}
	return nil
}
