package entry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Enrol creates the holder whose HolderID is this change's ID.
type Enrol struct {
	Fields Fields
	Setup  Setup
	// LastResort lets the trustees act for the holder by an order.
	LastResort bool
}

// SetFields writes some of a holder's public fields.
type SetFields struct {
	Holder HolderID
	Fields Fields
}

// SetThreshold sets how many contacts must sign for RoleTransfer or RoleManage.
type SetThreshold struct {
	Holder HolderID
	Role   Roles
	Need   uint8
}

// AddContact adds a contact. If the key is one already, an add-contact replaces it whole.
type AddContact struct {
	Holder  HolderID
	Contact Contact
	// Put makes it a put-contact, which takes version 8 of the rules. That keeps the roles and
	// details which it does not name, so it cannot wipe a contact that a forgery hid.
	Put bool
	// Range, unless zero, limits the key to the records inside it. It implies Put, and needs the edit role alone.
	Range number.Range
}

// IsPut reports whether o is a put-contact.
func (o *AddContact) IsPut() bool { return o.Put || !o.Range.IsZero() }

// NamedRoles are the roles that o grants or revokes, whatever the contact has.
func (o *AddContact) NamedRoles() Roles {
	if o.Put && o.Range.IsZero() {
		return o.Contact.Roles
	}
	return AllRoles
}

// RemoveContact removes a contact, present or not.
type RemoveContact struct {
	Holder HolderID
	Key    sig.PublicKey
}

// SetRole grants or revokes one role.
type SetRole struct {
	Holder HolderID
	Key    sig.PublicKey
	Role   Roles
	Grant  bool
}

// SetDetails points a contact at a document of personal data, or at none.
type SetDetails struct {
	Holder  HolderID
	Key     sig.PublicKey
	Details Hash
}

// Binding gives a holder one contact with every role.
type Binding struct {
	Holder HolderID
	Key    sig.PublicKey
}

// BindKeys is the trustees' order that gives imported holders their first keys,
// or replaces all of a holder's.
type BindKeys struct{ Bindings []Binding }

// Replaces reports whether b has the zero key, which nobody can sign with. From
// version 3 of the rules that stands for removing the holder's present contacts.
func (b Binding) Replaces() bool { return b.Key == sig.PublicKey{} }

// Appoints reports whether o says that its key is the custodian's, by ending with its first binding again.
// Validity ignores the repetition, so every version of the rules takes it. Only admission reads it.
func (o *BindKeys) Appoints() bool {
	return len(o.Bindings) > 1 && o.Bindings[0] == o.Bindings[len(o.Bindings)-1]
}

// Appointing returns an order with these bindings for which Appoints is true.
func Appointing(bindings []Binding) *BindKeys {
	return &BindKeys{Bindings: slices.Concat(bindings, bindings[:1])}
}

// Erase asks every copy to delete the document that the change at Index brought.
type Erase struct {
	Holder   HolderID
	Index    uint64
	Document Hash
}

// Code implements Op.
func (*Enrol) Code() Code { return CodeEnrol }

// Parties implements Op.
func (*Enrol) Parties() []HolderID { return nil }

func (o *Enrol) append(b []byte) []byte {
	return codec.AppendBool(o.Setup.append(codec.AppendBytes(b, o.Fields)), o.LastResort)
}

func (o *Enrol) read(r *codec.Reader) { *o = Enrol{readFields(r), readSetup(r), r.Bool()} }

func (o *Enrol) String() string {
	var s strings.Builder
	fmt.Fprintf(&s, "enrol a holder (%s)", o.Fields)
	for _, c := range o.Setup.Contacts {
		fmt.Fprintf(&s, "; contact %s (%s)", c.Key, c.Roles)
	}
	fmt.Fprintf(&s, "; %d must sign a transfer and %d a contact change", o.Setup.TransferThreshold, o.Setup.ManageThreshold)
	if o.LastResort {
		s.WriteString("; the trustees are its last resort")
	} else {
		s.WriteString("; no order of the trustees can act for it")
	}
	return s.String()
}

// Code implements Op.
func (*SetFields) Code() Code { return CodeSetFields }

// Parties implements Op.
func (o *SetFields) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *SetFields) append(b []byte) []byte {
	return codec.AppendBytes(append(b, o.Holder[:]...), o.Fields)
}

func (o *SetFields) read(r *codec.Reader) { *o = SetFields{r.Hash(), readEdits(r)} }

func (o *SetFields) String() string { return fmt.Sprintf("set %s on %s", o.Fields, o.Holder.Short()) }

// Code implements Op.
func (*SetThreshold) Code() Code { return CodeSetThreshold }

// Parties implements Op.
func (o *SetThreshold) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *SetThreshold) append(b []byte) []byte {
	return append(append(b, o.Holder[:]...), byte(o.Role), o.Need)
}

func (o *SetThreshold) read(r *codec.Reader) {
	*o = SetThreshold{r.Hash(), Roles(r.Byte()), r.Byte()}
	if o.Role != RoleTransfer && o.Role != RoleManage {
		r.Fail(errors.New("only the transfer and manage roles have a threshold"))
	}
	r.Fail(checkThreshold(o.Need))
}

func (o *SetThreshold) String() string {
	return fmt.Sprintf("require %d signatures for the %s role of %s", o.Need, o.Role, o.Holder.Short())
}

// Code implements Op.
func (o *AddContact) Code() Code {
	if o.IsPut() {
		return CodePutContact
	}
	return CodeAddContact
}

// Parties implements Op.
func (o *AddContact) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *AddContact) append(b []byte) []byte {
	b = o.Contact.append(append(b, o.Holder[:]...))
	switch {
	case !o.IsPut():
		return b
	case o.Range.IsZero():
		return codec.AppendBool(b, false)
	}
	return o.Range.Append(codec.AppendBool(b, true))
}

func (o *AddContact) read(r *codec.Reader) {
	*o = AddContact{Holder: r.Hash(), Contact: readContact(r), Put: o.Put}
	if !o.Put {
		return
	}
	if r.Bool() {
		o.Range = r.Range()
	}
	switch {
	case o.Contact.Roles == 0:
		r.Fail(errors.New("it grants no role"))
	case !o.Range.IsZero() && o.Contact.Roles != RoleEdit:
		r.Fail(fmt.Errorf("a key with a range has only the edit role, and this one has %s", o.Contact.Roles))
	}
}

func (o *AddContact) String() string {
	s := fmt.Sprintf("add contact %s (%s) to %s", o.Contact.Key, o.Contact.Roles.Within(o.Range), o.Holder.Short())
	if o.NamedRoles() != AllRoles {
		s += " (keeps any other role, unless it is an order)"
	}
	return s
}

// Code implements Op.
func (*RemoveContact) Code() Code { return CodeRemoveContact }

// Parties implements Op.
func (o *RemoveContact) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *RemoveContact) append(b []byte) []byte { return appendKey(append(b, o.Holder[:]...), o.Key) }

func (o *RemoveContact) read(r *codec.Reader) { *o = RemoveContact{r.Hash(), readKey(r)} }

func (o *RemoveContact) String() string {
	return fmt.Sprintf("remove contact %s from %s", o.Key, o.Holder.Short())
}

// Code implements Op.
func (*SetRole) Code() Code { return CodeSetRole }

// Parties implements Op.
func (o *SetRole) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *SetRole) append(b []byte) []byte {
	return codec.AppendBool(append(appendKey(append(b, o.Holder[:]...), o.Key), byte(o.Role)), o.Grant)
}

func (o *SetRole) read(r *codec.Reader) {
	*o = SetRole{Holder: r.Hash(), Key: readKey(r), Role: Roles(r.Byte()), Grant: r.Bool()}
	if o.Role != RoleEdit && o.Role != RoleTransfer && o.Role != RoleManage {
		r.Fail(errors.New("it must name exactly one role"))
	}
}

func (o *SetRole) String() string {
	format := "revoke the %s role from contact %s of %s"
	if o.Grant {
		format = "grant the %s role to contact %s of %s"
	}
	return fmt.Sprintf(format, o.Role, o.Key, o.Holder.Short())
}

// Code implements Op.
func (*SetDetails) Code() Code { return CodeSetDetails }

// Parties implements Op.
func (o *SetDetails) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *SetDetails) append(b []byte) []byte {
	return appendOptional(appendKey(append(b, o.Holder[:]...), o.Key), o.Details)
}

func (o *SetDetails) read(r *codec.Reader) { *o = SetDetails{r.Hash(), readKey(r), readOptional(r)} }

func (o *SetDetails) String() string {
	if o.Details.IsZero() {
		return fmt.Sprintf("clear the private details of contact %s of %s", o.Key, o.Holder.Short())
	}
	return fmt.Sprintf("set the private details of contact %s of %s to document %s", o.Key, o.Holder.Short(), o.Details.Short())
}

// Code implements Op.
func (*BindKeys) Code() Code { return CodeBindKeys }

// Parties implements Op.
func (o *BindKeys) Parties() []HolderID {
	parties := make([]HolderID, len(o.Bindings))
	for i, binding := range o.Bindings {
		parties[i] = binding.Holder
	}
	return parties
}

func (o *BindKeys) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(o.Bindings)))
	for _, binding := range o.Bindings {
		b = appendKey(append(b, binding.Holder[:]...), binding.Key)
	}
	return b
}

func (o *BindKeys) read(r *codec.Reader) {
	for range r.Count(65) {
		o.Bindings = append(o.Bindings, Binding{r.Hash(), readKey(r)})
	}
	if len(o.Bindings) == 0 {
		r.Fail(errors.New("it binds no key"))
	}
}

func (o *BindKeys) String() string {
	var steps, pairs []string
	for _, binding := range o.Bindings {
		if binding.Replaces() {
			steps = append(steps, "remove EVERY contact of "+binding.Holder.Short())
		} else {
			pairs = append(pairs, fmt.Sprintf("%s to %s", binding.Key, binding.Holder.Short()))
		}
	}
	if len(pairs) > 0 {
		steps = append(steps, "bind, with every role, "+strings.Join(pairs, "; "))
	}
	return strings.Join(steps, ", then ")
}

// Code implements Op.
func (*Erase) Code() Code { return CodeErase }

// Parties implements Op.
func (o *Erase) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *Erase) append(b []byte) []byte {
	return append(binary.AppendUvarint(append(b, o.Holder[:]...), o.Index), o.Document[:]...)
}

func (o *Erase) read(r *codec.Reader) { *o = Erase{r.Hash(), r.Uint(), r.Hash()} }

func (o *Erase) String() string {
	return fmt.Sprintf("erase document %s of entry %d for %s", o.Document.Short(), o.Index, o.Holder.Short())
}
