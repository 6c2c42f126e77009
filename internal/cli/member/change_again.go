package member

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/cli/input"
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
	flags.BoolVar(&f.replace, "replace", false, "let it undo what was written since, or take from a record or contact that exists")
	cmd.MarkFlagsMutuallyExclusive("keep-assignments", "drop-assignments")
	return changeCommand(cmd, f.draft)
}

func (f *againFlags) draft(d *drafting) entry.Op {
	n, repeat, err := readRepeat(d)
	if d.failToRead(err); !d.ready() {
		return nil
	}
	if set := repeat.Set; set != nil {
		if !f.replace {
			d.fail(d.checkLaterMembers(repeat))
		}
		if d.err != nil {
			return nil
		}
		if d.drafted, d.err = d.client.DraftSetAt(d.head, n.Holder, set.Action, set.Name, set.Members); d.err != nil {
			return nil
		}
		return d.drafted.Op
	}
	switch op := f.choose(d, repeat.Ops).(type) {
	case *entry.Transfer:
		// The assignments may be others than the original's signers saw, so they choose anew.
		op.KeepAssignments, d.keeps = !f.drop, !f.keep && !f.drop
		op.Expires = uint64(time.Now().AddDate(0, 0, defaultDays).Unix())
		d.drafted = d.client.DraftAt(d.head, op)
		d.drafted.Stamp.Seq = cmp.Or(repeat.Clock, d.drafted.Stamp.Seq)
		return op
	case *entry.RecordOp:
		// Routes and edits are logged as merges, which are meant for a record that exists.
		_, isEdit := op.Fields.Map()[rules.FieldOnlyAnEdit]
		d.replaces = f.replace || op.IsMerge() && (isEdit || op.Name.Kind == entry.KindHolding)
		d.keeps = op.Action == entry.CodeCreateRecord && !d.replaces
		if !f.replace {
			d.fail(d.checkLaterFields(repeat, op))
		}
		return op
	default:
		d.keeps, d.replaces = !f.replace, f.replace
		return op
	}
}

// checkLaterFields refuses to change a value in a record that was written after the original.
// A value that an earlier undone change gave is the original's to change, as it was before.
func (d *drafting) checkLaterFields(repeat *notice.Repeat, op *entry.RecordOp) error {
	pieces, _, err := d.piecesOf(op)
	given := op.Fields.Map()
	for _, piece := range pieces {
		for _, name := range slices.Sorted(maps.Keys(piece.Fields)) {
			value, named := given[name]
			if now := piece.Fields[name]; piece.Index > repeat.Index && (named || op.Replaces()) && value != now && !repeat.FollowsValue(op.Name, name, now) {
				return fmt.Errorf("%s was written again at entry %d, and would lose %s=%.80q: if you want that, add --replace", op.Name, piece.Index, name, now)
			}
		}
	}
	return err
}

// checkLaterMembers is checkLaterFields for the members that a change to an AS set would remove.
func (d *drafting) checkLaterMembers(repeat *notice.Repeat) error {
	edit := repeat.Set
	if edit.Action == rules.SetAdd {
		return nil
	}
	set, err := d.client.Set(d.ctx, edit.Name)
	if err != nil || set == nil {
		return err
	}
	members, _ := set.Members() // of a set that lacks a page, those that are left can still be lost
	earlier := repeat.EarlierMembers()
	for _, list := range set.Lists {
		for member := range strings.FieldsSeq(list.Text) {
			_, isMember := slices.BinarySearch(members, member)
			_, named := slices.BinarySearch(edit.Members, member)
			if list.Index > repeat.Index && isMember && named == (edit.Action == rules.SetRemove) && !earlier[member] {
				return fmt.Errorf("%s would lose %s, which was listed since, at entry %d: if you want that, add --replace", edit.Name, member, list.Index)
			}
		}
	}
	return nil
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
	n, err := notice.Verify(d.client.Chain(), file)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", d.args[0], err)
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
		d.fail(errors.New("--part: that change has no numbers"))
		return nil
	}
	if f.part != "" {
		if at := slices.Index(parts, d.numbers(f.part)); at >= 0 {
			return ops[at]
		}
	}
	d.fail(fmt.Errorf("entry %s was undone at %v: give one of those with --part", d.args[1], parts))
	return nil
}
