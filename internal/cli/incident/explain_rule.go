package incident

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/rules"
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
	ruling, err := f.openRuling(cmd, c)
	if err != nil {
		return err
	}
	var before rules.Ruling // the last audit may have tried another ruling
	for _, theft := range ruling.Stolen {
		if theft.From != nil {
			before.Stolen = append(before.Stolen, rules.Theft{Key: theft.Key, From: *theft.From})
		}
	}
	drafter := c.NewDrafter(explain.Rule(f.rule), ruling)
	acts, err := search(drafter.Add)
	if err != nil {
		return err
	}
	did, err := drafter.Amend(acts)
	if err != nil {
		return err
	}
	ruling.KeepCertified(c.Chain().Effects(), before)
	tried, err := f.tryRuling(cmd, c, ruling, drafter.Voids())
	if err != nil {
		return err
	}
	if tried.spared > 0 {
		did = fmt.Sprintf("The ruling voids %d change(s) by name. %s", len(ruling.Void), tried.sparedInWords())
	}
	return output.Print(cmd, struct {
		*explain.Acts
		*triedRuling
	}{acts, tried}, func(w io.Writer) {
		printer := f.printer(tried.after, w)
		if acts != nil {
			printer.Acts(acts)
		}
		fmt.Fprintf(w, "\nWrote %s. %s\n\nIts effect:\n", f.ruling, did)
		tried.writeEffect(printer)
		fmt.Fprintln(w)
		printer.Next("For what still stands with those who gained", allLeads)
		tried.writeNext(w)
	})
}

// openRuling reads the ruling that a command is to amend, which need not exist yet.
func (f *explainFlags) openRuling(cmd *cobra.Command, c explain.Case) (*ruling.Draft, error) {
	if err := f.checkHasChain(c); err != nil {
		return nil, err
	}
	draft, err := input.ReadText(f.ruling, input.MaxEvidence, ruling.ParseDraft)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := cmp.Or(outfile.Check(f.ruling), draft.CheckIsNew(c.Chain().Effects())); err != nil {
		return nil, fmt.Errorf("%s: %w", f.ruling, err)
	}
	noted, _ := audit.ReadTriedRuling(f.dir, false) // Note reports damage
	f.takenBack = noted.TakenBack
	if draft.RulesOnChanges() {
		if noted, err = f.given(cmd, c, draft).Note(f.dir, false); err != nil {
			return nil, err
		}
		draft, f.takenBack = noted.Draft, noted.BarsToDisputes(c.Chain().Effects())
	}
	f.inFile = draft.Clone()
	return &draft, nil
}

func (f *explainFlags) given(cmd *cobra.Command, c explain.Case, draft ruling.Draft) audit.Given {
	return audit.Given{Draft: draft, File: f.ruling, Epoch: c.Chain().Current().Number, Certified: c.Chain().Effects(), Log: progress.New(cmd.ErrOrStderr())}
}

// noteAmended records a draft that is about to replace the one in the file, and marks the starts in it that the trustees have chosen.
func (f *explainFlags) noteAmended(cmd *cobra.Command, c explain.Case, draft *ruling.Draft) error {
	given := f.given(cmd, c, *draft)
	given.Amended = &f.inFile
	noted, err := given.Note(f.dir, false)
	if err != nil {
		return err
	}
	noted.WarnOfLoss(given, given.Log.Printf)
	*draft, f.inFile = noted.Draft, noted.Draft.Clone()
	return nil
}

func (f *explainFlags) checkHasChain(c explain.Case) error {
	if c.Chain() == nil {
		return fmt.Errorf("the findings in %s are of an earlier release: run the audit again first", f.dir)
	}
	return nil
}

// A triedRuling is what an audit found under an amended ruling.
type triedRuling struct {
	Ruling          string            `json:"ruling"`
	Effect          *explain.Impact   `json:"effect"`
	StolenApprovals int               `json:"stolen_approvals"`
	Refusal         *findings.Refusal `json:"refusal,omitempty"`

	after  explain.Case
	spared int
}

// tryRuling audits under a draft to which voids were just added. The file is written last, so that it never holds a ruling that the audit refuses.
func (f *explainFlags) tryRuling(cmd *cobra.Command, c explain.Case, draft *ruling.Draft, voids []rules.Void) (*triedRuling, error) {
	if err := draft.CheckIsNew(c.Chain().Effects()); err != nil {
		return nil, err
	}
	found, err := f.auditAgain(cmd, c, *draft)
	if err != nil {
		return nil, err
	}
	spared := explain.SpareCopies(draft, voids, c, explain.NewCase(found))
	for key, pages := range found.UnexceptedPages {
		draft.TheftOf(key).AddExceptions(pages...)
	}
	if spared+len(found.UnexceptedPages) > 0 {
		if found, err = f.auditAgain(cmd, c, *draft); err != nil {
			return nil, err
		}
	}
	if r := found.Refusal; r != nil && r.Cause == findings.UnmatchedRuling {
		return nil, r
	}
	after := explain.NewCase(found)
	if !found.Replayed { // Nothing shows what the step would do.
		return nil, found.Refusal
	}
	if err := explain.CheckVoids(voids, c, after); err != nil {
		return nil, err
	}
	if draft.RulesOnChanges() {
		if err := f.noteAmended(cmd, c, draft); err != nil {
			return nil, err
		}
	}
	file, err := json.MarshalIndent(draft, "", "  ")
	if err != nil {
		return nil, err
	}
	return &triedRuling{f.ruling, after.Impact(), found.StolenApprovals, found.Refusal, after, spared}, outfile.Write(f.ruling, append(file, '\n'), 0o644)
}

func (t *triedRuling) sparedInWords() string {
	return fmt.Sprintf("It leaves out %d that fall anyway, since a void of each would also undo a copy that other keys signed.", t.spared)
}

func (t *triedRuling) writeEffect(p explain.Printer) {
	t.Effect.WriteText(p.W, p.Most)
	t.after.WriteRevived(p.W)
	if t.StolenApprovals > 0 {
		fmt.Fprintf(p.W, "LEFT STANDING: %s that a stolen key only approved. If one must fall, give its index to cadastre rule --void.\n",
			explain.Plural(t.StolenApprovals, "change"))
		p.Brief(t.after.LeftStanding())
	}
	if t.Refusal != nil {
		fmt.Fprintf(p.W, "A recovery now would be %v\n", t.Refusal)
	}
}

func (t *triedRuling) writeNext(w io.Writer) {
	fmt.Fprintf(w, "Nothing is stopped or decided yet. Once the trustees agree with it, give cadastre recover --ruling %s\n", output.QuoteWord(t.Ruling))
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
	if err := flagset.Certificates(certificates).Read(&a.Sources); err != nil {
		return nil, err
	}
	return auditInDir(cmd.Context(), a)
}
