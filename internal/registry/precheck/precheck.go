// Package precheck asks the registry whether a valid change is what its signers mean, before a command sends it:
// that it takes away nothing which they did not see, and that it is not in the log already.
package precheck

import (
	"context"
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
)

// FitsAnOrder refuses the deletion or replacement of a holding's record that only removes
// fields by name, since the holder could outrun it.
func FitsAnOrder(change *client.Change) error {
	if change.Replaces && change.WritesHoldingByName() {
		return fmt.Errorf("change %s would leave the fields that are written after its drafting, so it is unfit for an order: have it drafted again with --whole", change.ID().Short())
	}
	return nil
}

// Objection returns why a change with this loss should not be sent, or nil. If a transfer
// is not AsSeen, its submitter has accepted whatever it drops.
func Objection(c *client.Client, change *client.Change, loss client.Loss) error {
	if err := FitsAnOrder(change); err != nil && signers.Quorum(c.Chain().Current(), signers.Of(change.Change)) {
		return err
	}
	switch {
	case loss.Rebinding != "":
		return fmt.Errorf("%s: leave it out, or have the trustees sign \"contact add\" or \"contact replace\"", loss.Rebinding)
	case loss.Overwrite != "" && keepsRoles(change.Op): // --replace at its submission would seem to take them away
		return Stopf("%s", loss.Overwrite).Then(`: run "contact add" again and add --replace, or use "contact grant" if no range is involved`, Replace)
	case loss.Overwrite != "" && !change.MayReplace() && change.Op.Code().AddsContact():
		return Stopf("%s", loss.Overwrite).Then(`: add --replace, or use "contact grant" or "contact details" if no range is involved`, Replace)
	case loss.Overwrite != "" && !change.MayReplace():
		return Stopf("%s", loss.Overwrite).Then(`: use "record edit", or add --replace`, Replace)
	case loss.Lockout != "":
		return Stopf("%s: have the managers who stay sign this change too", loss.Lockout).Then(", with another --key or by way of --out")
	case loss.Unroutable != "":
		return Stopf("%s: first add another key, or lower the threshold", loss.Unroutable).Then(` with "holder set"`)
	}
	op, ok := change.Op.(*entry.Transfer)
	if ok && op.KeepAssignments && change.Keeps && loss.Assignments > 0 {
		return Stopf("the transfer would take %d assignment(s) along, and its drafter saw none", loss.Assignments).
			Then(`: delete them first, or add --keep-assignments to "change submit"`, KeepAssignments)
	}
	if !ok || !change.AsSeen {
		return nil
	}
	const advice = ": add --drop-assignments to \"change submit\", or withdraw it and draft it again"
	switch {
	case op.KeepAssignments || loss.Assignments == 0:
	case change.Assignments == nil: // as in a notice's draft, since the log does not have what the signers saw
		return Stopf("the transfer would drop %d assignment(s), and its draft does not say how many were meant to go", loss.Assignments).Then(advice, DropAssignments)
	case loss.Assignments > *change.Assignments:
		return Stopf("the transfer would drop %d assignment(s), and its drafter chose that for %d", loss.Assignments, *change.Assignments).Then(advice, DropAssignments)
	}
	// A holder's keys could keep an order out by writing again and again.
	if len(loss.Unseen) > 0 && !signers.Quorum(c.Chain().Current(), signers.Of(change.Change)) {
		return Stopf("%s", loss.DescribeUnseen()).Then(advice, DropAssignments)
	}
	return nil
}

func keepsRoles(op entry.Op) bool {
	put, ok := op.(*entry.AddContact)
	return ok && put.NamedRoles() != entry.AllRoles
}

// StillWanted repeats the drafter's checks, since a draft can travel for days. It returns each
// change's objection, and writes to notes what those that have none would destroy.
func StillWanted(ctx context.Context, notes io.Writer, c *client.Client, b client.Bundle, drop bool) []error {
	for _, change := range b {
		change.AsSeen = !drop
	}
	losses, err := c.Losses(ctx, b)
	objections := slices.Repeat([]error{err}, len(b))
	told := map[string]bool{}
	for i := 0; i < len(b) && err == nil; i++ {
		if objections[i] = Objection(c, b[i], losses[i]); objections[i] != nil {
			continue
		}
		if op, ok := b[i].Op.(*entry.Transfer); ok && len(b) == 1 && losses[i].Assignments > 0 {
			fmt.Fprintln(notes, &client.Assignments{Count: &losses[i].Assignments, Kept: op.KeepAssignments, Proven: true})
		}
		for _, harm := range losses[i].Routing {
			if !told[harm] {
				told[harm] = true
				fmt.Fprintln(notes, "Warning:", harm)
			}
		}
	}
	return objections
}
