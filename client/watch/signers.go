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
	// start is the watch's first entry. listed has keys that are known to be contacts there, and
	// is nil once steps has every step before it. believed says that listed lacks nothing.
	start    uint64
	listed   *state.Holder
	believed bool
	// recovered is an entry from which on a recovery may have undone changes to contacts, until those have been looked at.
	recovered *uint64
	// wanted says that a transfer, a key in the registry's list or a change to contacts has been judged without the holder's past.
	wanted bool
	// present is that list, as of entry presentAt. renewed is what later steps have made of the contacts.
	present   *state.Holder
	presentAt uint64
	renewed   []state.Contact
	// ruledOn says that a ruling, whose verdicts have yet to be looked at, names a step or one of its signers.
	ruledOn bool
	// steps are the changes that bear on contacts, and now is what they lead to.
	steps []Event
	now   *keyring.Ring
}

// newContacts takes the registry's word for a watch that starts now, and otherwise the list in carried, which is the
// position's Keys. If that has none, it takes only the keys that carried names. They have the transfer role only if
// carried bears out that role and its threshold.
func newContacts(c *client.Client, holder *state.Holder, start uint64, catchingUp bool, carried string) *contacts {
	k := &contacts{holder: holder.ID, epochs: c.Chain().Effects(), start: start, present: holder, presentAt: start}
	if catchingUp {
		k.presentAt = c.Head().Tree.Size
	}
	if catchingUp && start <= 1 { // only the founding record is earlier
		return k
	}
	k.listed = holder
	if catchingUp {
		k.listed = parseRoster(overflowOf(c), holder.ID, carried)
	}
	if k.listed != nil {
		k.believed = true
		return k
	}
	listed := *holder
	k.listed = &listed
	listed.Contacts = nil
	known := strings.Split(carried, ",")
	for _, contact := range holder.Contacts {
		if !slices.Contains(known, fingerprint(contact, holder)) {
			contact.Roles &^= entry.RoleTransfer
		}
		if contact.Index < start && slices.Contains(known, fingerprint(contact, holder)) {
			listed.Contacts = append(listed.Contacts, contact)
		}
	}
	return k
}

// keys returns a position's Keys: what is known of the contacts just before an entry. It is of use even with an error.
func (k *contacts) keys(o overflow, index uint64) (_ string, err error) {
	if index < k.start {
		return "", nil
	}
	var texts []string
	holder := k.keyringAt(index).Holder()
	for _, contact := range holder.Contacts {
		texts = append(texts, fingerprint(contact, holder))
	}
	slices.Sort(texts)
	if k.listed == nil || k.believed {
		var roster string
		roster, err = formatRoster(o, holder)
		texts = append(texts, roster)
	}
	return strings.Join(texts, ","), err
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
	own = follow(&keyring.Step{Index: e.Index, ID: e.ID, Change: e.change, Signers: e.Signers, SetAside: e.Verdict != nil, Unrivalled: e.unrivalled})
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
	for i := 0; i < len(k.steps) && k.steps[i].Index < index; i++ {
		ring.Open(k.epochs, k.steps[i].Index)
		k.take(ring, &k.steps[i])
	}
	ring.Open(k.epochs, index)
	return ring
}

// lastResort reports whether the trustees may act for the holder, which never changes.
func (k *contacts) lastResort() bool {
	if k.now == nil {
		return k.keyringAt(math.MaxUint64).LastResort()
	}
	return k.now.LastResort()
}

// markSigners sets Foreign and LostKeys on events, which are the next in order.
func (w *watcher) markSigners(ctx context.Context, events []Event) (failure error) {
	k := w.contacts
	k.epochs = w.chain.Effects()
	briefly, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	keysChange := slices.ContainsFunc(events, func(e Event) bool { return e.change != nil && bearsOnContacts(&e) })
	var err error
	waited := false
	for i := range events {
		e := &events[i]
		if e.record != nil {
			w.passBranch(e.record)
		}
		// A stranger's change is flagged soon. One that may be the holder's own waits for the log, however long that is.
		switch {
		case err != nil && waited || k.knows(e):
		case keysChange || k.isPresent(e.Signers) || hasKey(k.renewed, e.Signers):
			err, waited = w.learnContacts(ctx, e), true
		case err == nil:
			err, waited = w.learnContacts(briefly, e), false
		}
		failure = cmp.Or(failure, err)
		if e.record != nil {
			e.LostKeys = k.lostTo(e.record)
			w.passRecovery(e.record)
			continue
		}
		ring := k.before(e)
		if bearsOnContacts(e) && !k.knows(e) {
			e.doubted, k.believed = true, false
		}
		signed := k.take(ring, e)
		e.tooFew = signed && k.tooFewSigned(ring, e)
		// Until it is known whether a recovery undid a key's addition, the key must be listed, and moves nothing.
		listed := k.isPresent(e.Signers) || !k.ruledOn && hasKey(k.renewed, e.Signers)
		suspect := k.recovered != nil && (w.holdings.transferIn(e) != nil || !listed)
		e.Foreign = !signed || e.tooFew || suspect
		e.unsure = e.Foreign && err != nil
		k.wanted = k.wanted || e.doubted || e.unsure && (signed || k.isPresent(e.Signers) || w.holdings.transferIn(e) != nil)
		if bearsOnContacts(e) {
			k.steps = append(k.steps, *e)
			if k.recovered == nil && e.Index >= k.presentAt {
				k.renewed = ring.Holder().Contacts
			}
		}
	}
	return failure
}

func (k *contacts) isPresent(keys []sig.PublicKey) bool { return hasKey(k.present.Contacts, keys) }

func hasKey(contacts []state.Contact, keys []sig.PublicKey) bool {
	return slices.ContainsFunc(contacts, func(c state.Contact) bool { return slices.Contains(keys, c.Key) })
}

// before returns the keyring just before the next event.
func (k *contacts) before(e *Event) *keyring.Ring {
	if k.now == nil {
		k.now = k.keyringAt(e.Index)
	}
	k.now.Open(k.epochs, e.Index)
	return k.now
}

// knows reports whether the holder's past could not change what is said of e.
func (k *contacts) knows(e *Event) bool {
	switch {
	case e.record != nil:
		return k.listed == nil || k.believed || len(e.record.Ruling.Stolen) == 0
	case k.recovered != nil:
		return false
	case k.listed == nil:
		return true
	case !bearsOnContacts(e):
		return k.believed || k.owns(k.before(e), e)
	case !k.believed: // only the past shows the managers of that day
		return false
	case e.unrivalled || e.change.Stamp.Seen >= k.start:
		return true
	case e.change.Op.Code() == entry.CodeEnrol: // it is a copy, if there are contacts
		return len(k.listed.Contacts) > 0
	}
	// A list has no stamps, but a stranger's change does nothing whatever they are.
	return !e.order && !k.before(e).Has(e.Signers)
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
	if i, found := slices.BinarySearchFunc(k.steps, *e, byIndex); found && k.steps[i].ID == e.ID {
		k.steps[i].Verdict, k.now = e.Verdict, nil
	}
}
