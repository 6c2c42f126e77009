package assign

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/approval"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Plan is the changes that make the registry match a file.
type Plan struct {
	// Steps has the deletions first. But a row that replaces one is sent before it.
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
	// abandoned are the earlier changes that Options.Afresh gives up.
	abandoned *UnsettledError
	// pruning is how many of the first steps delete what the file does not list.
	pruning int
	// reshaped are the records that the steps cut down to the pieces that rows list.
	reshaped map[entry.Name]bool
}

// A Step is one change, and the line that asks for it, or 0 if the file does not list its assignment.
type Step struct {
	Line int
	Op   *entry.RecordOp
	// Refusal is set if it is known already that the step cannot be made. Apply does not send it, and returns this.
	Refusal error
	// Commands are the arguments of the cadastre commands, less their keys, by which a person can make a refused step.
	Commands [][]string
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
	// are not known as public fields, or hold personal data.
	Omit, Publish []string
	// Signers are the keys that will sign. A row that states one of the registry's facts needs the registrar's among them.
	Signers []sig.PublicKey
	// Afresh plans although earlier changes are unsettled, and has Apply forget them. It is off because one that is still
	// on its way could then undo this run. Turn it on if they were a mistake, or can no longer be wanted.
	Afresh bool
}

// NewPlan is Compare with no option but Prune.
func NewPlan(ctx context.Context, c *client.Client, holderName string, rows []Row, prune bool) (*Plan, error) {
	return Compare(ctx, c, holderName, rows, Options{Prune: prune})
}

// Compare plans the changes that make the holder's assignments match rows. A row
// outside the holder's numbers, one that partly overlaps another assignment, a
// value that readers cannot use, or anything that options do not allow, fails
// the whole plan. So do earlier changes whose outcome is unknown, with an *[UnsettledError].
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
	plan := &Plan{head: c.Head(), holder: holder.ID, reshaped: map[entry.Name]bool{}}
	noted, err := readNotes(c)
	if err != nil {
		return nil, err
	}
	held, err := c.Held(ctx, holder.ID)
	if err != nil {
		return nil, err
	}
	records, err := c.Records(ctx, held...)
	if err != nil {
		return nil, err
	}
	existing := slices.DeleteFunc(slices.Clone(records), func(r state.Record) bool { return r.Name.Kind != entry.KindAssignment })
	found := match(existing, rows, options.Prune)
	if err := cmp.Or(checkPruned(found, rows), checkRows(held, found.after(rows))); err != nil {
		return nil, err
	}
	if plan.Public, err = checkEdits(found.edits(rows, options), options); err != nil {
		return nil, err
	}
	for _, piece := range found.unlisted {
		plan.Unlisted = append(plan.Unlisted, piece.Name)
	}
	if options.EmptyCells != RemoveFields {
		options.EmptyCells = KeepFields // or a new record's empty cell would remove a value that a recovery brings back
	}
	if plan.abandoned = noted.unsettled(holder.ID, found, rows, options); len(plan.abandoned.Changes) > 0 && !options.Afresh {
		return nil, plan.abandoned
	}

	plan.prune(found, rows)
	plan.pruning = len(plan.Steps)
	plan.addRows(found, rows, options)
	plan.refuseCrossing(rows, runsOf(existing), options)
	if err := checkAdmissible(plan.Steps, existing); err != nil {
		return nil, err
	}
	if err := checkApproved(ctx, c, plan.Steps, approval.NewRecords(holder, records), options.Signers); err != nil {
		return nil, err
	}
	return plan, nil
}

// addRows plans the steps that give the rows their fields, and counts the rows that match already.
func (p *Plan) addRows(found matching, rows []Row, options Options) {
	for _, row := range rows {
		before := len(p.Steps)
		pieces, want := found.pieces[row.Range], options.selectFields(row)
		if gaps := found.lostParts(row); len(gaps) > 0 {
			p.Steps = append(p.Steps, p.refuseLostPart(row, want, gaps, options))
		}
		for _, piece := range pieces {
			if fields := differences(piece.Fields, want); len(fields) > 0 {
				p.add(row.Line, entry.CodeEditRecord, piece.Name, piece.Range, fields)
			}
		}
		if len(pieces) == 0 {
			p.add(row.Line, entry.CodeCreateRecord, row.name(), row.Range, p.head.Keeping(want).Map())
		}
		if len(p.Steps) == before {
			p.Unchanged++
		}
	}
}

func (p *Plan) step(line int, action entry.Code, name entry.Name, at number.Range, fields map[string]string) Step {
	return Step{Line: line, Op: &entry.RecordOp{
		Action:    action,
		Holder:    p.holder,
		Name:      name,
		Addresses: at,
		Fields:    entry.NewFields(fields),
	}}
}

func (p *Plan) add(line int, action entry.Code, name entry.Name, at number.Range, fields map[string]string) {
	p.Steps = append(p.Steps, p.step(line, action, name, at, fields))
}

// creations returns the places of the steps that create a row.
func (p *Plan) creations() (steps []int) {
	for i, step := range p.Steps {
		if step.Op.Action == entry.CodeCreateRecord {
			steps = append(steps, i)
		}
	}
	return steps
}

// replacements returns those of the creations that overlap a deletion.
func (p *Plan) replacements() []int {
	deletions := make([]int, p.pruning)
	for i := range deletions {
		deletions[i] = i
	}
	overlapsPruned := p.overlapsAny(deletions)
	return slices.DeleteFunc(p.creations(), func(i int) bool { return !overlapsPruned(i) })
}

// overlapsAny returns a test of whether a step shares a number with one of these.
func (p *Plan) overlapsAny(steps []int) func(step int) bool {
	var ranges []number.Range
	for _, i := range steps {
		ranges = append(ranges, p.Steps[i].Op.Addresses)
	}
	ranges = number.Union(ranges...)
	return func(step int) bool { return len(spans.Overlapping(ranges, p.Steps[step].Op.Addresses)) > 0 }
}

// prune deletes each run in one step where it can, since what is left of one might not nest. For the
// same reason, the records that keep a piece come last, and the inner of two comes first.
func (p *Plan) prune(found matching, rows []Row) {
	var parts []state.Record
	for _, run := range runsOf(found.pruned) {
		if _, listed := found.lines[run.Name]; listed {
			parts = append(parts, run)
			continue
		}
		p.add(0, entry.CodeDeleteRecord, run.Name, run.Range, nil)
	}
	slices.SortStableFunc(parts, func(a, b state.Record) int { return width(a.Extent()).Compare(width(b.Extent())) })
	if len(parts) == 0 {
		return
	}
	staying := found.stayingRuns()
	for _, row := range rows {
		if len(found.pieces[row.Range]) == 0 { // it may be saved before the cuts
			staying = append(staying, state.Record{Name: row.name(), Range: row.Range})
		}
	}
	for len(parts) > 0 {
		name := parts[0].Name
		var runs []number.Range
		for ; len(parts) > 0 && parts[0].Name == name; parts = parts[1:] {
			runs = append(runs, parts[0].Range)
		}
		p.reshaped[name] = true
		for _, cut := range cutsOf(name, runs, staying) {
			p.add(0, entry.CodeDeleteRecord, name, cut, nil)
		}
	}
}

// cutsOf orders the deletion of a record's runs so that what is left nests after each step. If a part
// that stays lies in other records, the record is first cut down to each of those, the outermost first.
func cutsOf(name entry.Name, runs []number.Range, staying []state.Record) (cuts []number.Range) {
	var own, around []number.Range
	for _, run := range staying {
		if run.Name == name {
			own = append(own, run.Range)
		}
	}
	for _, run := range staying {
		if run.Name != name && slices.ContainsFunc(own, run.Range.Contains) {
			around = append(around, run.Range)
		}
	}
	// The innermost record claims its numbers first, and so they are cut last.
	slices.SortFunc(around, func(a, b number.Range) int { return width(a).Compare(width(b)) })
	for _, r := range around {
		var outside []number.Range
		for _, run := range runs {
			if inside, ok := run.Intersect(r); ok {
				cuts = append(cuts, inside)
			}
			outside = append(outside, run.Without([]number.Range{r})...)
		}
		runs = outside
	}
	slices.Reverse(cuts)
	return append(runs, cuts...)
}

func width(r number.Range) number.Number { return r.Last.Sub(r.First) }

// differences leaves out what is already so, because a change vouches for
// every field that it names.
func differences(have, want map[string]string) map[string]string {
	edits := maps.Clone(want)
	maps.DeleteFunc(edits, func(name, value string) bool { return have[name] == value })
	return edits
}
