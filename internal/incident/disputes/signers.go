package disputes

import (
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A Signer is a key that signed a dispute, and spoke for its holder at the time that it is about.
type Signer struct {
	Key   sig.PublicKey `json:"key"`
	Roles entry.Roles   `json:"roles"`
	// Range, unless zero, is that to which the key is limited.
	Range number.Range `json:"range,omitzero"`
	// Since is an entry from which the key was a contact without a break, and When dates it. The key may be older.
	Since uint64        `json:"since"`
	When  dating.Period `json:"when,omitzero"`
	// Ordered says that the key is newer than that time, and counts since the trustees gave it to the holder.
	Ordered bool `json:"ordered,omitempty"`
	// Removed says that it is no contact now.
	Removed bool `json:"removed,omitempty"`
}

// findSigners sets each statement's Signers, and refuses one that has none. The state says which entry last wrote a contact,
// which settles most. A contact's stamp will not do, since its signer chose that. The log is read for the rest.
func findSigners(ctx context.Context, c explain.Case, s *state.State, log explain.Log, all Statements) error {
	rewritten := map[*Statement][]sig.PublicKey{}
	holders, end := map[entry.HolderID]bool{}, uint64(0)
	for _, st := range all {
		first := st.first()
		for _, signature := range st.dispute.Signatures {
			contact := s.Contact(*st.Holder, signature.Key)
			older := contact.Last.Index < first
			if contact.Live && (older || contact.Last.Order && contact.Floor.Seen == contact.Last.Index) {
				st.Signers = append(st.Signers, Signer{Key: signature.Key, Roles: contact.Roles, Range: contact.Range, Since: contact.Last.Index, Ordered: !older})
			} else if contact != (rules.Contact{}) {
				rewritten[st] = append(rewritten[st], signature.Key)
				holders[*st.Holder], end = true, max(end, min(first, c.Head.Size))
				if contact.Live { // the trustees may have given it later
					end = c.Head.Size
				}
			}
		}
	}
	steps, err := readSteps(ctx, c, s, log, holders, end)
	if err != nil {
		return err
	}
	for _, st := range all {
		for _, signer := range contactsBefore(st.first(), *st.Holder, rewritten[st], c.Chain().Effects(), steps[*st.Holder]) {
			signer.Removed = !s.Contact(*st.Holder, signer.Key).Live
			st.Signers = append(st.Signers, signer)
		}
		for _, signer := range contactsBefore(c.Head.Size, *st.Holder, rewritten[st], c.Chain().Effects(), steps[*st.Holder]) {
			isListed := slices.ContainsFunc(st.Signers, func(old Signer) bool { return old.Key == signer.Key })
			if !isListed && s.Contact(*st.Holder, signer.Key).Live && isOrdered(c.Chain(), steps[*st.Holder], signer.Since) {
				signer.Ordered = true
				st.Signers = append(st.Signers, signer)
			}
		}
		for i := range st.Signers {
			st.Signers[i].When = c.Calendar.When(st.Signers[i].Since)
		}
		if len(st.Signers) == 0 {
			st.refuse("no key that signed it was a contact of %s before entry %d, the first that it names", st.Name, st.first())
		}
	}
	return nil
}

// isOrdered reports whether a quorum of its epoch's trustees signed the step at an entry.
func isOrdered(chain *trust.Chain, steps []keyring.Step, index uint64) bool {
	i := slices.IndexFunc(steps, func(step keyring.Step) bool { return step.Index == index })
	for _, epoch := range slices.Backward(chain.Epochs()) {
		if epoch.Record.Head.Size <= index {
			return i >= 0 && signers.Quorum(epoch, steps[i].Signers)
		}
	}
	return false
}

// readSteps returns the standing changes to some holders' contacts, below an entry. Only their own keys and the trustees can have signed those.
func readSteps(ctx context.Context, c explain.Case, s *state.State, log explain.Log, holders map[entry.HolderID]bool, end uint64) (map[entry.HolderID][]keyring.Step, error) {
	var keys []sig.PublicKey
	for id := range holders {
		keys = append(keys, explain.EveryKey(s, id)...)
	}
	for _, epoch := range c.Chain().Effects() {
		keys = append(keys, epoch.Trustees.Keys...)
	}
	pick := func(steps []keyring.Step, index uint64, b []byte) []keyring.Step {
		if code := entry.CodeOf(b); code < entry.CodeEnrol || code >= entry.CodeAddNumbers {
			return steps
		}
		change, err := entry.ParseChange(slices.Clone(b))
		if err != nil || !keyring.BearsOn(change.Op) || !slices.ContainsFunc(change.Parties(), func(id entry.HolderID) bool { return holders[id] }) {
			return steps
		}
		return append(steps, keyring.Step{Index: index, ID: change.ID(), Change: change, Signers: signers.Of(change)})
	}
	found, verdictAt := map[entry.HolderID][]keyring.Step{}, c.VerdictFinder()
	return found, explain.Search(ctx, c, log, stitch.Span{End: end}, explain.SignedByAny(keys), pick, func(steps []keyring.Step) error {
		for _, step := range steps {
			for _, id := range step.Change.Parties() {
				if holders[id] && verdictAt(step.Index) == nil {
					found[id] = append(found[id], step)
				}
			}
		}
		return nil
	})
}

// contactsBefore returns those of some keys that were a holder's contacts just before an entry.
func contactsBefore(index uint64, holder entry.HolderID, keys []sig.PublicKey, epochs []rules.Epoch, steps []keyring.Step) (found []Signer) {
	if len(keys) == 0 {
		return nil
	}
	ring, since := keyring.New(holder), map[sig.PublicKey]uint64{}
	for i := 0; i < len(steps) && steps[i].Index < index; i++ {
		ring.Open(epochs, steps[i].Index)
		for _, key := range keys {
			if !ring.Has([]sig.PublicKey{key}) {
				since[key] = steps[i].Index
			}
		}
		ring.Take(&steps[i])
	}
	ring.Open(epochs, index)
	for _, contact := range ring.Holder().Contacts {
		if slices.Contains(keys, contact.Key) {
			found = append(found, Signer{Key: contact.Key, Roles: contact.Roles, Range: contact.Range, Since: since[contact.Key]})
		}
	}
	return found
}

// signedBy reports whether a key is among its speakers.
func (st *Statement) signedBy(key sig.PublicKey) bool {
	return slices.ContainsFunc(st.speakers, func(s Signer) bool { return s.Key == key })
}

// isOwnWork reports whether one of its speakers signed a change, other than beyond a range that the key has.
func (st *Statement) isOwnWork(change *explain.Logged) bool {
	return slices.ContainsFunc(st.speakers, func(s Signer) bool {
		return slices.Contains(change.Signers, s.Key) && entry.AllRoles.For(change.Op, s.Range) != 0
	})
}

// everySigner reports whether all of its speakers pass a test.
func (st *Statement) everySigner(test func(Signer) bool) bool {
	return !slices.ContainsFunc(st.speakers, func(s Signer) bool { return !test(s) })
}
