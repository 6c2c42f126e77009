package incident

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/disputes"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/state"
)

// allLeads is the question about what still stands with those who gained.
const allLeads = "leads:"

// An inquiry is a case with all that leads and disputes are worked out from.
type inquiry struct {
	explain.Case
	state *state.State
	log   explain.Log
}

func (f *explainFlags) inquire(cmd *cobra.Command, c explain.Case) (in inquiry, err error) {
	in.Case = c
	if err := c.Unfold(); err != nil {
		return in, err
	}
	if in.state, err = c.Outline(f.dir); err != nil {
		return in, err
	}
	in.log, err = c.OpenLog(cmd.Context(), f.dir, f.sources)
	return in, err
}

func (f *explainFlags) explainLeads(cmd *cobra.Command, c explain.Case) error {
	if slices.ContainsFunc([]string{"since", "until", "to", "op", "rule"}, cmd.Flags().Changed) {
		return errors.New(allLeads + " is narrowed only by --from and --holder, and cadastre rule acts on it")
	}
	files, err := readDisputes(f.disputes, f.accept)
	if err := errors.Join(err, outfile.Check(f.questions), f.checkHasChain(c)); err != nil {
		return err
	}
	in, err := f.inquire(cmd, c)
	if err != nil {
		return err
	}
	options, err := f.leadOptions(cmd, in)
	if err != nil {
		return err
	}
	statements, err := disputes.Weigh(cmd.Context(), c, in.state, in.log, new(ruling.DraftOf(c.Ruling)), files)
	if err != nil {
		return err
	}
	options.Confirmed = statements.Confirmed()
	found, err := leads.Follow(cmd.Context(), c, in.state, in.log, options)
	if err == nil {
		statements.AddQuestions(found)
		err = f.writeQuestions(found)
	}
	if err != nil {
		return err
	}
	return output.Print(cmd, found, func(w io.Writer) {
		found.WriteSummary(w)
		found.WriteLists(w, f.most(10))
		fmt.Fprintln(w)
		if len(statements) > 0 {
			fmt.Fprintln(w, statements.Sentence())
		}
		f.writeWhomToAsk(w, found)
	})
}

func (f *explainFlags) leadOptions(cmd *cobra.Command, in inquiry) (options leads.Options, err error) {
	if f.from > in.Head.Size {
		return options, fmt.Errorf("--from %d is past the log's %d entries", f.from, in.Head.Size)
	}
	if cmd.Flags().Changed("from") {
		options.From = max(f.from, 1) // Entry 0 is the founding record, and 0 means the default.
	}
	options.Holders, err = f.namedHolders(in.Case, in.state)
	return options, err
}

func (f *explainFlags) writeQuestions(found *leads.Leads) error {
	if f.questions == "" {
		return nil
	}
	return outfile.Write(f.questions, found.Questions(), 0o644)
}

// writeWhomToAsk says what to do about the leads.
func (f *explainFlags) writeWhomToAsk(w io.Writer, found *leads.Leads) {
	if len(found.Ask) == 0 {
		fmt.Fprintln(w, "The leads leave nobody to ask. A stolen key that gave nothing to a suspect leaves no lead, so have every member look with cadastre watch.")
		return
	}
	list := "Add --questions FILE to get the whole list."
	next := []string{"rule", "--dir", f.dir, "--ruling", cmp.Or(f.ruling, "ruling.json")}
	if f.questions != "" {
		list = output.Printable(f.questions) + " has what to ask each."
		next = append(next, "--questions", f.questions) // or the file would go stale
	}
	fmt.Fprintf(w, "Next, ask %s to look with cadastre watch, and to answer with cadastre dispute. %s\nPut the answers in a directory, and run:\n  %s ANSWERS\n",
		explain.Plural(len(found.Ask), "holder"), list, output.CommandLine(next...))
}
