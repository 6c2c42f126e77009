package ceremony

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// An order that gives members new keys can travel in a recovery's briefing, so that trustees sign both in one round.
// It is no part of the record: it is a bundle of ordinary changes of the next epoch, which is submitted once that epoch
// serves. Each holder has a change of its own, since one falls whole if a later recovery voids a holder that it names.

// A MemberKey is a new key for the holder with this handle or identity.
type MemberKey struct {
	Holder string
	Key    sig.PublicKey
}

// IsFor reports whether the key is for a holder. CheckMemberKeys refuses a name that fits several.
func (k MemberKey) IsFor(id entry.HolderID, handle string) bool {
	return names.Fits(k.Holder, id, handle)
}

func (k MemberKey) holderIn(s *state.State, ruling rules.Ruling) (id entry.HolderID, holder rules.Holder, _ error) {
	if s.Marked(rules.Mark{Kind: rules.MarkStolen, Hash: entry.Hash(k.Key)}) || slices.ContainsFunc(ruling.Stolen, func(t rules.Theft) bool { return t.Key == k.Key }) {
		return id, holder, fmt.Errorf("the key for %q is ruled stolen: have the member make a new one", k.Holder)
	}
	return findHolder(s, k.Holder)
}

// A rekeying is all the new keys of one holder.
type rekeying struct {
	rules.Signatories
	name string
	keys []sig.PublicKey
}

// rekeyings groups keys by holder, in the order given. An order replaces all of a holder's contacts, so it refuses keys that could do nothing by themselves.
func rekeyings(keys []MemberKey, s *state.State, ruling rules.Ruling) (all []*rekeying, _ error) {
	byHolder := map[entry.HolderID]*rekeying{}
	for _, k := range keys {
		id, holder, err := k.holderIn(s, ruling)
		if err != nil {
			return nil, err
		}
		if byHolder[id] == nil {
			byHolder[id] = &rekeying{Signatories: rules.Signatories{ID: id, Holder: holder, Contacts: map[sig.PublicKey]rules.Contact{}}, name: k.Holder}
			all = append(all, byHolder[id])
		}
		r := byHolder[id]
		r.keys, r.Contacts[k.Key] = append(r.keys, k.Key), rules.Contact{Live: true, Roles: entry.AllRoles}
	}
	for _, r := range all {
		if lacking := r.Lacking(); lacking > 0 {
			return nil, fmt.Errorf("%.80q needs %d keys to sign, and the order would leave it only the %d given here: "+
				"give %d more for it, among which may be its keys that were not stolen", r.name, len(r.Contacts)+lacking, len(r.Contacts), lacking)
		}
	}
	return all, nil
}

// CheckMemberKeys says why no order could give the keys, in the state that a ruling leads to.
func CheckMemberKeys(keys []MemberKey, s *state.State, ruling rules.Ruling) error {
	_, err := rekeyings(keys, s, ruling)
	return err
}

// DraftOrder returns the order that replaces those holders' keys. recovered is the record's state.
func DraftOrder(record *trust.Record, recovered *state.State, keys []MemberKey) (order client.Bundle, _ error) {
	all, err := rekeyings(keys, recovered, record.Ruling)
	if err != nil {
		return nil, err
	}
	for _, r := range all {
		op := &entry.BindKeys{Bindings: []entry.Binding{{Holder: r.ID}}}
		for _, key := range r.keys {
			op.Bindings = append(op.Bindings, entry.Binding{Holder: r.ID, Key: key})
		}
		change := &entry.Change{Context: record.Context(), Stamp: orderStamp(record), Op: op}
		order = append(order, &client.Change{Change: change, Handles: []string{r.Holder.Handle()}})
	}
	return order, order.Check()
}

// orderStamp is the lowest stamp that follows the record's own entry, whose writes have the head's size as theirs.
func orderStamp(record *trust.Record) entry.Stamp {
	return entry.Stamp{Seen: record.Head.Size + 1, Seq: 1}
}

// Digest is what trustees compare before they sign. It is the statement's own, unless an order travels with it, which it then covers too.
func Digest(s trust.Statement) entry.Hash {
	order, own := Enclosed(s), s.Digest()
	if order == nil {
		return own
	}
	digests := own[:]
	for _, change := range order {
		id := change.ID()
		digests = append(digests, id[:]...)
	}
	return entry.Sum("cadastre/record-with-order/v1\n", digests)
}

// SameOrder reports whether two orders differ at most in their signatures.
func SameOrder(a, b client.Bundle) bool {
	return slices.EqualFunc(a, b, func(a, b *client.Change) bool { return a.ID() == b.ID() })
}

// Bindings returns those of all an order's changes.
func Bindings(order ...*client.Change) (bindings []entry.Binding) {
	for _, change := range order {
		if op, ok := change.Op.(*entry.BindKeys); ok {
			bindings = append(bindings, op.Bindings...)
		}
	}
	return bindings
}

func findHolder(s *state.State, name string) (id entry.HolderID, holder rules.Holder, err error) {
	named, err := names.In(s, nil).One(name, names.Holder)
	if err != nil && !errors.Is(err, names.ErrNone) {
		return id, holder, err
	}
	exists := false
	if id = named.Holder; err == nil && id != entry.Pool {
		holder, exists = s.Holder(id)
	}
	switch {
	case !exists:
		err = fmt.Errorf("the recovered registry has no member %.80q: check the handle against the report", name)
	case !holder.LastResort:
		err = fmt.Errorf("%q has not let the trustees act for it, so no order can give it a key", name)
	}
	return id, holder, err
}

// Enclose puts an order in a record's briefing, or takes it out if that is nil. If recovered is not nil, it adds
// the proofs of the holders' handles.
func Enclose(record *trust.Record, order client.Bundle, recovered *state.State) (err error) {
	var b briefing
	if record.Briefing != nil {
		if err := json.Unmarshal(record.Briefing, &b); err != nil {
			return err
		}
	}
	b.Order, b.MoreOrders = nil, nil
	for _, change := range order {
		b.MoreOrders = append(b.MoreOrders, change.Bytes())
	}
	if len(order) > 0 {
		b.Order, b.MoreOrders = b.MoreOrders[0], b.MoreOrders[1:]
	}
	if recovered != nil {
		b.Members = map[entry.HolderID][]byte{}
		for _, binding := range Bindings(order...) {
			b.Members[binding.Holder] = recovered.AppendProof(nil, holderQuery(binding.Holder))
		}
	}
	record.Briefing, err = json.Marshal(b)
	return err
}

// Enclosed returns the order that travels with a statement, or nil.
func Enclosed(s trust.Statement) client.Bundle {
	order, _ := enclosed(s)
	return order
}

func enclosed(s trust.Statement) (order client.Bundle, _ *briefing) {
	record, ok := s.(*trust.Record)
	var b briefing
	// This is asked dozens of times while writes are stopped, and a briefing of half a megabyte seldom has an order.
	if !ok || record.Kind != trust.Recovery || !bytes.Contains(record.Briefing, []byte(`"order"`)) || json.Unmarshal(record.Briefing, &b) != nil {
		return nil, nil
	}
	for _, encoded := range slices.Concat([][]byte{b.Order}, b.MoreOrders) {
		change, err := entry.ParseChange(encoded)
		if err != nil || change.Op.Code() != entry.CodeBindKeys || change.Context != record.Context() {
			return nil, nil
		}
		order = append(order, &client.Change{Change: change})
	}
	return order, &b
}

// OrderSigners counts the trustees of the record's epoch who have signed an order, by its change that has the fewest.
func OrderSigners(record *trust.Record, order ...*client.Change) int {
	fewest := len(record.Config.Trustees)
	for _, change := range order {
		fewest = min(fewest, len(trusteesSignatures(record, change)))
	}
	return fewest
}

// KeepTrustees leaves on an order only the valid signatures of the record's trustees. Those who
// sign the record are of the epoch before, and the key of one who is ruled stolen gets it refused.
func KeepTrustees(record *trust.Record, order client.Bundle) {
	for _, change := range order {
		change.Signatures = trusteesSignatures(record, change)
	}
}

func trusteesSignatures(record *trust.Record, change *client.Change) []entry.Signature {
	return slices.DeleteFunc(slices.Clone(change.Signatures), func(s entry.Signature) bool {
		return signers.Trustees(&record.Config, s.Key) == 0 || !sig.Verify(s.Key, change.ID(), s.Value)
	})
}

// describeOrder puts the enclosed order in plain words, with each holder as the
// record's state root proves it. It is "" if there is none.
func describeOrder(s trust.Statement) (string, error) {
	order, b := enclosed(s)
	if order == nil {
		return "", nil
	}
	if slices.ContainsFunc(order, func(change *client.Change) bool { return change.Stamp != orderStamp(s.(*trust.Record)) }) {
		return "", errors.New("its stamp is not that of the epoch's start, so it could outrank later orders")
	}
	var text strings.Builder
	fmt.Fprintf(&text, "An ORDER travels with it, to give members new keys once the epoch is open. Only --member-keys signs that too.\n")
	for _, binding := range Bindings(order...) {
		answer, err := state.Verify(s.(*trust.Record).StateRoot, holderQuery(binding.Holder), b.Members[binding.Holder])
		if err != nil || answer.Holder == nil {
			return "", fmt.Errorf("it does not prove who holder %s is", binding.Holder.Short())
		}
		if !binding.Replaces() {
			fmt.Fprintf(&text, "  %q gets the key %s, with every role (holder %s)\n", answer.Holder.Handle, binding.Key, binding.Holder.Short())
		} else if len(answer.Holder.Contacts) > 0 { // the proof is of the first alone
			fmt.Fprintf(&text, "  %q LOSES ALL the keys that it still has (holder %s)\n", answer.Holder.Handle, binding.Holder.Short())
		}
	}
	fmt.Fprintf(&text, "The digest below covers the order too, and must be the one that the drafter's `cadastre recover` printed.\n")
	return text.String(), nil
}

// CheckOrder says why the statement has no order that a trustee could sign, if it has none.
func (r *Review) CheckOrder() error {
	text, err := describeOrder(r.Statement)
	if err != nil {
		return fmt.Errorf("the order on members' keys is false or damaged, so ask for another copy: %w", err)
	}
	if text == "" {
		return errors.New("this file has no order on members' keys: ask for the copy that has it, or leave out --member-keys")
	}
	return nil
}

// ErrNotNextTrustee is why SignOrder leaves an order unsigned.
var ErrNotNextTrustee = errors.New("this key is not a trustee's in the new epoch, so it does not sign the order on members' keys")

// SignOrder signs the enclosed order.
func (r *Review) SignOrder(key *sig.PrivateKey) error {
	if err := r.CheckOrder(); err != nil {
		return err
	}
	if signers.Trustees(&r.Statement.(*trust.Record).Config, key.Public()) == 0 {
		return ErrNotNextTrustee
	}
	order := Enclosed(r.Statement)
	if err := key.Use(order.Sign); err != nil {
		return err
	}
	return Enclose(r.Statement.(*trust.Record), order, nil)
}

// ErrOtherOrder means that a trustee has signed an order on members' keys which is not the one that was drafted.
var ErrOtherOrder = errors.New("a copy of the record has ANOTHER ORDER on members' keys")

// CheckCopy fails if a trustee has signed, on a copy of the record, an order that does more than ours, which may be nil.
// Whoever has that copy may get the rest of a quorum, and submit it. One that no trustee has signed is only noise.
func CheckCopy(record *trust.Record, ours client.Bundle, other trust.Statement) error {
	var beyond []entry.Binding
	drafted, mostSigners := Bindings(ours...), 0
	for _, theirs := range Enclosed(other) {
		count := OrderSigners(record, theirs)
		for _, b := range Bindings(theirs) {
			if count > 0 && theirs.Context == record.Context() && (!slices.Contains(drafted, b) || theirs.Stamp != ours[0].Stamp) {
				beyond, mostSigners = append(beyond, b), max(mostSigners, count)
			}
		}
	}
	if len(beyond) == 0 {
		return nil
	}
	return fmt.Errorf("%w, which %d trustee(s) have signed: %s. Unless you drafted that one too, the copy was altered on its way. "+
		"To void it, have the trustees order `cadastre contact replace` for each of those holders as soon as the new epoch serves",
		ErrOtherOrder, mostSigners, &entry.BindKeys{Bindings: beyond})
}

// MergeOrder adds to the order in s the signatures on the same order in a copy.
func MergeOrder(s, other trust.Statement) error {
	order, signed := Enclosed(s), Enclosed(other)
	if order != nil {
		if err := CheckCopy(s.(*trust.Record), order, other); err != nil {
			return err
		}
	}
	if order == nil || !SameOrder(order, signed) {
		return nil
	}
	if err := order.Merge(signed); err != nil {
		return err
	}
	return Enclose(s.(*trust.Record), order, nil)
}
