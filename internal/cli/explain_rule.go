package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/outfile"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/sig"
)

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
	if c.Chain() == nil {
		return fmt.Errorf("the findings in %s are of an earlier release: run the audit again first", f.dir)
	}
	ruling, err := readText(f.ruling, maxEvidence, ruling.ParseDraft)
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
	// The file is written last, so that it never holds a ruling that the audit refuses.
	found, err := f.auditAgain(cmd, c, ruling)
	if err != nil {
		return err
	}
	if spared := drafter.SpareCopies(c, explain.NewCase(found)); spared > 0 {
		did = fmt.Sprintf("The ruling voids %d change(s) by name. It leaves out %d that fall anyway, since a copy of each stands on other signatures.", len(ruling.Void), spared)
		found, err = f.auditAgain(cmd, c, ruling)
		if err != nil {
			return err
		}
	}
	if r := found.Refusal; r != nil && r.Cause == findings.UnmatchedRuling {
		return r
	}
	file, err := json.MarshalIndent(ruling, "", "  ")
	if err != nil {
		return err
	}
	if err := outfile.Write(f.ruling, append(file, '\n'), 0o644); err != nil {
		return err
	}
	c = explain.NewCase(found)
	impact := c.Impact()
	return output(cmd, struct {
		*explain.Acts
		Ruling          string            `json:"ruling"`
		Effect          *explain.Impact   `json:"effect"`
		StolenApprovals int               `json:"stolen_approvals"`
		Refusal         *findings.Refusal `json:"refusal,omitempty"`
	}{acts, f.ruling, impact, found.StolenApprovals, found.Refusal}, func(w io.Writer) {
		printer := f.printer(c, w)
		if acts != nil {
			printer.Acts(acts)
		}
		fmt.Fprintf(w, "\nWrote %s. %s\n\nIts effect:\n", f.ruling, did)
		impact.WriteText(w, printer.Most)
		found.WriteRevived(w)
		if n := found.StolenApprovals; n > 0 {
			fmt.Fprintf(w, "LEFT STANDING: %s that a stolen key only approved. If one must fall, ask about its index with --rule void.\n",
				explain.Plural(n, "change"))
			printer.Brief(c.LeftStanding())
		}
		if r := found.Refusal; r != nil {
			fmt.Fprintf(w, "A recovery now would be %v\n", r)
		}
		fmt.Fprintf(w, "\nNothing is stopped or decided yet. Once the trustees agree with it, give cadastre recover --ruling %s\n", quoteWord(f.ruling))
	})
}

// auditAgain repeats the audit of c under a draft ruling, on the same evidence and any new sources.
func (f *explainFlags) auditAgain(cmd *cobra.Command, c explain.Case, ruling ruling.Draft) (*findings.Findings, error) {
	a, err := audit.Again(c.Findings, ruling, f.sources...)
	if err != nil {
		return nil, err
	}
	a.Dir = f.dir
	a.Client, a.Log = cosign.NewClient(nil), progress.New(cmd.ErrOrStderr())
	// A certificate that has moved changes no verdict: an audit that needs it is refused, and says so.
	certificates := slices.DeleteFunc(slices.Clone(c.Inputs.Certificates), func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	})
	if err := certificateFlag(certificates).read(&a.Sources); err != nil {
		return nil, err
	}
	return auditInDir(cmd.Context(), a, a.Run)
}
