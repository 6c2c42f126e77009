package member

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

type againFlags struct {
	part                string
	keep, drop, replace bool
}

func changeAgainCommand() *cobra.Command {
	var f againFlags
	cmd := &cobra.Command{
		Use:   "again NOTICE INDEX",
		Short: "Make a change again that a recovery undid",
		Long: `Make the undone change at INDEX of your notice again, as a new change to the registry as it is now.

Repeat only what you made and still want, in the notice's order: a later change of yours may have
ended it. The new change has no evidence or contact details. A transfer keeps the original's date.`,
		Args: cobra.ExactArgs(2),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.part, "part", "", "the `range` to transfer, of a transfer that was undone at several")
	flags.BoolVar(&f.keep, "keep-assignments", false, "let a transfer take the assignments in its range along")
	flags.BoolVar(&f.drop, "drop-assignments", false, "let a transfer drop them")
	flags.BoolVar(&f.replace, "replace", false, "let it undo what was written or ended since, or take from a record or contact that exists")
	cmd.MarkFlagsMutuallyExclusive("keep-assignments", "drop-assignments")
	return changeCommand(cmd, f.draft)
}

func (f *againFlags) draft(d *drafting) entry.Op {
	n, repeat, err := readRepeat(d)
	if d.failToRead(err); !d.Ready() {
		return nil
	}
	if !f.replace {
		if d.Fail(d.checkLaterChanges(repeat)); d.Err != nil {
			return nil
		}
	}
	if set := repeat.Set; set != nil {
		if d.Drafted, d.Err = d.Client.DraftSetAt(d.Head, n.Holder, set.Action, set.Name, set.Members); d.Err != nil {
			return nil
		}
		return d.Drafted.Op
	}
	switch op := f.choose(d, repeat.Ops).(type) {
	case *entry.Transfer:
		// The assignments may be others than the original's signers saw, so they choose anew.
		op.KeepAssignments, d.Keeps = !f.drop, !f.keep && !f.drop
		op.Expires = uint64(time.Now().AddDate(0, 0, drafter.DefaultDays).Unix())
		d.Drafted = d.Client.DraftAt(d.Head, op)
		d.Drafted.Stamp.Seq = cmp.Or(repeat.Clock, d.Drafted.Stamp.Seq)
		return op
	case *entry.RecordOp:
		// Routes and edits are logged as merges, which are meant for a record that exists.
		_, isEdit := op.Fields.Map()[rules.FieldOnlyAnEdit]
		d.Replaces = f.replace || op.IsMerge() && (isEdit || op.Name.Kind == entry.KindHolding)
		d.Keeps = op.Action == entry.CodeCreateRecord && !d.Replaces
		return op
	default:
		d.Keeps, d.Replaces = !f.replace, f.replace
		return op
	}
}

// checkLaterChanges refuses to repeat a change that a standing one has since written over, or ended.
func (d *drafting) checkLaterChanges(repeat *notice.Repeat) error {
	original := repeat.Original
	later, err := d.Client.LaterWrite(d.Ctx, &client.Change{Change: original.Change}, original.Index, func(item history.Item) bool { return !repeat.Follows(item) })
	if later == nil {
		return err
	}
	return fmt.Errorf("entry %d came later and stands (%.300s), and this may undo it: if you want that, add --replace", later.Index, later.Says)
}

func readRepeat(d *drafting) (*notice.Notice, *notice.Repeat, error) {
	index, err := strconv.ParseUint(d.args[1], 10, 64)
	if err != nil {
		return nil, nil, fmt.Errorf("%.40q is not an entry's index: cadastre verify %s lists them", d.args[1], d.args[0])
	}
	file, err := bounded.ReadFile(d.args[0], input.MaxEvidence)
	if err != nil {
		return nil, nil, err
	}
	n, err := notice.Verify(d.Client.Chain(), file)
	if err != nil {
		return nil, nil, input.BlameFile(d.args[0], file, err)
	}
	repeat, err := n.Again(index)
	return n, repeat, err
}

// choose returns the one operation, or the one that --part names.
func (f *againFlags) choose(d *drafting, ops []entry.Op) entry.Op {
	if f.part == "" && len(ops) == 1 {
		return ops[0]
	}
	var parts []number.Range
	for _, op := range ops {
		if numbers, has := entry.Addresses(op); has {
			parts = append(parts, numbers)
		}
	}
	if len(parts) == 0 {
		d.Fail(errors.New("--part: that change has no numbers"))
		return nil
	}
	if f.part != "" {
		if at := slices.Index(parts, d.Numbers(f.part)); at >= 0 {
			return ops[at]
		}
	}
	d.Fail(fmt.Errorf("entry %s was undone at %v: give one of those with --part", d.args[1], parts))
	return nil
}
