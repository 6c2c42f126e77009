package notices

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// redraft returns, by index, the drafts of the innocent changes that can stand. Each
// is tried on the recovered state with the drafts before it, since one may need another.
func (r *Recovery) redraft(t *tally) (map[uint64][]*entry.Change, error) {
	var indexes []uint64
	for _, list := range t.undone {
		indexes = append(indexes, list...)
	}
	slices.Sort(indexes)
	drafted, at := map[uint64][]*entry.Change{}, r.state
	for _, index := range slices.Compact(indexes) {
		change, err := r.change(index)
		if err != nil {
			return nil, err
		}
		v := r.verdicts.Find(index)
		drafts := notice.Redraft(r.Verified, change, v)
		if len(drafts) == 0 || !r.isInnocent(change, v, t) {
			continue
		}
		if next := try(at, change, index, drafts); next != nil {
			drafted[index], at = drafts, next
		}
	}
	return drafted, nil
}

// isInnocent reports whether every party can be seen to have wanted a change: a key
// that is still its contact signed, or for the pool a registrar. A change that a
// forger signed, or that the trustees voided for itself, is never offered again.
func (r *Recovery) isInnocent(change *entry.Change, v *verdict.Verdict, t *tally) bool {
	keys := signers.Of(change)
	if v.Class == verdict.Voided && !r.voidedForItsKey(keys, v.Index) {
		return false
	}
	member := false
	for _, id := range change.Parties() {
		if id == entry.Pool {
			if !slices.ContainsFunc(keys, r.wasRegistrar) {
				return false
			}
			continue
		}
		own := slices.DeleteFunc(slices.Clone(keys), func(key sig.PublicKey) bool { return !r.state.Contact(id, key).Live })
		if len(own) == 0 || slices.ContainsFunc(own, func(key sig.PublicKey) bool { return t.forgers[key] }) {
			return false
		}
		member = true
	}
	// What the registrar's key did alone may be the intruder's work.
	return member
}

func (r *Recovery) wasRegistrar(key sig.PublicKey) bool {
	c := r.state.Contact(entry.Pool, key)
	return c.Live || c.Floor != entry.Stamp{}
}

func (r *Recovery) voidedForItsKey(keys []sig.PublicKey, index uint64) (stolen bool) {
	for _, record := range r.Chain.Records(1) {
		if slices.ContainsFunc(record.Ruling.Void, func(v rules.Void) bool { return v.Index == index }) {
			return false
		}
		stolen = stolen || slices.ContainsFunc(record.Ruling.Stolen, func(t rules.Theft) bool { return t.From <= index && slices.Contains(keys, t.Key) })
	}
	return stolen
}

// try returns the state after the drafts, if the parties' present contacts could have
// them applied. It uses the original's stamp, so that none overwrites a later change that stands.
func try(s *state.State, original *entry.Change, index uint64, drafts []*entry.Change) *state.State {
	var keys []sig.PublicKey
	for _, id := range original.Parties() {
		for key := range s.Contacts(id) {
			keys = rules.AddSigner(keys, key)
		}
	}
	txn := s.Begin()
	for _, draft := range drafts {
		act := &rules.Act{Index: index, ID: original.ID(), Context: draft.Context, Stamp: original.Stamp, Op: draft.Op, Signers: keys}
		outcome := rules.Apply(txn, act)
		if !outcome.Clean() {
			return nil
		}
	}
	return txn.Commit()
}
