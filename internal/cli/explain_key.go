package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/audit/explain"
	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/outfile"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A keySearch gives take each selected change.
type keySearch func(take func(*explain.Act) error) (*explain.Acts, error)

func (f *explainFlags) explainKey(cmd *cobra.Command, c explain.Case, name string) error {
	s, err := c.Outline(f.dir)
	if err != nil {
		return err
	}
	selection, err := f.selection(c, s, name)
	if err != nil {
		return err
	}
	log, err := c.OpenLog(cmd.Context(), f.dir, f.sources)
	if err != nil {
		return err
	}
	search := func(take func(*explain.Act) error) (*explain.Acts, error) {
		return c.Signed(cmd.Context(), s, log, selection, take)
	}
	switch {
	case f.rule != "":
		return f.amend(cmd, c, search)
	case command.WantsJSON(cmd):
		return writeActsJSON(cmd.OutOrStdout(), search)
	}
	w := bufio.NewWriterSize(cmd.OutOrStdout(), 1<<16)
	printer := f.printer(c, w)
	acts, err := search(func(act *explain.Act) error {
		printer.Act(act)
		return nil
	})
	if err == nil {
		printer.Acts(acts)
	}
	return errors.Join(err, w.Flush())
}

func (f *explainFlags) selection(c explain.Case, s *state.State, name string) (selection explain.Selection, err error) {
	selection.From, selection.To = f.from, f.to
	if selection.Key, err = c.FindKey(s, name); err != nil {
		return selection, err
	}
	if f.since != "" {
		if selection.Since, err = explain.ParseTime(f.since, false); err != nil {
			return selection, fmt.Errorf("--since: %w", err)
		}
		if selection.Since.After(c.Time) {
			return selection, fmt.Errorf("--since %s is after the audit, which was %s: check it, or audit again",
				f.since, explain.During(audit.Period{After: c.Time, Before: c.Time}))
		}
	}
	if f.until != "" {
		if selection.Until, err = explain.ParseTime(f.until, true); err != nil {
			return selection, fmt.Errorf("--until: %w", err)
		}
	}
	if f.until != "" && selection.Until.Before(selection.Since) || f.to > 0 && f.to < f.from || f.from > c.Head.Size {
		return selection, fmt.Errorf("the selection ends before it begins: check it against the log's %d entries", c.Head.Size)
	}
	if selection.Ops, err = each(f.ops, explain.ParseOp); err != nil {
		return selection, fmt.Errorf("--op: %w", err)
	}
	for _, holder := range f.holders {
		ids := c.Named(s, holder)
		if len(ids) == 0 {
			return selection, fmt.Errorf("--holder: no holder has the handle or identity %.80q", holder)
		}
		selection.Holders = append(selection.Holders, ids...)
	}
	return selection, nil
}

// writeActsJSON writes one object, however long its list is. The list waits in a
// temporary file, so that a failure half way leaves no half of an object.
func writeActsJSON(out io.Writer, search keySearch) error {
	list, err := os.CreateTemp("", "cadastre-explain-")
	if err != nil {
		return err
	}
	defer list.Close()
	if err := os.Remove(list.Name()); err != nil {
		return err
	}
	w := bufio.NewWriterSize(list, 1<<16)
	separator := ""
	acts, err := search(func(act *explain.Act) error {
		b, err := json.Marshal(act)
		if err == nil {
			_, err = fmt.Fprintf(w, "%s%s", separator, b)
		}
		separator = ","
		return err
	})
	if err != nil {
		return err
	}
	sum, err := json.Marshal(acts)
	if err := errors.Join(err, w.Flush()); err != nil {
		return err
	}
	if _, err := list.Seek(0, io.SeekStart); err != nil {
		return err
	}
	fmt.Fprintf(out, `%s,"changes":[`, sum[:len(sum)-1])
	if _, err := io.Copy(out, list); err != nil {
		return err
	}
	_, err = io.WriteString(out, "]}\n")
	return err
}

func (f *explainFlags) voidEntry(cmd *cobra.Command, c explain.Case, index uint64) error {
	act := &explain.Act{Index: index}
	if skipped := c.Skipped(index); skipped != nil {
		act.Class = skipped.Class
		act.Partly = len(skipped.Skipped) > 0
	}
	return f.amend(cmd, c, func(take func(*explain.Act) error) (*explain.Acts, error) { return nil, take(act) })
}

// amend adds to the ruling, and audits again under it. The search sums up nothing if no key was asked about.
func (f *explainFlags) amend(cmd *cobra.Command, c explain.Case, search keySearch) error {
	chain := c.Chain()
	if chain == nil {
		return fmt.Errorf("the findings in %s are of an earlier release: run the audit again first", f.dir)
	}
	ruling, err := readText(f.ruling, maxEvidence, audit.ParseDraft)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := outfile.Check(f.ruling); err != nil {
		return err
	}
	drafter := c.NewDrafter(explain.Rule(f.rule), &ruling)
	acts, err := search(drafter.Add)
	if err != nil {
		return err
	}
	var key sig.PublicKey
	if acts != nil {
		key = acts.Key
	}
	did, err := drafter.Amend(key)
	if err != nil {
		return err
	}
	a := &audit.Auditor{
		Chain:   chain,
		Dir:     f.dir,
		Draft:   ruling,
		NoSeals: true,
		Client:  cosign.NewClient(nil),
		Log:     progress.New(cmd.ErrOrStderr()),
	}
	a.Sources.Locations = f.sources
	for _, location := range c.Locations {
		if (audit.Sources{Locations: []string{location}}).Check() == nil { // or else it has moved
			a.Sources.Locations = append(a.Sources.Locations, location)
		}
	}
	// The file is written last, so that it never holds a ruling that the audit refuses.
	findings, err := auditInDir(cmd.Context(), a, a.Run)
	if err != nil {
		return err
	}
	if r := findings.Refusal; r != nil && r.Cause == audit.UnmatchedRuling {
		return r
	}
	file, err := json.MarshalIndent(ruling, "", "  ")
	if err != nil {
		return err
	}
	if err := outfile.Write(f.ruling, append(file, '\n'), 0o644); err != nil {
		return err
	}
	c = explain.NewCase(findings)
	impact := c.Impact()
	return output(cmd, struct {
		*explain.Acts
		Ruling          string          `json:"ruling"`
		Effect          *explain.Impact `json:"effect"`
		StolenApprovals int             `json:"stolen_approvals"`
		Refusal         *audit.Refusal  `json:"refusal,omitempty"`
	}{acts, f.ruling, impact, findings.StolenApprovals, findings.Refusal}, func(w io.Writer) {
		printer := f.printer(c, w)
		if acts != nil {
			printer.Acts(acts)
		}
		fmt.Fprintf(w, "\nWrote %s. %s\n\nIts effect:\n", f.ruling, did)
		impact.WriteText(w, printer.Most)
		if n := findings.StolenApprovals; n > 0 {
			fmt.Fprintf(w, "LEFT STANDING: %s that a stolen key only approved. If one must fall, ask about its index with --rule void.\n",
				explain.Plural(n, "change"))
			printer.Brief(c.LeftStanding())
		}
		if r := findings.Refusal; r != nil {
			fmt.Fprintf(w, "A recovery now would be %v\n", r)
		}
		fmt.Fprintf(w, "\nNothing is stopped or decided yet. Once the trustees agree with it, give cadastre recover --ruling %s\n", quoteWord(f.ruling))
	})
}
