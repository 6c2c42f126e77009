package notice

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// An add-contact replaces a contact whole. So a holder that adds a key again, after a thief has
// removed it, takes away roles that it could not see, and no recovery can tell whether it meant to.
// From version 8 of the rules, commands draft a put-contact, which keeps them.

// A ContactPart is one role of a contact, or with none its details.
type ContactPart struct {
	Key  sig.PublicKey `json:"key"`
	Role entry.Roles   `json:"role,omitempty"`
}

// A Wipe is a part that the entry Given gave a contact, that the undone change Hidden took away, and that a later addition left out.
type Wipe struct {
	ContactPart
	Given  history.Logged `json:"given"`
	Hidden uint64         `json:"hidden"`
}

// Wiped is what a Wipe proves. Draft is the ID of the change that would grant the role again.
type Wiped struct {
	ContactPart
	Given  uint64   `json:"given"`
	Hidden uint64   `json:"hidden"`
	Draft  entry.ID `json:"draft,omitzero"`
}

// WrittenBy reports whether a change writes this part of a holder's contact, and whether the contact then has it.
func (p ContactPart) WrittenBy(c *entry.Change, holder entry.HolderID) (writes, gives bool) {
	has := func(contact entry.Contact) bool {
		return contact.Key == p.Key && (contact.Roles&p.Role != 0 || p.Role == 0 && !contact.Details.IsZero())
	}
	switch op := c.Op.(type) {
	case *entry.Enrol:
		writes, gives = c.ID() == holder, slices.ContainsFunc(op.Setup.Contacts, has)
	case *entry.AddContact:
		named := !op.IsPut() || op.NamedRoles()&p.Role != 0 || has(op.Contact)
		// An edit role in a range is not one that a notice may offer to grant.
		writes, gives = op.Holder == holder && op.Contact.Key == p.Key && named, has(op.Contact) && (op.Range.IsZero() || p.Role == 0)
	case *entry.RemoveContact:
		writes = op.Holder == holder && op.Key == p.Key
	case *entry.SetRole:
		writes, gives = op.Holder == holder && op.Key == p.Key && op.Role == p.Role, op.Grant
	case *entry.SetDetails:
		writes, gives = op.Holder == holder && op.Key == p.Key && p.Role == 0, !op.Details.IsZero()
	case *entry.BindKeys:
		binds := slices.Contains(op.Bindings, entry.Binding{Holder: holder, Key: p.Key})
		writes, gives = binds || slices.Contains(op.Bindings, entry.Binding{Holder: holder}), binds && p.Role != 0
	}
	return writes, writes && gives
}

// ContactParts returns all those of a key.
func ContactParts(key sig.PublicKey) []ContactPart {
	return []ContactPart{{key, entry.RoleEdit}, {key, entry.RoleTransfer}, {key, entry.RoleManage}, {key, 0}}
}

// addWiped offers only a role that the holder had given that very key, so no notice can ask for a new power.
func (n *Notice) addWiped(v *certificate.Verified, f *File, roster *state.Roster, undone map[uint64]*history.Item) error {
	if (f.Format == FormatWiped) != (len(f.Wipes) > 0) {
		return fmt.Errorf("%q has wipes, and no other format has", FormatWiped)
	}
	for _, w := range f.Wipes {
		given, err := w.Given.Check(v.Chain, v.Record.Epoch, v.Record.Head, history.Subject{Holder: f.Holder})
		if err != nil {
			return err
		}
		if !w.isBorneOut(f.Holder, &given, undone[w.Hidden], roster) {
			return fmt.Errorf("entries %d and %d are not proven to have given and hidden what contact %s now lacks", given.Index, w.Hidden, w.Key)
		}
		wiped := Wiped{ContactPart: w.ContactPart, Given: given.Index, Hidden: w.Hidden}
		if w.Role != 0 {
			grant := &entry.Change{
				Context: v.Record.Context(), Stamp: entry.Stamp{Seen: v.Opening.Tree.Size, Seq: w.Hidden},
				Op: &entry.SetRole{Holder: f.Holder, Key: w.Key, Role: w.Role, Grant: true},
			}
			wiped.Draft, n.drafts = grant.ID(), append(n.drafts, Draft{Change: grant})
		}
		n.Wiped = append(n.Wiped, wiped)
	}
	if len(n.Wiped) > 0 {
		n.NotProven = append(n.NotProven, "That the holder did not mean to take those roles away. Grant only what the key should have.")
	}
	return nil
}

func (p ContactPart) isBorneOut(holder entry.HolderID, given, hidden *history.Item, roster *state.Roster) bool {
	if !slices.Contains(ContactParts(p.Key), p) || given.Change == nil || given.Verdict != nil || hidden == nil || hidden.Index <= given.Index {
		return false
	}
	_, wasGiven := p.WrittenBy(given.Change, holder)
	writes, gives := p.WrittenBy(hidden.Change, holder)
	return wasGiven && writes && !gives && p.IsLackedBy(roster.Live[p.Key], hidden.Index)
}

// Regained is a contact that the undone change Hidden removed or limited, and that the holder wrote again
// while it was so. A put-contact keeps the roles that it does not name, so Roles may be more than the holder meant.
type Regained struct {
	Key    sig.PublicKey `json:"key"`
	Roles  entry.Roles   `json:"roles"`
	Hidden uint64        `json:"hidden"`
}

func (n *Notice) addRegained(v *certificate.Verified, roster *state.Roster) {
	epochs, listed := v.Chain.Effects(), map[sig.PublicKey]bool{}
	for _, u := range n.Undone {
		key, hides := keyHiddenBy(u.Change.Op)
		now := roster.Live[key]
		// A contact that was added afresh since has a later floor, and keeps nothing.
		kept := now.Floor.Seen <= u.Index && u.Index < now.Last.Index && rules.VersionAt(epochs, now.Last.Index) >= rules.PutVersion
		if hides && kept && now.UnlimitedRoles() != 0 && !listed[key] {
			listed[key], n.Regained = true, append(n.Regained, Regained{key, now.Roles, u.Index})
		}
	}
}

// keyHiddenBy returns the contact from which op may take roles.
func keyHiddenBy(op entry.Op) (key sig.PublicKey, hides bool) {
	switch op := op.(type) {
	case *entry.RemoveContact:
		return op.Key, true
	case *entry.SetRole:
		return op.Key, !op.Grant
	case *entry.AddContact:
		return op.Contact.Key, op.NamedRoles() != op.Contact.Roles
	}
	return key, false
}

// IsLackedBy reports whether a contact is there without this part, and was written after an entry.
func (p ContactPart) IsLackedBy(c rules.Contact, after uint64) bool {
	if p.Role == 0 {
		return c.Live && c.Last.Index > after && c.Details.Hash.IsZero()
	}
	return c.Live && c.Last.Index > after && c.Roles&p.Role == 0 && c.Range.IsZero() // a key with a range takes no grant
}
