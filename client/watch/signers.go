package watch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/keyring"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// contacts says whose signatures are the holder's own, at each point of a watch.
type contacts struct {
	holder entry.HolderID
	epochs []rules.Epoch
	// start is the watch's first entry. listed has keys that are known to be contacts there, until
	// earlier has found every step before it. believed says that listed lacks none.
	start    uint64
	listed   *state.Holder
	believed bool
	earlier  *search
	// first is the list that a watch which starts now begins with. A history can leave out a removal, so it adds nothing to that.
	first *state.Holder
	// wanted says that a key in the registry's list, or a change to contacts, has been judged without the history.
	wanted bool
	// present is that list.
	present *state.Holder
	// steps are the changes that bear on contacts, and now is what they lead to.
	steps []Event
	now   *keyring.Ring
}

// newContacts takes the registry's word for a watch that starts now. For one that catches up, it takes only the
// keys that carried, which is the position's Keys, names, and those that the enrolment or an order added and that
// were not removed since. They have the transfer role only if carried bears out that role and its threshold.
func newContacts(ctx context.Context, c *client.Client, holder *state.Holder, start uint64, catchingUp bool, carried string) *contacts {
	k := &contacts{holder: holder.ID, epochs: c.Chain().Effects(), start: start, believed: !catchingUp, present: holder}
	if catchingUp && start <= 1 { // only the founding record is earlier
		return k
	}
	listed := *holder
	k.listed, k.earlier = &listed, &search{about: history.Subject{Holder: holder.ID}, before: start, keep: bearsOnContacts}
	if !catchingUp {
		k.first = holder
		return k
	}
	ctx, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	listed.Contacts = nil
	known := strings.Split(carried, ",")
	for _, contact := range holder.Contacts {
		if !slices.Contains(known, fingerprint(contact, holder)) {
			contact.Roles &^= entry.RoleTransfer
		}
		if contact.Index < start && (slices.Contains(known, fingerprint(contact, holder)) || k.vouchedFor(ctx, c, contact) && k.neverRemoved(ctx, c, contact)) {
			listed.Contacts = append(listed.Contacts, contact)
		}
	}
	return k
}

// vouchedFor reports whether a contact came with the enrolment, or from an order, and that change was not in the
// log before. Managers vouch for nothing, since an intruder can lower their threshold in the registry's list.
func (k *contacts) vouchedFor(ctx context.Context, c *client.Client, contact state.Contact) bool {
	about := history.Subject{Holder: k.holder}
	h, err := page(ctx, c, about, contact.Index+1, 1)
	if err != nil || len(h.Items) == 0 || h.Items[0].Change == nil {
		return false
	}
	item := h.Items[0]
	rightful := item.ID == k.holder || item.Trustees && k.listed.LastResort
	if !rightful || item.Verdict != nil || !slices.Contains(history.KeysGiven(item.Change, k.holder), contact.Key) {
		return false
	}
	// A first copy, or a removal that outranks it, would lie between its stamp and its place.
	rivals := search{about: about, first: item.Change.Stamp.Seen, before: item.Index, keep: bearsOnContacts}
	return rivals.run(ctx, c, nil) == nil && len(rivals.found) == 0
}

// neverRemoved reports whether nothing between a contact's last write and the start can have removed it.
func (k *contacts) neverRemoved(ctx context.Context, c *client.Client, contact state.Contact) bool {
	for _, record := range c.Chain().Records(1) {
		for _, theft := range record.Ruling.Stolen {
			if theft.Key == contact.Key {
				return false
			}
		}
	}
	removes := func(e *Event) bool {
		switch op := e.change.Op.(type) {
		case *entry.RemoveContact:
			return op.Key == contact.Key
		case *entry.BindKeys:
			return slices.ContainsFunc(op.Bindings, func(b entry.Binding) bool { return b.Holder == k.holder && b.Replaces() })
		}
		return false
	}
	removals := search{about: history.Subject{Holder: k.holder}, first: contact.Index + 1, before: k.start, keep: removes}
	return removals.run(ctx, c, nil) == nil && len(removals.found) == 0
}

// fingerprints names the keys that are known to be contacts just before an entry.
func (k *contacts) fingerprints(index uint64) string {
	if index < k.start {
		return ""
	}
	var texts []string
	holder := k.keyringAt(index).Holder()
	for _, contact := range holder.Contacts {
		texts = append(texts, fingerprint(contact, holder))
	}
	slices.Sort(texts)
	return strings.Join(texts, ",")
}

// fingerprint stands for a contact's key and, if it has the transfer role, for the holder's threshold too.
func fingerprint(contact state.Contact, holder *state.Holder) string {
	text := contact.Key.String()
	if contact.Roles&entry.RoleTransfer != 0 {
		text += fmt.Sprintf(" transfer %d", holder.TransferThreshold)
	}
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:12])
}

func bearsOnContacts(e *Event) bool { return keyring.BearsOn(e.change.Op) }

// take has the ring follow an event, and reports whether a contact signed it.
func (k *contacts) take(ring *keyring.Ring, e *Event) (own bool) {
	follow := ring.Take
	if e.doubted && k.listed != nil {
		follow = ring.Doubt
	}
	own = follow(&keyring.Step{Index: e.Index, ID: e.ID, Change: e.change, Signers: e.Signers, SetAside: e.Verdict != nil})
	e.order = e.order && ring.LastResort()
	return own
}

// tooFewSigned reports whether e is a transfer to or from the holder that its signers had no authority to make.
func (k *contacts) tooFewSigned(ring *keyring.Ring, e *Event) bool {
	if e.change.Op.Code() != entry.CodeTransfer || !slices.Contains(e.change.Parties(), k.holder) {
		return false
	}
	return !ring.CanTransfer(e.Signers) && (!e.order || !ring.LastResort())
}

// owns reports whether the signers of e speak for the holder. e does not bear on contacts.
func (k *contacts) owns(ring *keyring.Ring, e *Event) bool {
	return ring.Has(e.Signers) && !k.tooFewSigned(ring, e)
}

func byIndex(a, b Event) int { return cmp.Compare(a.Index, b.Index) }

// keyringAt returns the keyring just before an entry, which is no earlier than the start.
func (k *contacts) keyringAt(index uint64) *keyring.Ring {
	ring := keyring.New(k.holder)
	if k.listed != nil {
		ring = keyring.Listed(k.listed, k.epochs, k.start)
	}
	rest := k.steps
	takeBefore := func(end uint64) {
		for ; len(rest) > 0 && rest[0].Index < end; rest = rest[1:] {
			ring.Open(k.epochs, rest[0].Index)
			k.take(ring, &rest[0])
		}
		ring.Open(k.epochs, end)
	}
	if k.first != nil && k.listed == nil && index >= k.start && !k.firstIsUndone() {
		takeBefore(k.start)
		ring.Limit(k.first)
	}
	takeBefore(index)
	return ring
}

// firstIsUndone reports whether a recovery since the start may have undone what led to the first list.
func (k *contacts) firstIsUndone() bool {
	return slices.ContainsFunc(k.epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index >= k.start }) &&
		slices.ContainsFunc(k.steps, func(step Event) bool { return step.Index < k.start && step.Verdict != nil })
}

// lastResort reports whether the trustees may act for the holder, which never changes.
func (k *contacts) lastResort() bool {
	if k.now == nil {
		return k.keyringAt(math.MaxUint64).LastResort()
	}
	return k.now.LastResort()
}

// complete puts the holder's history in place of the list. That can be long, so it waits until
// a signer is not known, and goes on where it last stopped.
func (k *contacts) complete(ctx context.Context, c *client.Client) error {
	if k.listed == nil {
		return nil
	}
	if err := k.earlier.run(ctx, c, nil); err != nil {
		return err
	}
	slices.SortFunc(k.earlier.found, byIndex)
	k.steps = append(k.earlier.found, k.steps...)
	k.listed, k.earlier, k.now = nil, nil, nil
	return nil
}

// mark sets Foreign and LostKeys on events, which are the next in order.
func (k *contacts) mark(ctx context.Context, c *client.Client, chain *trust.Chain, events []Event) (err error) {
	k.epochs = chain.Effects()
	for i := range events {
		e := &events[i]
		if e.record != nil { // later steps are of a branch that was given up
			k.steps, k.now = slices.DeleteFunc(k.steps, func(step Event) bool { return step.Index >= e.Index }), nil
			if e.Index < k.start {
				k.first = nil
			}
		}
		if err == nil && !k.knows(e) {
			err = k.complete(ctx, c)
		}
		if e.record != nil {
			e.LostKeys = k.lostTo(e.record)
			continue
		}
		ring := k.before(e)
		if bearsOnContacts(e) && !k.knows(e) {
			e.doubted, k.believed = true, false
		}
		signed := k.take(ring, e)
		e.tooFew = signed && k.tooFewSigned(ring, e)
		e.Foreign = !signed || e.tooFew
		e.unsure = e.Foreign && err != nil
		isSigner := func(c state.Contact) bool { return slices.Contains(e.Signers, c.Key) }
		k.wanted = k.wanted || e.doubted || e.unsure && (signed || slices.ContainsFunc(k.present.Contacts, isSigner))
		if bearsOnContacts(e) {
			k.steps = append(k.steps, *e)
		}
	}
	return err
}

// before returns the keyring just before the next event.
func (k *contacts) before(e *Event) *keyring.Ring {
	if k.now == nil {
		k.now = k.keyringAt(e.Index)
	}
	k.now.Open(k.epochs, e.Index)
	return k.now
}

// knows reports whether the holder's history could not change what is said of e.
func (k *contacts) knows(e *Event) bool {
	switch {
	case k.listed == nil:
		return true
	case e.record != nil:
		return k.believed || len(e.record.Ruling.Stolen) == 0
	case bearsOnContacts(e):
		// Only the history shows the threshold of that day, and whether an old change is a copy.
		return k.believed && e.change.Stamp.Seen >= k.start
	}
	return k.believed || k.owns(k.before(e), e)
}

func (k *contacts) lostTo(recovery *trust.Record) (lost []sig.PublicKey) {
	ring := k.keyringAt(recovery.Head.Size)
	for _, theft := range recovery.Ruling.Stolen {
		if ring.Has([]sig.PublicKey{theft.Key}) {
			lost = append(lost, theft.Key)
		}
	}
	return lost
}

// undo takes back a step that a recovery has since set aside.
func (k *contacts) undo(e *Event) {
	if i := slices.IndexFunc(k.steps, func(step Event) bool { return step.Index == e.Index && step.ID == e.ID }); i >= 0 {
		k.steps[i].Verdict, k.now = e.Verdict, nil
	}
}
