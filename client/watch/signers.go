package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// askFor bounds each question to the replicas, which may be down just when a watch matters.
const askFor = 5 * time.Second

// contacts says whose signatures are the holder's own, at each point of a watch.
type contacts struct {
	// start is the watch's first entry, and atStart the keys known to be contacts there.
	start   uint64
	atStart *keyring
	// whole says that atStart lacks no key.
	whole bool
	// steps are the events since that bear on contacts, and now is what they lead to.
	steps []Event
	now   *keyring
}

// newContacts takes the registry's word for a watch that starts now. For one that
// catches up, it takes only the keys whose last write shows that no intruder added them.
func newContacts(ctx context.Context, c *client.Client, holder *state.Holder, start uint64, catchingUp bool) *contacts {
	k := &contacts{start: start, atStart: newKeyring(holder.ID), whole: !catchingUp}
	if catchingUp {
		for _, step := range recordsBefore(c.Chain(), start) {
			k.atStart.open(step.record)
		}
	}
	k.atStart.need = holder.ManageThreshold
	k.atStart.refused = !holder.LastResort
	// The oldest come first, since they may have added the others.
	byIndex := func(a, b state.Contact) int { return cmp.Compare(a.Index, b.Index) }
	for _, contact := range slices.SortedFunc(slices.Values(holder.Contacts), byIndex) {
		if !catchingUp || contact.Index < start && k.vouchedFor(ctx, c, contact) {
			k.atStart.members[contact.Key] = membership{live: true, roles: contact.Roles}
		}
	}
	k.replay()
	return k
}

// vouchedFor reports whether a contact came with the enrolment, or from an order or enough known managers.
func (k *contacts) vouchedFor(ctx context.Context, c *client.Client, contact state.Contact) bool {
	holder := k.atStart.holder
	h, err := page(ctx, c, history.Subject{Holder: holder}, contact.Index+1, 1)
	if err != nil || len(h.Items) == 0 || h.Items[0].Change == nil {
		return false
	}
	item := h.Items[0]
	rightful := item.ID == holder || item.Trustees && !k.atStart.refused || k.atStart.managedBy(item.Signers)
	return rightful && item.Verdict == nil && slices.Contains(history.KeysGiven(item.Change, holder), contact.Key)
}

func page(ctx context.Context, c *client.Client, s history.Subject, before uint64, limit int) (*history.History, error) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	return c.History(ctx, s, before, limit)
}

// recordsBefore returns the founding, and the recoveries before an entry, as steps.
func recordsBefore(chain *trust.Chain, index uint64) (steps []Event) {
	for _, record := range chain.Records(0) {
		if record.Kind != trust.Upkeep && record.Head.Size < index {
			steps = append(steps, Event{Index: record.Head.Size, record: record})
		}
	}
	return steps
}

// past returns the holder's changes below an entry that keep picks, oldest first.
func past(ctx context.Context, c *client.Client, holder entry.HolderID, before uint64, keep func(*Event) bool) (events []Event, err error) {
	about := history.Subject{Holder: holder}
	for before > 0 {
		h, err := page(ctx, c, about, before, history.MaxLimit)
		if err != nil {
			return nil, err
		}
		for _, item := range h.Items {
			e := Event{
				Index: item.Index, ID: item.ID, Says: item.Says, Signers: item.Signers, Standing: item.Standing, Verdict: item.Verdict,
				about: about, change: item.Change, order: item.Trustees,
			}
			if item.Change != nil && keep(&e) {
				events = append(events, e)
			}
		}
		before = h.Next
	}
	slices.Reverse(events)
	return events, nil
}

func bearsOnContacts(e *Event) bool {
	if e.record != nil {
		return true
	}
	switch e.change.Op.(type) {
	case *entry.Enrol, *entry.AddContact, *entry.RemoveContact, *entry.SetRole, *entry.SetThreshold, *entry.BindKeys:
		return true
	}
	return false
}

func byIndex(a, b Event) int { return cmp.Compare(a.Index, b.Index) }

func (k *contacts) replay() {
	now := *k.atStart
	now.members = maps.Clone(now.members)
	k.now = &now
	for i := range k.steps {
		k.now.take(&k.steps[i])
	}
}

// complete works out the contacts at the start from the holder's history. That can
// be long, so it waits until a signer is not known. A failure only marks more as foreign.
func (k *contacts) complete(ctx context.Context, c *client.Client) error {
	steps, err := past(ctx, c, k.atStart.holder, k.start, bearsOnContacts)
	if err != nil {
		return err
	}
	steps = append(steps, recordsBefore(c.Chain(), k.start)...)
	slices.SortStableFunc(steps, byIndex)
	k.atStart = newKeyring(k.atStart.holder)
	k.whole = true
	for i := range steps {
		k.atStart.take(&steps[i])
	}
	k.replay()
	return nil
}

// mark sets Foreign and LostKeys on events, which are the next in order.
func (k *contacts) mark(ctx context.Context, c *client.Client, events []Event) (err error) {
	for i := range events {
		e := &events[i]
		if !k.whole && err == nil && !k.knows(e) {
			err = k.complete(ctx, c)
		}
		if e.record != nil {
			e.LostKeys = k.lostTo(e.record)
			k.steps = slices.DeleteFunc(k.steps, func(step Event) bool { return step.Index >= e.Index }) // a branch that was given up
			k.replay()
		}
		e.Foreign = !k.now.take(e)
		if bearsOnContacts(e) {
			k.steps = append(k.steps, *e)
		}
	}
	return err
}

// knows reports whether no key that atStart may lack could change what is said of e.
func (k *contacts) knows(e *Event) bool {
	switch {
	case e.record != nil:
		return len(e.record.Ruling.Stolen) == 0
	case bearsOnContacts(e):
		return false // only the history shows the threshold of that day
	}
	return k.now.has(e.Signers)
}

func (k *contacts) lostTo(recovery *trust.Record) (lost []sig.PublicKey) {
	for _, theft := range recovery.Ruling.Stolen {
		if k.now.members[theft.Key].live {
			lost = append(lost, theft.Key)
		}
	}
	return lost
}

// undo takes back a step that a recovery has since set aside.
func (k *contacts) undo(e *Event) {
	if i := slices.IndexFunc(k.steps, func(step Event) bool { return step.Index == e.Index && step.ID == e.ID }); i >= 0 {
		k.steps[i].Verdict = e.Verdict
		k.replay()
	}
}
