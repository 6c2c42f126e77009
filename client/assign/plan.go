package assign

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/approval"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Plan is the changes that make the registry match a file.
type Plan struct {
	// Steps has the deletions first, since they may make room for the rest. But a row that replaces one is tried before it, and so are its stand-ins.
	Steps []Step
	// Unchanged counts the rows that already match.
	Unchanged int
	// Unlisted are the assignments that the file lacks, and that are kept.
	Unlisted []entry.Name
	// Public are the fields that the steps write.
	Public []PublicField
	// Noted, if set, is called by Apply before it sends anything, once other runs from the same memory can see the steps.
	Noted func()

	// head is from before anything was read, so that the leader refuses to
	// overwrite whatever somebody else has written since.
	head   *client.Head
	holder entry.HolderID
	// earlier are the notes of the holder's unsettled steps, which this plan may overtake.
	earlier []*client.Batch
	// pruning is how many of the first steps delete what the file does not list.
	pruning int
	// reshaped are the records that the steps cut down to the pieces that rows list.
	reshaped map[entry.Name]bool
	// restored are the records that the steps make whole.
	restored map[entry.Name]bool
	special  map[*entry.RecordOp]special
	// crossing are the creations of the rows that must wait for a deletion.
	crossing map[*entry.RecordOp]Step
	// standsFor has the row's creation for each step of a stand-in.
	standsFor map[*entry.RecordOp]*entry.RecordOp
}

// A special step is settled after the steps before it, and before those after it.
type special struct {
	// stamp, unless it is zero, is the one to sign.
	stamp entry.Stamp
	// isMarker means that the step changes nothing. It is drafted at the latest head, and not with stamp.
	isMarker bool
	// isListed means that a row lists the piece that a marker guards.
	isListed bool
	// needs are earlier steps. Unless all are saved, this one is not sent.
	needs []*entry.RecordOp
	// replaces are the pieces that the step writes over, as they were read.
	replaces []state.Record
	// rivalOf are noted creations with the same stamp. Whatever keeps this step out keeps them out too, if they have the same signers.
	rivalOf []noted
}

// A Step is one change, and the line that asks for it, or 0 if the file does not list its assignment.
type Step struct {
	Line int
	Op   *entry.RecordOp
	// Precaution means that the file does not ask for the step. It only
	// keeps out a change whose outcome an earlier run left unknown.
	Precaution bool
	// StandIn means that the step creates or deletes a record which covers some of its row's numbers until the row is saved.
	StandIn bool
	// Refusal is set if it is known already that the step cannot be made. Apply does not send it, and returns this.
	Refusal error
}

func (s Step) createsRow() bool {
	return s.Op.Action == entry.CodeCreateRecord && s.Line > 0 && !s.StandIn
}

// Failed reports whether a step's result leaves work for another run.
// A precaution that is refused for good does not: the change that it was to keep out was there first.
func (s Step) Failed(r client.Result) bool {
	return r.Err != nil && (!s.Precaution || !isTurnedDown(r.Err))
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
	plan := &Plan{
		head: c.Head(), holder: holder.ID, reshaped: map[entry.Name]bool{}, restored: map[entry.Name]bool{},
		special: map[*entry.RecordOp]special{}, standsFor: map[*entry.RecordOp]*entry.RecordOp{},
	}
	sent, err := plan.readUnsettled(c)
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
	sent.leaveUnlisted(found)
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
		options.EmptyCells = KeepFields // not even to overtake a step may an empty cell remove a value
	}

	plan.prune(found, rows)
	plan.pruning = len(plan.Steps)
	plan.restoreAll(found, rows, options)
	edits := plan.edits(found, rows, sent, options)
	var standIns []standIn
	if options.Prune {
		runs := runsOf(existing)
		plan.crossing = crossingRows(slices.Concat(plan.Steps, edits), runs)
		standIns = plan.findStandIns(rows, runs, sent)
		plan.overtakeCreations(sent, sent.unwanted(held, existing, rows, standIns, found), found)
	}
	plan.Steps = append(plan.Steps, edits...)
	plan.addStandIns(standIns)
	plan.guard(sent, found.kept(rows), edits)
	if err := checkAdmissible(plan.Steps, existing); err != nil {
		return nil, err
	}
	if err := checkApproved(ctx, c, plan.Steps, approval.NewRecords(holder, records), options.Signers); err != nil {
		return nil, err
	}
	plan.spareReplaced(ctx, c)
	return plan, nil
}

// edits returns the steps that give the rows their fields, and counts the rows that match already.
func (p *Plan) edits(found matching, rows []Row, sent unsettled, options Options) (steps []Step) {
	for _, row := range rows {
		before := len(steps)
		pieces, want := found.pieces[row.Range], options.selectFields(row)
		for _, piece := range pieces {
			if fields := sent.overtake(piece, want); len(fields) > 0 {
				steps = append(steps, p.step(row.Line, entry.CodeEditRecord, piece.Name, piece.Range, fields))
			}
		}
		if len(pieces) == 0 {
			steps = append(steps, p.step(row.Line, entry.CodeCreateRecord, row.name(), row.Range, p.head.Keeping(want).Map()))
		}
		if len(steps) == before && !p.restored[row.name()] {
			p.Unchanged++
		}
	}
	return steps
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

func (p *Plan) add(line int, action entry.Code, name entry.Name, at number.Range, fields map[string]string) *entry.RecordOp {
	step := p.step(line, action, name, at, fields)
	p.Steps = append(p.Steps, step)
	return step.Op
}

func (p *Plan) addSpecial(line int, action entry.Code, name entry.Name, at number.Range, fields map[string]string, how special) *entry.RecordOp {
	op := p.add(line, action, name, at, fields)
	p.special[op] = how
	return op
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
		if len(found.pieces[row.Range]) == 0 || found.hasLostAPart(row) { // it may be saved before the cuts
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
