package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// holder returns a holder as it is or will be enrolled, and a trial with its keys as change i would find them.
func (o *outlook) holder(ctx context.Context, i int, id entry.HolderID) (*state.Holder, *trial, error) {
	holder, err := o.client.Holder(ctx, id.String())
	if op, enrols := o.bundle[o.byHolder[id][0]].Op.(*entry.Enrol); enrols && errors.Is(err, errNoHolder) {
		holder = enrolled(id, op)
	} else if errors.Is(err, errNoHolder) { // it has nothing to lose, and the leader refuses this one change
		holder = &state.Holder{ID: id}
	} else if err != nil {
		return nil, nil, err
	}
	t := newTrial()
	t.putHolder(holder)
	for _, earlier := range o.byHolder[id] {
		if earlier >= i {
			break
		}
		op := o.bundle[earlier].Op
		if bind, ok := op.(*entry.BindKeys); ok { // the trial has no other holder
			op = &entry.BindKeys{Bindings: slices.DeleteFunc(slices.Clone(bind.Bindings), func(b entry.Binding) bool { return b.Holder != id })}
		}
		t.apply(earlier, op)
	}
	return holder, t, nil
}

// enrolled returns the holder that op would make, as far as its keys go.
func enrolled(id entry.HolderID, op *entry.Enrol) *state.Holder {
	holder := &state.Holder{ID: id, Handle: op.Fields.Map()[entry.FieldHandle], ManageThreshold: int(op.Setup.ManageThreshold), LastResort: op.LastResort}
	for _, c := range op.Setup.Contacts {
		holder.Contacts = append(holder.Contacts, state.Contact{Key: c.Key, Roles: c.Roles, Details: rules.DocumentRef{Hash: c.Details}})
	}
	return holder
}

// managers returns the keys with the manage role, and how many of them must sign.
func (t *trial) managers(id entry.HolderID) (keys []sig.PublicKey, need int) {
	for key, c := range t.Contacts(id) {
		if c.Roles&entry.RoleManage != 0 {
			keys = append(keys, key)
		}
	}
	holder, _ := t.Holder(id)
	return keys, holder.Need(entry.RoleManage)
}

func (o *outlook) ofContactOp(ctx context.Context, i int) (loss Loss, _ error) {
	change := o.bundle[i]
	holder, t, err := o.holder(ctx, i, change.Parties()[0])
	if err != nil {
		return loss, err
	}
	if op, ok := change.Op.(*entry.AddContact); ok {
		loss.Overwrite = overwriteOf(t.Contact(holder.ID, op.Contact.Key), op)
	}
	routers := t.routers(holder.ID)
	if loss.Lockout = o.lockout(ctx, i, holder, t); loss.Lockout == "" && o.byHolder[holder.ID][0] < i {
		// The leader may refuse the earlier changes, and save this one.
		alone := newTrial()
		alone.putHolder(holder)
		if loss.Lockout = o.lockout(ctx, i, holder, alone); loss.Lockout != "" {
			loss.Lockout = "unless the bundle's earlier changes are submitted and saved first, " + loss.Lockout
		}
	}
	need, _ := routes.ParseThreshold(holder.Fields[routes.FieldThreshold]) // the leader admits no other
	// The trial has only the fields that the bundle's earlier changes set, and the leader may refuse those.
	edited, _ := t.Holder(holder.ID)
	need = max(need, edited.Demand())
	if left := len(t.routers(holder.ID)); need > 1 && left < need && left < len(routers) {
		harm := fmt.Sprintf("%q would have %d key(s) for all its numbers, and a %s of %d, so only an order could change its routes or add a key",
			holder.Handle, left, routes.FieldThreshold, need)
		if unsigned := without(routers, signers.Of(change.Change)); len(routers)-len(unsigned) >= need {
			loss.Unroutable = harm
		} else {
			loss.Routing = append(loss.Routing, harm)
		}
	}
	return loss, nil
}

// routers returns the keys that count towards a holder's demand at all of its numbers.
func (t *trial) routers(id entry.HolderID) (keys []sig.PublicKey) {
	for key, c := range t.Contacts(id) {
		if c.Roles != 0 && c.Range.IsZero() {
			keys = append(keys, key)
		}
	}
	return keys
}

// overwriteOf says how adding a key that is a contact already would leave it otherwise than its signers may think, or returns "".
func overwriteOf(was rules.Contact, op *entry.AddContact) string {
	var harm string
	switch unnamed := was.Roles &^ op.Contact.Roles; {
	case !was.Live:
		return ""
	case was.Range != op.Range:
		harm = "would become one with " + op.Contact.Roles.Within(op.Range)
	case unnamed != 0 && op.IsPut():
		harm = "has roles that are not given here"
	case unnamed != 0, !op.IsPut() && !was.Details.Hash.IsZero() && op.Contact.Details.IsZero():
		harm = "would lose roles or details"
	default:
		return ""
	}
	return fmt.Sprintf("%s is a contact already (%s), and %s", op.Contact.Key, was.Roles.Within(was.Range), harm)
}

// lockout applies change i to t, and returns its Loss.Lockout.
func (o *outlook) lockout(ctx context.Context, i int, holder *state.Holder, t *trial) string {
	change := o.bundle[i]
	before, needed := t.managers(holder.ID)
	t.apply(i, change.Op)
	after, need := t.managers(holder.ID)
	signed := signers.Of(change.Change)
	// The trustees can correct their own order, and too few managers are for the leader to refuse.
	if len(after) >= len(before) && need <= needed || len(after) < need || holder.LastResort && signers.Quorum(o.client.Chain().Current(), signed) {
		return ""
	}
	if !slices.ContainsFunc(signed, func(key sig.PublicKey) bool { return slices.Contains(before, key) }) {
		return "" // it is not the holder's own change yet
	}
	spare := len(after) - need
	if unheard := o.unheard(ctx, i, holder.ID, without(after, signed), spare); len(unheard) > spare {
		return fmt.Sprintf("managing %q would then depend on %v, not known to have signed for it, and a mistyped or lost key would lock it out", holder.Handle, unheard)
	}
	return ""
}

func without(keys, others []sig.PublicKey) []sig.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key sig.PublicKey) bool { return slices.Contains(others, key) })
}

// unheard returns those of the keys that signed none of a holder's latest changes, nor one before change i. It stops looking once no more than spare
// are left. A history that fails or leaves entries out only keeps a key on the list, and signing the change takes it off.
func (o *outlook) unheard(ctx context.Context, i int, id entry.HolderID, keys []sig.PublicKey, spare int) []sig.PublicKey {
	for j := 0; j < i && len(keys) > spare; j++ {
		keys = without(keys, signers.Of(o.bundle[j].Change))
	}
	for before, limit := uint64(history.Newest), 10; before > 0 && limit <= history.MaxLimit && len(keys) > spare; limit *= 10 {
		h, err := o.client.History(ctx, history.Subject{Holder: id}, before, limit)
		if err != nil {
			break
		}
		for _, item := range h.Items {
			keys = without(keys, item.Signers)
		}
		before = h.Next
	}
	return keys
}

// rebinding finds a binding to a holder that has other keys, or has lost this one. A holder
// that is still as that binding left it passes, since binding it again undoes nothing.
func (o *outlook) rebinding(ctx context.Context, i int, op *entry.BindKeys) (string, error) {
	replaced := map[entry.HolderID]bool{}
	for _, b := range op.Bindings {
		if replaced[b.Holder] = replaced[b.Holder] || b.Replaces(); replaced[b.Holder] {
			continue
		}
		holder, t, err := o.holder(ctx, i, b.Holder)
		if err != nil {
			return "", err
		}
		name := strings.Trim(strconv.Quote(holder.Handle), `"`) // an intruder can log any text
		contacts, own := maps.Collect(t.Contacts(b.Holder)), t.Contact(b.Holder, b.Key)
		if len(contacts) == 1 && own.Roles == entry.AllRoles && own.Details.Hash.IsZero() {
			continue
		}
		if len(contacts) > 0 {
			return fmt.Sprintf("%s already has %d key(s), so this would not be its first", name, len(contacts)), nil
		}
		past, err := o.client.LookupAll(ctx, state.Query{Kind: state.QueryRemoved, Holder: b.Holder})
		if err != nil {
			// It is not wrapped, since other lookups work, and the caller must not take the registry for unreachable.
			return "", fmt.Errorf("learning whether %s has had this key before, which no replica of release 0.11.0 can prove: %s", name, err.Error())
		}
		if own != (rules.Contact{}) || slices.Contains(past.Removed, b.Key) {
			return fmt.Sprintf("%s has had this key, and it was removed", name), nil
		}
	}
	return "", nil
}
