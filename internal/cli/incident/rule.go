package incident

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/disputes"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

type ruleFlags struct {
	explainFlags
	stolen, except, void []string
}

func ruleCommand() *cobra.Command {
	var f ruleFlags
	cmd := &cobra.Command{
		Use:   "rule --dir DIR --ruling FILE [DISPUTE | DIRECTORY]...",
		Short: "Draft a ruling from members' disputes, keys and entries, and try it",
		Long: `Add members' disputes, and any keys and entries, to a ruling's file, and audit under it.

Each dispute is checked against the log. A thief could have signed it, so it is held back
until you confirm it and give it with --accept. The command shows what the step changed, and what
still stands with those who gained. Nothing is stopped or decided.

--stolen, --except and --void repeat, take lists with commas, and read @FILE. Name a key by its
first 8 digits or more. No dispute reverses a decision that the ruling has.
The exit status is 6 if a dispute was held back, refused or overruled.`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "", "the audit's `directory`")
	flags.StringVar(&f.ruling, "ruling", "", "the ruling's `file`, which is made or added to")
	flags.StringArrayVar(&f.accept, "accept", nil, "take the dispute in this `file` even if it would be held back (repeatable)")
	flags.StringArrayVar(&f.stolen, "stolen", nil, "`KEY@INDEX`: the key is stolen from that entry on")
	flags.StringArrayVar(&f.except, "except", nil, "`KEY@INDEX`: that change is genuine, although the key is stolen")
	flags.StringArrayVar(&f.void, "void", nil, "undo the change at this `index`, and leave its keys good")
	flags.StringVar(&f.questions, "questions", "", "write what is left to ask each holder to this `file`, one a line")
	flags.StringArrayVar(&f.sources, "source", nil, "another copy of the log, if the audit's have moved (repeatable)")
	flags.BoolVar(&f.all, "all", false, "do not shorten long lists")
	command.Require(cmd, "dir", "ruling")
	cmd.PreRunE = flagset.RefuseEmpty
	return cmd
}

// A rulingStep is the result of one run.
type rulingStep struct {
	*triedRuling
	QuarantineRoot entry.Hash          `json:"quarantine_root"`
	Step           *explain.Step       `json:"step"`
	Disputes       disputes.Statements `json:"disputes,omitempty"`
	Leads          *leads.Leads        `json:"leads"`
	Claimed        []*claimedLoss      `json:"claimed_since,omitempty"`
	LaterStarts    []laterStart        `json:"later_starts,omitempty"`
}

func (f *ruleFlags) run(cmd *cobra.Command, paths []string) error {
	if len(paths)+len(f.accept)+len(f.stolen)+len(f.except)+len(f.void) == 0 {
		return errors.New("give disputes, or --stolen, --except or --void; cadastre explain leads: says whom to ask")
	}
	files, err := readDisputes(paths, f.accept)
	if err := errors.Join(err, outfile.Check(f.questions)); err != nil {
		return err
	}
	before, draft, err := f.open(cmd)
	if err != nil {
		return err
	}
	given, err := f.readStep(cmd, before)
	if err != nil {
		return err
	}
	var step rulingStep
	decided := given.Beyond(draft)
	after, err := f.settle(cmd, &step, before, draft, given, files)
	if err != nil {
		return err
	}
	step.Disputes.CautionIfFallen(step.after)
	overruled := step.Disputes.CautionIfOverruled(draft, decided)
	step.QuarantineRoot, step.Step = step.after.QuarantineRoot, explain.StepBetween(before.Case, step.after)
	if step.Leads, err = f.followLeads(cmd, after, &step); err != nil {
		return fmt.Errorf("%s is written, but its leads could not be followed: %w", f.ruling, err)
	}
	if err := output.Print(cmd, step, func(w io.Writer) { f.writeStep(w, &step) }); err != nil {
		return err
	}
	if left := len(step.Disputes.With(disputes.Held, disputes.Refused)); left > 0 {
		return command.Unfinished("the ruling leaves out " + explain.Plural(left, "dispute") + ", held back or refused")
	}
	if overruled > 0 {
		return command.Unfinished("an earlier decision overrules part of " + explain.Plural(overruled, "accepted dispute") + ": see OVERRULED")
	}
	return nil
}

// settle amends the draft and tries it, until the files add nothing under it, and returns the last case. One pass is not
// enough: an exception can bring back a key that a file calls stolen, and a disowned change can outlast its key's theft.
func (f *ruleFlags) settle(cmd *cobra.Command, step *rulingStep, in inquiry, draft *ruling.Draft, given disputes.Step, files []disputes.File) (inquiry, error) {
	for tried := map[string]bool{}; ; {
		weighed, err := disputes.Weigh(cmd.Context(), in.Case, in.state, in.log, draft, files)
		if err != nil {
			return in, err
		}
		if step.Disputes == nil {
			step.Disputes = weighed
		}
		for i, st := range weighed {
			if st.Outcome != disputes.Refused && !draft.Covers(st.Ruling) {
				step.Disputes[i] = st
			}
		}
		voids, err := weighed.Amend(draft, given, in.Case)
		if err != nil {
			return in, err
		}
		text, err := json.Marshal(draft)
		if err != nil || tried[string(text)] {
			return in, err
		}
		tried[string(text)] = true
		if step.triedRuling, err = f.tryRuling(cmd, in.Case, draft, voids); err != nil {
			return in, err
		}
		if in, err = f.inquire(cmd, step.after); err != nil {
			return in, fmt.Errorf("%s is written, but may be incomplete, so run this again: %w", f.ruling, err)
		}
	}
}

// open returns the ruling so far, and the case under it. The last audit may have tried another
// ruling, such as one that was thrown away for a false dispute, and that must not bear on this one.
func (f *ruleFlags) open(cmd *cobra.Command) (in inquiry, draft *ruling.Draft, err error) {
	c, err := explain.Open(f.dir)
	if err != nil {
		return in, nil, err
	}
	if draft, err = f.openRuling(cmd, c); err != nil {
		return in, nil, err
	}
	if draft.NamesTheSame(c.Ruling) {
		// A run that was killed may have left the files of two audits.
		if in, err = f.inquire(cmd, c); err == nil {
			return in, draft, nil
		}
	}
	found, err := f.auditAgain(cmd, c, *draft)
	if err != nil {
		return in, nil, err
	}
	if !found.Replayed {
		return in, nil, found.Refusal
	}
	in, err = f.inquire(cmd, explain.NewCase(found))
	return in, draft, err
}

// readStep reads the flags. It is called once, since a flag may name a pipe.
func (f *ruleFlags) readStep(cmd *cobra.Command, in inquiry) (step disputes.Step, err error) {
	findKey := in.KeysByDigits(in.state)
	named := func(name string) (sig.PublicKey, error) { return findKey(strings.TrimPrefix(name, explain.KeyPrefix)) }
	stolen, badStolen := input.ReadKeysAt("stolen", f.stolen, named)
	for _, item := range stolen {
		if slices.ContainsFunc(step.Stolen, func(t rules.Theft) bool { return t.Key == item.Key && t.From != item.Index }) {
			return step, fmt.Errorf("--stolen: %s is given with two starts: choose one", item.Key)
		}
		step.Stolen = append(step.Stolen, rules.Theft{Key: item.Key, From: item.Index})
	}
	excepted, badExcept := input.ReadKeysAt("except", f.except, named)
	for _, item := range excepted {
		i := slices.IndexFunc(step.Except, func(t rules.Theft) bool { return t.Key == item.Key })
		if i < 0 {
			i, step.Except = len(step.Except), append(step.Except, rules.Theft{Key: item.Key})
		}
		step.Except[i].Except = append(step.Except[i].Except, item.Index)
	}
	step.TakenBack = f.takenBack
	step.Void, err = f.voids(cmd, in)
	return step, errors.Join(badStolen, badExcept, err)
}

func (f *ruleFlags) voids(cmd *cobra.Command, in inquiry) ([]rules.Void, error) {
	indexes, err := input.ReadIndexes(f.void)
	if err := errors.Join(err, input.CheckUngrouped(f.void, in.Head.Size)); err != nil {
		return nil, fmt.Errorf("--void: %w", err)
	}
	logged, err := in.ChangesAt(cmd.Context(), in.log, indexes)
	if err != nil {
		return nil, err
	}
	var voids []rules.Void
	for _, index := range indexes {
		if logged[index] == nil {
			return nil, fmt.Errorf("--void: the audited log has no change at entry %d", index)
		}
		voids = append(voids, rules.Void{Index: index, ID: logged[index].ID()})
	}
	return voids, nil
}

func (f *ruleFlags) followLeads(cmd *cobra.Command, in inquiry, step *rulingStep) (*leads.Leads, error) {
	step.Claimed = findClaimedLosses(in)
	found, err := leads.Follow(cmd.Context(), in.Case, in.state, in.log, leads.Options{Confirmed: step.Disputes.Confirmed()})
	if err != nil {
		return nil, err
	}
	if step.LaterStarts, err = findLaterStarts(cmd.Context(), in); err != nil {
		return nil, err
	}
	step.Disputes.AddQuestions(found)
	return found, f.writeQuestions(found)
}

func (f *ruleFlags) writeStep(w io.Writer, step *rulingStep) {
	fmt.Fprintf(w, "Wrote %s, with %s and %s voided by name.\n", output.Printable(f.ruling),
		explain.Plural(len(step.after.Ruling.Stolen), "stolen key"), explain.Plural(len(step.after.Ruling.Void), "change"))
	if step.spared > 0 {
		fmt.Fprintln(w, step.sparedInWords())
	}
	if len(step.Disputes) > 0 {
		fmt.Fprintln(w, step.Disputes.Sentence())
	}
	fmt.Fprintln(w, step.Step)
	writeLaterStarts(w, step.LaterStarts)
	printer := f.printer(step.after, w)
	printer.Most = f.most(6)
	step.Leads.WriteSummary(w)
	step.Disputes.WriteText(w, printer.Most)
	fmt.Fprintln(w, "\nThe whole ruling's effect:")
	step.writeEffect(printer)
	f.writeClaimedLosses(w, step.Claimed)
	step.Leads.WriteLists(w, printer.Most)
	fmt.Fprintln(w)
	f.writeWhomToAsk(w, step.Leads)
	step.writeNext(w)
}

// A laterStart is where a theft from entry 0 could begin, and still take every signature of its key.
// A ruling that reaches entry 0 leaves no base to start from, so each trustee must download the whole log.
type laterStart struct {
	Key  sig.PublicKey `json:"key"`
	From uint64        `json:"from"`
}

var errFound = errors.New("found")

func findLaterStarts(ctx context.Context, in inquiry) (starts []laterStart, _ error) {
	if len(in.Missing) > 0 { // The key may have signed one of those.
		return nil, nil
	}
	for _, theft := range in.Ruling.Stolen {
		if theft.From > 0 {
			continue
		}
		start := laterStart{theft.Key, in.Head.Size}
		_, err := in.Signed(ctx, in.state, in.log, explain.Selection{Key: theft.Key}, func(first *explain.Act) error {
			start.From = first.Index
			return errFound
		})
		if err != nil && !errors.Is(err, errFound) {
			return nil, err
		}
		starts = append(starts, start)
	}
	return starts, nil
}

func writeLaterStarts(w io.Writer, starts []laterStart) {
	for _, start := range starts {
		fmt.Fprintf(w, "A theft from entry 0 has every trustee download the whole log. This key signed nothing before entry %d, so consider --stolen %s@%[1]d\n", start.From, start.Key)
	}
}
