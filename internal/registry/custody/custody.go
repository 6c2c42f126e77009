package custody

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// bindingsPerOrder leaves room in an entry for the most signatures that a change can have.
// It is even, since a holder may take two bindings, which belong in one order.
const bindingsPerOrder = 900

// unmarked is what the last change of a claim writes.
var unmarked = entry.Fields{}.With(fields.Custody, "")

// Named returns the present custodian, or before the first appointment the one that the import named.
func Named(s rules.Reader) (sig.PublicKey, error) {
	if custodians := rules.Custodians(s); len(custodians) > 0 {
		return custodians[0], nil
	}
	for _, h := range s.Holders() {
		if h.FoundedInCustody() {
			key, _ := fields.FirstCustodian(h.Fields.Get(fields.Custody))
			return key, nil
		}
	}
	return sig.PublicKey{}, errors.New("this registry has no custodian, since it was founded without `cadastre import --custodian`")
}

// Appoint returns the orders that are still needed to make key the custodian of every holder that has no key of its own.
func Appoint(s rules.Reader, key sig.PublicKey) (orders []entry.Op, err error) {
	if _, err := Named(s); err != nil {
		return nil, err
	}
	if s.Contact(entry.Pool, key).Live || slices.Contains(s.Meta().Trustees.Keys, key) {
		return nil, fmt.Errorf("%s is a registrar's or a trustee's key: give the custodian one of its own", key)
	}
	if s.Marked(rules.Mark{Kind: rules.MarkStolen, Hash: entry.Hash(key)}) {
		return nil, fmt.Errorf("the trustees ruled that %s was stolen: name a new key", key)
	}
	custodians := rules.Custodians(s)
	var alone []entry.Op
	var replacing, adding []entry.Binding
	for id, h := range s.Holders() {
		isContact := func(key sig.PublicKey) bool { return s.Contact(id, key).Live }
		// Two appointments that overlap can leave a former key beside the present one.
		isFormer := func(other sig.PublicKey) bool { return other != key && isContact(other) }
		bindings := []entry.Binding{{Holder: id}, {Holder: id, Key: key}}
		if !slices.ContainsFunc(custodians, isContact) {
			bindings = bindings[1:]
		}
		switch {
		case !h.Custodial() && isContact(key):
			return nil, fmt.Errorf("%s is a key of %q, which signs for itself: give the custodian one of its own", key, h.Handle())
		case !rules.InCustody(s, id, h, custodians):
		case s.Contact(id, key).Roles == entry.AllRoles && !slices.ContainsFunc(custodians, isFormer):
		case !h.Imported: // an order falls whole if a recovery voids the enrolment of one of its holders
			alone = append(alone, entry.Appointing(bindings))
		case bindings[0].Replaces():
			replacing = append(replacing, bindings...)
		default:
			adding = append(adding, bindings...)
		}
	}
	if len(alone)+len(replacing)+len(adding) == 0 && slices.Index(custodians, key) == 0 {
		return nil, nil
	}
	orders = append(orders, &entry.SetFields{Holder: entry.Pool, Fields: naming(key, custodians)})
	for bindings := range slices.Chunk(append(replacing, adding...), bindingsPerOrder) {
		orders = append(orders, entry.Appointing(bindings))
	}
	return append(orders, alone...), key.CheckUsable()
}

// naming returns the pool's field that makes key the custodian, and the others former ones.
func naming(key sig.PublicKey, custodians []sig.PublicKey) entry.Fields {
	lines := []string{key.String()}
	for _, former := range custodians {
		if former != key {
			lines = append(lines, former.String())
		}
	}
	return entry.Fields{}.With(fields.CustodianKeys, strings.Join(lines, "\n"))
}

// Claim returns the operations that are still needed to give a custodial holder to key. Only an AddContact,
// which comes first, takes other signatures than key's. So once that is saved, nobody can keep the member from finishing.
func Claim(holder, pool *state.Holder, key sig.PublicKey) (ops []entry.Op, err error) {
	if !holder.Custodial {
		return nil, fmt.Errorf("%q is not custodial, so only its own keys or the trustees can give it another", holder.Handle)
	}
	custodians := fields.Custodians(pool.Fields[fields.CustodianKeys])
	hasKey := func(c state.Contact) bool { return c.Key == key }
	if slices.Contains(custodians, key) || slices.ContainsFunc(pool.Contacts, hasKey) {
		return nil, fmt.Errorf("%s is one of the registry's keys: give the member's own key first", key)
	}
	if !slices.ContainsFunc(holder.Contacts, hasKey) {
		if err := checkClaimable(holder, pool); err != nil {
			return nil, err
		}
		ops = append(ops, &entry.AddContact{Holder: holder.ID, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}})
	}
	for _, contact := range holder.Contacts {
		if slices.Contains(custodians, contact.Key) {
			ops = append(ops, &entry.RemoveContact{Holder: holder.ID, Key: contact.Key})
		}
	}
	return append(ops, &entry.SetFields{Holder: holder.ID, Fields: unmarked}), nil
}

func checkClaimable(holder, pool *state.Holder) error {
	if holder.Handle == fields.OldDatabaseHandle {
		return fmt.Errorf("%q is no member: `cadastre reconcile` keeps the dates of dumps there, and could not run after a claim", holder.Handle)
	}
	return checkKeyOutlastsClaim(holder, pool)
}

// checkKeyOutlastsClaim refuses a claim after which no lookup could find the holder by its organisation's key.
// A member may write any key there, so one that came after the import then counts only if it is the handle.
func checkKeyOutlastsClaim(holder, pool *state.Holder) error {
	key, claimed := holder.Fields[rpsl.FieldOrganisation], *holder
	claimed.Custodial = false
	if key == "" || strings.EqualFold(holder.Handle, key) || holder.ID == entry.ImportedOrganisation(key) || slices.Contains(claimed.OtherNames(pool), rules.FoldHandle(key)) {
		return nil
	}
	return fmt.Errorf("after a claim, lookups would not find %q by its organisation's key, %.80q. First have the registry make that key the handle, with "+
		"`cadastre holder set %s handle=KEY` and then `cadastre reconcile`; or if it cannot be a handle, give it up with `cadastre holder set %[3]s %s=`",
		holder.Handle, key, holder.ID, rpsl.FieldOrganisation)
}

// A Drafter stamps operations that were decided on one state, so that they take effect in the order of drafting.
type Drafter struct {
	context entry.Hash
	last    entry.Stamp
}

// NewDrafter drafts on the state of a log of this size.
func NewDrafter(s rules.Reader, size uint64, now time.Time) *Drafter {
	return &Drafter{s.Meta().Context, entry.Stamp{Seen: size, Seq: uint64(now.UnixMicro())}}
}

// Draft returns the operations as changes that nobody has signed yet.
func (d *Drafter) Draft(ops ...entry.Op) (changes client.Bundle) {
	for _, op := range ops {
		d.last.Seq++
		changes = append(changes, &client.Change{Change: &entry.Change{Context: d.context, Stamp: d.last, Op: op}})
	}
	return changes
}
