// Package drafter turns what a person asks for into a change, by proven answers, and stops
// at what is likely a slip. The command line and the page both draft here, so each guard holds in both.
package drafter

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Drafter builds one operation. Its methods keep their first error, so that an operation can be written as one expression.
type Drafter struct {
	Ctx    context.Context
	Client *client.Client
	// Signers are the keys at hand.
	Signers []sig.PublicKey
	// Travels is set if the change may be passed on, and so get more signatures.
	Travels bool

	Documents []entry.Document
	// Keeps and Replaces become the change's notes, for those who sign later.
	Keeps, Replaces bool
	// Drafted is set for a change that is more than an operation.
	Drafted *client.Change
	// Head is from before the first lookup. See Ready.
	Head *client.Head
	Err  error

	handles []string
}

// Fail keeps err, unless there is an earlier one.
func (d *Drafter) Fail(err error) { d.Err = cmp.Or(d.Err, err) }

// Ready reports whether drafting may go on to ask the registry. It first takes the head that
// will stamp the change, so that the leader refuses to overwrite what the checks did not see.
func (d *Drafter) Ready() bool {
	if d.Err == nil && d.Head == nil {
		d.Head, d.Err = d.Client.Recent(d.Ctx)
	}
	return d.Err == nil
}

// Holder reads a handle or a holder's id.
func (d *Drafter) Holder(name string) entry.HolderID { return d.FindHolder(name).ID }

// FindHolder returns an empty holder after a failure.
func (d *Drafter) FindHolder(name string) *state.Holder {
	if !d.Ready() {
		return new(state.Holder)
	}
	answer, err := d.Client.Holder(d.Ctx, name)
	d.Fail(err)
	if err != nil {
		return new(state.Holder)
	}
	// Only the name that an identity was made from can be checked offline.
	if key := answer.Fields[rpsl.FieldOrganisation]; entry.ImportedOrganisation(key) == answer.ID {
		d.handles = append(d.handles, key)
	} else {
		d.handles = append(d.handles, answer.Handle)
	}
	return answer
}

// HolderOf returns the named holder, or else the one who holds r.
func (d *Drafter) HolderOf(r number.Range, name string) entry.HolderID {
	if name != "" || !d.Ready() {
		return d.Holder(name)
	}
	id, err := d.Client.HolderOf(d.Ctx, r)
	d.Fail(err)
	return id
}

// Numbers reads a range.
func (d *Drafter) Numbers(text string) number.Range {
	r, err := number.Parse(text)
	d.Fail(err)
	return r
}

// Attach makes a document travel with the change.
func (d *Drafter) Attach(document entry.Document) entry.Hash {
	d.Documents = append(d.Documents, document)
	return document.Hash()
}

// HasTrustee reports whether one of the Signers is a trustee's key.
func (d *Drafter) HasTrustee() bool {
	return signers.Trustees(&d.Client.Chain().Current().Config, d.Signers...) > 0
}

func (d *Drafter) signs(key sig.PublicKey) bool { return slices.Contains(d.Signers, key) }

// Change makes op a change that nobody has signed yet, unless drafting it failed. It also returns what that would destroy.
func (d *Drafter) Change(op entry.Op) (_ *client.Change, loss client.Loss, _ error) {
	if d.Err != nil {
		return nil, loss, d.Err
	}
	if err := rules.CheckNewKeys(op); err != nil {
		return nil, loss, err
	}
	if !d.Ready() {
		return nil, loss, d.Err
	}
	change := cmp.Or(d.Drafted, d.Client.DraftAt(d.Head, op, d.Documents...))
	if err := change.Check(); err != nil {
		return nil, loss, err
	}
	losses, err := d.Weigh(client.Bundle{change})
	if err != nil {
		return nil, loss, err
	}
	return change, losses[0], nil
}

// Weigh returns what new changes would destroy, and notes it in them. It fails if the person has not allowed that.
func (d *Drafter) Weigh(b client.Bundle) ([]client.Loss, error) {
	for _, change := range b {
		change.Handles, change.Keeps, change.Replaces = d.handles, d.Keeps, d.Replaces
	}
	losses, err := d.Client.Losses(d.Ctx, b)
	if err != nil {
		return nil, err
	}
	for i, change := range b {
		if !d.Keeps { // it may replace, or makes a record whole for the sake of a route
			losses[i].Overwrite = ""
		}
		loss := losses[i]
		change.Harms = loss.Routing
		if op, ok := change.Op.(*entry.Transfer); ok {
			if loss.Assignments > 0 && d.Keeps {
				return nil, precheck.Stopf("%s has %d assignment(s)", op.Range, loss.Assignments).
					Then(": choose with --keep-assignments or --drop-assignments", precheck.KeepAssignments, precheck.DropAssignments)
			}
			change.Assignments, change.AsSeen = &loss.Assignments, true
		} else if err := precheck.Objection(d.Client, change, loss); err != nil {
			return nil, err
		}
	}
	return losses, nil
}

func (d *Drafter) failf(format string, args ...any) { d.Fail(fmt.Errorf(format, args...)) }
