package drafter

import (
	"fmt"
	"strconv"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// Roles reads a list with commas.
func (d *Drafter) Roles(text string) entry.Roles {
	roles, err := entry.ParseRoles(text)
	d.Fail(err)
	return roles
}

// Contact reads a holder and a key, which must be one of its contacts. The rules accept the
// removal of a stranger, so a mistyped key would look like success and leave the real one in place.
func (d *Drafter) Contact(name string, key sig.PublicKey) (id entry.HolderID, contact state.Contact) {
	if !d.Ready() {
		return id, contact
	}
	holder, err := d.Client.Holder(d.Ctx, name)
	if d.Fail(err); d.Err != nil {
		return id, contact
	}
	for _, contact := range holder.Contacts {
		if contact.Key == key {
			return holder.ID, contact
		}
	}
	d.Fail(precheck.Stopf("%s is not a contact of %s", key, name).Then("; to list them, run: cadastre lookup holder:" + name))
	return holder.ID, state.Contact{Key: key}
}

// CommandToErase erases the personal data of a contact that has been removed.
func CommandToErase(holder entry.HolderID, details rules.DocumentRef) string {
	return fmt.Sprintf("cadastre document erase %s %d %s", holder, details.Index, details.Hash.Short())
}

// AddContact gives a holder a key, which limit, unless it is nil, keeps to a range. Only with replace may it take anything from a present contact.
func (d *Drafter) AddContact(holder string, contact entry.Contact, limit *string, replace bool) entry.Op {
	d.Keeps, d.Replaces = !replace, replace
	op := &entry.AddContact{Holder: d.Holder(holder), Contact: contact}
	if limit != nil {
		op.Range = d.Numbers(*limit)
		if contact.Roles != entry.RoleEdit {
			d.Fail(precheck.Stopf("a key with a range has only the edit role").Then(", and --roles gives " + contact.Roles.String() + ": leave out --roles or --range"))
		}
	}
	if !d.Ready() {
		return nil
	}
	// The key may be a contact that a forgery has hidden, whose other roles a recovery should bring back.
	op.Put = !replace && contact.Roles != 0 && d.Head.Rules() >= rules.PutVersion
	d.Fail(rules.CheckKnown(d.Head.Rules(), op))
	return op
}

// SetRole gives a contact one role, or takes one.
func (d *Drafter) SetRole(holder string, key sig.PublicKey, role string, grant bool) entry.Op {
	id, contact := d.Contact(holder, key)
	if grant && !contact.Range.IsZero() {
		d.Fail(precheck.Stopf("contact %s is limited to %s, so it takes no grant", contact.Key, contact.Range).
			Then(`: say all that it may do with "contact add --replace", with or without --range`))
	}
	return &entry.SetRole{Holder: id, Key: contact.Key, Role: d.Roles(role), Grant: grant}
}

// SetThreshold sets how many of a holder's contacts must sign for a role.
func (d *Drafter) SetThreshold(holder, role, count string) entry.Op {
	need, err := strconv.ParseUint(count, 10, 8)
	if err != nil {
		d.failf("%q is not a count of signatures", count)
	}
	return &entry.SetThreshold{Role: d.Roles(role), Need: uint8(need), Holder: d.Holder(holder)}
}

// Claim returns what is left of the first signer's claim to a custodial holder.
func (d *Drafter) Claim(name string) (changes client.Bundle, err error) {
	if !d.Ready() {
		return nil, d.Err
	}
	holder, err := d.Client.Holder(d.Ctx, name)
	if err != nil {
		return nil, err
	}
	pool, err := d.Client.Holder(d.Ctx, entry.Pool.String())
	if err != nil {
		return nil, err
	}
	ops, err := custody.Claim(holder, pool, d.Signers[0])
	for _, op := range ops {
		changes = append(changes, d.Client.DraftAt(d.Head, op))
	}
	return changes, err
}
