// Package precheck asks the registry whether a valid change is what its signers mean, before a command sends it:
// that it takes away nothing which they did not see, and that it is not in the log already.
package precheck

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
)

// StillWanted repeats the drafter's checks, since a draft can travel for days.
func StillWanted(ctx context.Context, notes io.Writer, c *client.Client, change *client.Change, drop bool) error {
	switch op := change.Op.(type) {
	case *entry.Transfer:
		return checkDropped(ctx, notes, c, change, op, drop)
	case *entry.BindKeys:
		return FirstKeys(ctx, c, op)
	case *entry.RecordOp:
		if op.Action == entry.CodeCreateRecord && !change.MayReplace() {
			return FieldsKept(ctx, c, op)
		}
	case *entry.AddContact:
		if !change.MayReplace() {
			return ContactKept(ctx, c, op.Holder, op.Contact)
		}
	}
	return nil
}

// checkDropped stops a transfer that would drop more assignments than its drafter
// chose to, since its signers saw that count. Accepted lifts the limit. It does not
// ask who holds the numbers, since the seller may get them before the transfer arrives.
func checkDropped(ctx context.Context, notes io.Writer, c *client.Client, change *client.Change, op *entry.Transfer, accepted bool) error {
	count, err := c.CountAssignments(ctx, op.Range)
	if err != nil || count == 0 {
		return err
	}
	chosen := *cmp.Or(change.Assignments, new(0))
	if !op.KeepAssignments && !accepted && count > chosen {
		return fmt.Errorf("the transfer would drop %d assignment(s), and its drafter chose that for %d: add --drop-assignments, or withdraw it and draft it again", count, chosen)
	}
	fmt.Fprintln(notes, &client.Assignments{Count: &count, Kept: op.KeepAssignments, Proven: true})
	return nil
}

// FieldsKept fails if creating a record would wipe fields of one that exists.
func FieldsKept(ctx context.Context, c *client.Client, op *entry.RecordOp) error {
	given := op.Fields.Map()
	records, err := c.Records(ctx, op.Addresses)
	if err != nil {
		return err
	}
	for _, record := range records {
		if record.Name != op.Name {
			continue
		}
		lost := slices.DeleteFunc(slices.Sorted(maps.Keys(record.Fields)), func(name string) bool { return given[name] != "" })
		if len(lost) > 0 {
			return fmt.Errorf("%s exists, and would lose its fields %q: use \"record edit\", or add --replace", op.Name, lost)
		}
	}
	return nil
}
