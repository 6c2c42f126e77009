package assign

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// mostProblems is how many are listed at once.
const mostProblems = 20

// A PublicField is a field that a plan writes to the public, permanent log.
type PublicField = fields.PublicField

// checkEdits stops a plan that would write a value which readers cannot use, or
// that would remove or publish something without having been told to. It looks
// only at what the rows change, so what the registry already holds stops nothing.
func checkEdits(edits []Row, options Options) ([]PublicField, error) {
	var problems []error
	var disclosure fields.Disclosure
	var removals []string
	names := map[string]bool{}
	for _, edit := range edits {
		for _, name := range slices.Sorted(maps.Keys(edit.Fields)) {
			value := edit.Fields[name]
			if value == "" {
				removals = append(removals, fmt.Sprintf("%q on line %d", name, edit.Line))
				continue
			}
			disclosure.Add(fields.Numbers, name, value)
			if !names[name] {
				names[name] = true
				if err := fields.CheckName(name); err != nil {
					problems = append(problems, fmt.Errorf("column %q: %w", name, err))
				}
			}
			if err := fields.CheckTyped(name, value); err != nil && len(problems) < mostProblems {
				problems = append(problems, fmt.Errorf("line %d: %w", edit.Line, err))
			}
		}
	}
	if len(removals) > 0 && options.EmptyCells != RemoveFields {
		problems = append(problems, fmt.Errorf("%d empty cell(s) stand where the registry has a value, such as %s: choose with --empty-cells keep or --empty-cells remove",
			len(removals), removals[0]))
	}
	if personal := strings.Join(disclosure.Unaccepted(options.Publish), ","); personal != "" {
		problems = append(problems, fmt.Errorf("the log is public and nothing in it can be erased, and these columns are not known as public fields, or hold personal data: leave them out with --omit %s, or publish them with --publish %[1]s", personal))
	}
	return disclosure.Fields(), errors.Join(problems...)
}

// checkAdmissible puts the rows' steps to the leader's own checks of routing fields and of size.
func checkAdmissible(steps []Step, existing []state.Record) error {
	type place struct {
		entry.Name
		at number.Range
	}
	stored := map[place]map[string]string{}
	for _, piece := range existing {
		stored[place{piece.Name, piece.Range}] = piece.Fields
	}
	for _, step := range steps {
		op, is := step.Op, map[string]string{}
		was := stored[place{op.Name, op.Addresses}]
		maps.Copy(is, was)
		for name, value := range op.Fields.All() {
			if err := routes.Check(op.Name, name, value); err != nil {
				return fmt.Errorf("line %d: %w", step.Line, err)
			}
			is[name] = value
		}
		if rules.Outgrows(entry.NewFields(was), entry.NewFields(is)) {
			return fmt.Errorf("line %d: its record would have more than %d bytes of fields; shorten them", step.Line, rules.MaxTable)
		}
		if err := (&entry.Change{Op: op}).Check(); err != nil {
			return fmt.Errorf("line %d: %w", step.Line, err)
		}
	}
	return nil
}

// checkPruned stops a plan that would put one bare number in the place of an assignment
// which starts there, as if the file had lost its column of lengths.
func checkPruned(found matching, rows []Row) error {
	pruned := map[number.Range]number.Range{}
	for _, piece := range found.pruned {
		pruned[number.Single(piece.Range.Family, piece.Range.First)] = piece.Range
	}
	for _, row := range rows {
		if was, ok := pruned[row.Range]; ok && row.Bare && len(found.pieces[row.Range]) == 0 {
			return fmt.Errorf("line %d: its range is the one number %s, so pruning would delete %s, which starts there; %s", row.Line, row.Range, was, spellOut(row.Range))
		}
	}
	return nil
}

// checkApproved stops a plan with a step that the leader would refuse for want of the registrar's
// signature, since by then a pruning would have deleted what that step was to replace.
func checkApproved(ctx context.Context, c *client.Client, steps []Step, registry fields.Registry, keys []sig.PublicKey) error {
	for _, step := range steps {
		what := fields.RecordApproval(registry, step.Op)
		if what == "" {
			continue
		}
		pool, err := c.Holder(ctx, entry.Pool.String())
		if err != nil {
			return err
		}
		isRegistrar := func(contact state.Contact) bool {
			return contact.Roles&entry.RoleTransfer != 0 && slices.Contains(keys, contact.Key)
		}
		if slices.ContainsFunc(pool.Contacts, isRegistrar) || signers.Quorum(c.Chain().Current(), keys) {
			return nil
		}
		return fmt.Errorf(`line %d: %s also needs the signature of a current registrar key; correct the row, or first draft it for the registrar with "record create" or "record edit", and --out`, step.Line, what)
	}
	return nil
}

// selectFields returns the fields of a row, without those that the options leave alone.
func (o Options) selectFields(row Row) map[string]string {
	want := maps.Clone(row.Fields)
	maps.DeleteFunc(want, func(name, value string) bool {
		return slices.Contains(o.Omit, name) || value == "" && o.EmptyCells == KeepFields
	})
	return want
}

// normalised returns the options with their names as the columns have them. A
// name to omit must be a column, or a slip would publish what it was to hide.
func (o Options) normalised(rows []Row) (Options, error) {
	if !slices.Contains([]EmptyCells{"", KeepFields, RemoveFields}, o.EmptyCells) {
		return o, fmt.Errorf("empty cells can %s or %s their fields, not %.40q", KeepFields, RemoveFields, o.EmptyCells)
	}
	o.Omit, o.Publish = columnNames(o.Omit), columnNames(o.Publish)
	for _, name := range o.Omit {
		isColumn := func(row Row) bool {
			_, ok := row.Fields[name]
			return ok
		}
		if len(rows) > 0 && !slices.ContainsFunc(rows, isColumn) {
			return o, fmt.Errorf("there is no column %.80q to omit", name)
		}
	}
	return o, nil
}

// A placed range is one that must nest with the others. One that
// is in the registry already has a line only if the file lists some of it.
type placed struct {
	Line       int
	Range      number.Range
	inRegistry bool
}

// checkRows finds what the leader would refuse halfway through.
func checkRows(held []number.Range, rows []placed) error {
	slices.SortFunc(rows, func(a, b placed) int { return a.Range.Compare(b.Range) })
	var problems []error
	var around []placed // the rows that contain the next one's start, outermost first
	for _, row := range rows {
		for len(held) > 0 && !held[0].Overlaps(row.Range) && held[0].Compare(row.Range) < 0 {
			held = held[1:]
		}
		if !row.inRegistry && (len(held) == 0 || !held[0].Contains(row.Range)) {
			problems = append(problems, fmt.Errorf("line %d: the holder does not hold all of %s", row.Line, row.Range))
		}
		around = slices.DeleteFunc(around, func(outer placed) bool { return !outer.Range.Overlaps(row.Range) })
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

func (r placed) describe() string {
	if r.Line == 0 {
		return fmt.Sprintf("%s (in the registry)", r.Range)
	}
	return fmt.Sprintf("%s (line %d)", r.Range, r.Line)
}
