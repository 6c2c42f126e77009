package assign

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A Plan is the changes that make the registry match a file.
type Plan struct {
	// Steps has the deletions first, since they may make room for the rest.
	Steps []Step
	// Unchanged counts the rows that already match.
	Unchanged int
	// Unlisted are the assignments that the file lacks, and that are kept.
	Unlisted []entry.Name
	// Public are the fields that the steps write.
	Public []PublicField

	// head is from before anything was read, so that the leader refuses to
	// overwrite whatever somebody else has written since.
	head   *client.Head
	holder entry.HolderID
	// earlier are the notes of the holder's unsettled steps, which this plan may overtake.
	earlier []*client.Batch
}

// A Step is one change, and the line that asks for it, or 0 if the file does not list its assignment.
type Step struct {
	Line int
	Op   *entry.RecordOp
}

// EmptyCells says what an empty cell does to a field that has a value.
type EmptyCells string

// The choices. With neither, such a cell fails the plan.
const (
	KeepFields   EmptyCells = "keep"
	RemoveFields EmptyCells = "remove"
)

// Options allow what cannot be undone. The zero value allows none of it.
type Options struct {
	// Prune deletes the assignments that the rows do not list.
	Prune      bool
	EmptyCells EmptyCells
	// Omit names columns to leave out, and Publish those to publish although they
	// look like personal data.
	Omit, Publish []string
}

// NewPlan is Compare with no option but Prune.
func NewPlan(ctx context.Context, c *client.Client, holderName string, rows []Row, prune bool) (*Plan, error) {
	return Compare(ctx, c, holderName, rows, Options{Prune: prune})
}

// Compare plans the changes that make the holder's assignments match rows. A row
// outside the holder's numbers, one that partly overlaps another assignment, a
// value that readers cannot use, or anything that options do not allow, fails
// the whole plan.
func Compare(ctx context.Context, c *client.Client, holderName string, rows []Row, options Options) (*Plan, error) {
	options, err := options.normalised(rows)
	if err != nil {
		return nil, err
	}
	if options.Prune && len(rows) == 0 {
		return nil, errors.New("the file lists no assignment, as after a failed export, so pruning would delete them all; list at least one")
	}
	holder, err := c.Holder(ctx, holderName)
	if err != nil {
		return nil, err
	}
	plan := &Plan{head: c.Head(), holder: holder.ID}
	sent, err := plan.readUnsettled(c, holder.ID)
	if err != nil {
		return nil, err
	}
	held, err := c.Held(ctx, holder.ID)
	if err != nil {
		return nil, err
	}
	existing, err := c.Assignments(ctx, held...)
	if err != nil {
		return nil, err
	}
	if err := plan.compare(holder.ID, held, existing, rows, options, nil); err != nil {
		return nil, err
	}
	if err := plan.checkSteps(options); err != nil {
		return nil, err
	}
	if len(sent) == 0 {
		return plan, nil
	}
	// Overtaking writes only what the registry has, or what was checked above.
	plan.Steps, plan.Unchanged, plan.Unlisted = nil, 0, nil
	if err := plan.compare(holder.ID, held, existing, rows, options, sent); err != nil {
		return nil, err
	}
	return plan, nil
}

func (p *Plan) compare(holder entry.HolderID, held []number.Range, existing []state.Record, rows []Row, options Options, sent unsettled) error {
	add := func(line int, action entry.Code, name entry.Name, at number.Range, fields map[string]string) {
		p.Steps = append(p.Steps, Step{line, &entry.RecordOp{
			Action:    action,
			Holder:    holder,
			Name:      name,
			Addresses: at,
			Fields:    entry.NewFields(fields),
		}})
	}
	wanted := map[number.Range]bool{}
	for _, row := range rows {
		wanted[row.Range] = true
	}
	// A row names a record by its name, or what is left of one after a split.
	pieces := map[number.Range][]state.Record{}
	after := slices.Clone(rows)
	for _, piece := range existing {
		switch {
		case wanted[piece.Name.Range]:
			pieces[piece.Name.Range] = append(pieces[piece.Name.Range], piece)
		case wanted[piece.Range]:
			pieces[piece.Range] = append(pieces[piece.Range], piece)
		case options.Prune:
			add(0, entry.CodeDeleteRecord, piece.Name, piece.Range, nil)
		default:
			p.Unlisted, after = append(p.Unlisted, piece.Name), append(after, Row{Range: piece.Range})
		}
	}
	if options.Prune {
		// The leader deletes only what exists, so it takes both steps to leave a higher stamp.
		// They follow the deletions, which may make room for them.
		for _, name := range sent.unwanted(held, existing, wanted) {
			add(0, entry.CodeCreateRecord, name, name.Range, nil)
			add(0, entry.CodeDeleteRecord, name, name.Range, nil)
		}
	}
	if err := checkRows(held, after); err != nil {
		return err
	}
	for _, row := range rows {
		steps := len(p.Steps)
		want := options.selectFields(row)
		var covered []number.Range
		for _, piece := range pieces[row.Range] {
			covered = append(covered, piece.Range)
			action, fields := sent.overtake(piece, want)
			if len(fields) > 0 || action == entry.CodeCreateRecord {
				add(row.Line, action, piece.Name, piece.Range, fields)
			}
		}
		for _, gap := range row.Range.Without(number.Union(covered...)) {
			at, has := withNeighbour(gap, pieces[row.Range])
			add(row.Line, entry.CodeCreateRecord, entry.Name{Kind: entry.KindAssignment, Range: row.Range}, at, recreated(has, want))
		}
		if len(p.Steps) == steps {
			p.Unchanged++
		}
	}
	return nil
}

// withNeighbour returns a gap in a record joined to a piece beside it, if there is one, and
// that piece's fields. The leader refuses to create a part of a record where none of it exists.
func withNeighbour(gap number.Range, pieces []state.Record) (number.Range, map[string]string) {
	for _, piece := range pieces {
		if piece.Range.Abuts(gap) {
			gap.First = piece.Range.First
			return gap, piece.Fields
		}
		if gap.Abuts(piece.Range) {
			gap.Last = piece.Range.Last
			return gap, piece.Fields
		}
	}
	return gap, nil
}

// recreated returns the fields of a creation, which must repeat every one that is to stay.
func recreated(have, want map[string]string) map[string]string {
	whole := map[string]string{}
	maps.Copy(whole, have)
	maps.Copy(whole, want)
	return differences(nil, whole)
}

// differences leaves out what is already so, because a change vouches for
// every field that it names.
func differences(have, want map[string]string) map[string]string {
	edits := maps.Clone(want)
	maps.DeleteFunc(edits, func(name, value string) bool { return have[name] == value })
	return edits
}

// checkRows finds what the leader would refuse halfway through. A row with no
// line is an assignment that is in the registry and stays.
func checkRows(held []number.Range, rows []Row) error {
	slices.SortFunc(rows, func(a, b Row) int { return a.Range.Compare(b.Range) })
	var problems []error
	var around []Row // the rows that contain the next one's start, outermost first
	for _, row := range rows {
		for len(held) > 0 && !held[0].Overlaps(row.Range) && held[0].Compare(row.Range) < 0 {
			held = held[1:]
		}
		if row.Line > 0 && (len(held) == 0 || !held[0].Contains(row.Range)) {
			problems = append(problems, fmt.Errorf("line %d: the holder does not hold all of %s", row.Line, row.Range))
		}
		around = slices.DeleteFunc(around, func(outer Row) bool { return !outer.Range.Overlaps(row.Range) })
		for _, outer := range around {
			if !outer.Range.Contains(row.Range) && outer.Line+row.Line > 0 {
				problems = append(problems, fmt.Errorf("%s partly overlaps %s; assignments must nest", row.describe(), outer.describe()))
			}
		}
		around = append(around, row)
		if len(problems) >= mostProblems {
			return errors.Join(append(problems, errors.New("(there may be more)"))...)
		}
	}
	return errors.Join(problems...)
}

func (r Row) describe() string {
	if r.Line == 0 {
		return fmt.Sprintf("%s (in the registry)", r.Range)
	}
	return fmt.Sprintf("%s (line %d)", r.Range, r.Line)
}
