package custody

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
)

// A File is a bundle that is one claim or one appointment. Its
// changes all serve to give Holders to one Key, so a signer need not read each.
type File struct {
	Changes client.Bundle
	IsClaim bool
	Key     sig.PublicKey
	Holders []entry.HolderID

	proofs []holderProof
}

var errMixed = errors.New("it is neither one claim nor one appointment of a custodian, so do not sign it")

// NewFile refuses changes that do more than Claim or Appoint would.
func NewFile(changes client.Bundle) (*File, error) {
	if len(changes) == 0 {
		return nil, errMixed
	}
	for _, c := range changes {
		if c.Context != changes[0].Context || c.Stamp.Seen != changes[0].Stamp.Seen {
			return nil, errMixed
		}
	}
	f := &File{Changes: changes}
	var err error
	if first, ok := changes[0].Op.(*entry.AddContact); ok {
		err = f.readClaim(first)
	} else {
		err = f.readAppointment()
	}
	if err == nil && slices.Contains(f.Holders, entry.Pool) {
		err = fmt.Errorf("it would give the pool to %s, and so make that key a registrar's: do not sign it", f.Key)
	}
	return f, err
}

func (f *File) readClaim(first *entry.AddContact) error {
	f.IsClaim, f.Key, f.Holders = true, first.Contact.Key, first.Parties()
	for i, c := range f.Changes {
		if !slices.Contains(signers.Of(c.Change), f.Key) {
			return fmt.Errorf("the claim is not signed by %s, the key that it adds: it may have been altered", f.Key)
		}
		op, writesFields := c.Op.(*entry.SetFields)
		fits := i == 0 || c.Op.Code() == entry.CodeRemoveContact
		if i == len(f.Changes)-1 {
			fits = writesFields && bytes.Equal(op.Fields, unmarked)
		}
		if !fits || c.Parties()[0] != first.Holder || first.Contact.Roles != entry.AllRoles {
			return errMixed
		}
	}
	return nil
}

func (f *File) readAppointment() error {
	first, ok := f.Changes[0].Op.(*entry.SetFields)
	if !ok || first.Holder != entry.Pool {
		return errMixed
	}
	written := first.Fields.Map()
	named := fields.Custodians(written[fields.CustodianKeys])
	if len(written) != 1 || len(named) == 0 {
		return errMixed
	}
	f.Key = named[0]
	for _, c := range f.Changes[1:] {
		op, ok := c.Op.(*entry.BindKeys)
		if !ok || !op.Appoints() {
			return fmt.Errorf("%w. If an earlier release drafted it, run `cadastre custodian bind` again", errMixed)
		}
		bindings := op.Bindings[:len(op.Bindings)-1]
		for i, b := range bindings {
			if b.Key == f.Key {
				f.Holders = append(f.Holders, b.Holder)
			} else if !b.Replaces() || i+1 == len(bindings) || bindings[i+1].Holder != b.Holder {
				return errMixed
			}
		}
	}
	return nil
}

// annex is what a File adds to the JSON of its bundle. Other readers of bundles ignore it.
type annex struct {
	Proofs []holderProof `json:"holder_proofs"`
}

// ParseFile reads a bundle that is a claim or an appointment.
func ParseFile(file []byte) (*File, error) {
	changes, err := client.ParseBundle(file)
	if err != nil {
		return nil, err
	}
	f, err := NewFile(changes)
	if err != nil {
		return nil, err
	}
	// Millions of empty objects would decode to far more than their size. Each change and each holder has one.
	if bytes.Count(file, []byte("{")) > 2*(len(changes)+len(f.Holders))+8 {
		return nil, errMixed
	}
	var more annex
	if err := json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &more); err != nil {
		return nil, fmt.Errorf("its proofs of the holders are damaged, so ask for another copy: %w", err)
	}
	f.proofs = more.Proofs
	return f, nil
}

// Marshal returns what ParseFile reads.
func (f *File) Marshal() []byte {
	more, err := json.MarshalIndent(annex{f.proofs}, "", "  ")
	if err != nil {
		panic(err) // bytes and text always encode
	}
	// The two objects become one.
	return slices.Concat(bytes.TrimSuffix(f.Changes.Marshal(), []byte("\n}\n")), []byte(","), more[1:], []byte("\n"))
}

// Sign signs each order of an appointment. Of a claim it signs only the first change, since the others are the member's own.
func (f *File) Sign(key *sig.PrivateKey) {
	for i, c := range f.Changes {
		if i == 0 || !f.IsClaim {
			c.Sign(key)
		}
	}
}
