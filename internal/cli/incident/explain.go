package incident

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/state"
)

type explainFlags struct {
	dir     string
	sources []string
	all     bool

	since, until string
	from, to     uint64
	ops, holders []string

	rule, ruling string
	// inFile is the ruling as the command last read or wrote it.
	inFile ruling.Draft
	// takenBack is as the directory had it when the ruling was read.
	takenBack ruling.TakenBack

	questions string
	disputes  []string
	accept    []string
}

// allHolders is the question about every holder that the findings touch.
const allHolders = "holder:"

// selectors are the flags that choose among a key's changes.
var selectors = []string{"since", "until", "from", "to", "op", "holder"}

func explainCommand() *cobra.Command {
	var f explainFlags
	cmd := &cobra.Command{
		Use:   "explain --dir DIR (leads: | INDEX | CHANGE-ID | RESOURCE | HOLDER | key:KEY)",
		Short: "Explain what an audit or a recovery decided, and draft a ruling",
		Long: `Explain what an audit or a recovery decided about:

  leads:       who gained, what still stands with them, which keys signed that, and whom to ask
  a change     by its entry's index, or at least 8 digits of its ID: what it is, and the way back to its root cause
  a resource   such as 192.0.2.0/24 or AS64496: its chain of title
  a holder     by handle or identity: what stands, what was undone, why, and what can be signed again
  a key        key:DIGITS, key:HANDLE or key:registrar: every change that it signed, dated by the witnesses

A name that can mean several things gets an answer for each, and is refused with --rule or --holder.
To mean one, write entry:INDEX, change:DIGITS, holder:IDENTITY or AS64496.
"key:" by itself lists the keys that signed root causes, and the registrar's.
"holder:" by itself lists the holders that are touched, and what each gets back or gives up.
"leads:" takes --from, to follow transfers from another entry on, and --holder, to follow that holder too.

"cadastre rule" drafts a ruling from many keys, entries and disputes at once. For one selection,
--rule adds to the --ruling file, audits again under it, and shows the effect. It takes
a key only by its digits:

  stolen   the key is stolen from the first selected change on
  except   the selected changes are genuine, although the key is ruled stolen
  void     the selected changes, or the one at INDEX, are undone, and the key stays good`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.run(cmd, strings.TrimSpace(strings.Join(args, " ")))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "", "the audit's or the recovery's `directory`")
	flags.StringArrayVar(&f.sources, "source", nil, "another copy of the log, if the audit's have moved (repeatable)")
	flags.BoolVar(&f.all, "all", false, "do not shorten long lists")
	flags.StringVar(&f.since, "since", "", "select a key's changes from this `time` or day on")
	flags.StringVar(&f.until, "until", "", "select a key's changes up to this `time`, or the end of this day")
	flags.Uint64Var(&f.from, "from", 0, "select a key's changes from this `index` on")
	flags.Uint64Var(&f.to, "to", 0, "select a key's changes up to and with this `index`")
	flags.StringSliceVar(&f.ops, "op", nil, "select a key's changes with this `operation`, such as transfer or enrol (repeatable)")
	flags.StringArrayVar(&f.holders, "holder", nil, "select a key's changes to which this `holder` is a party (repeatable)")
	flags.StringVar(&f.rule, "rule", "", "`stolen|except|void`: what the ruling is to say of the selection")
	flags.StringVar(&f.ruling, "ruling", "", "the ruling's `file`, which --rule makes or adds to")
	flags.StringVar(&f.questions, "questions", "", "with leads:, write what to ask each holder to this `file`, one a line")
	flags.StringArrayVar(&f.disputes, "disputes", nil, "with leads:, leave out what the disputes in this `file` or directory confirm, unless they are held back (repeatable)")
	flags.StringArrayVar(&f.accept, "accept", nil, "with leads:, take the dispute in this `file` even if it would be held back (repeatable)")
	command.Require(cmd, "dir")
	cmd.MarkFlagsRequiredTogether("rule", "ruling")
	return cmd
}

func (f *explainFlags) printer(c explain.Case, w io.Writer) explain.Printer {
	return explain.Printer{Case: c, W: w, Most: f.most(20), Command: output.CommandLine("explain", "--dir", f.dir)}
}

// most is how many items of a list to show, or 0 for all.
func (f *explainFlags) most(usual int) int {
	if f.all {
		return 0
	}
	return usual
}

func (f *explainFlags) run(cmd *cobra.Command, question string) error {
	if err := explain.Rule(f.rule).Check(); f.rule != "" && err != nil {
		return err
	}
	c, err := explain.Open(f.dir)
	if err != nil {
		return err
	}
	if question == allLeads {
		return f.explainLeads(cmd, c)
	}
	if f.questions != "" || len(f.disputes)+len(f.accept) > 0 {
		return errors.New("only the question " + allLeads + " takes --questions, --disputes and --accept")
	}
	key, isKey := strings.CutPrefix(question, explain.KeyPrefix)
	if question == allHolders || question == explain.KeyPrefix || f.rule != "" {
		if err := c.Unfold(); err != nil {
			return err
		}
	}
	key = strings.TrimSpace(key)
	if isKey && key != "" {
		return f.explainKey(cmd, c, key)
	}
	for _, name := range selectors {
		if cmd.Flags().Changed(name) {
			return errors.New("--" + name + " selects among a key's changes: ask about key:KEY")
		}
	}
	if f.rule != "" {
		index, err := f.entryToVoid(c, question)
		if err != nil {
			return err
		}
		return f.voidEntry(cmd, c, index)
	}
	if isKey {
		keys := c.Keys()
		return output.Print(cmd, map[string]any{"keys": keys}, func(w io.Writer) { f.printer(c, w).NamedKeys(keys) })
	}
	if question == allHolders {
		impact := c.Impact()
		return output.Print(cmd, impact, func(w io.Writer) {
			p := f.printer(c, w)
			impact.WriteText(w, p.Most)
			p.Next("That is what falls. For what still stands with those who gained", allLeads)
		})
	}
	answer, err := c.Ask(cmd.Context(), f.dir, f.sources, question)
	if err != nil {
		return err
	}
	if command.WantsJSON(cmd) {
		return answer.WriteJSON(cmd.OutOrStdout())
	}
	return output.Print(cmd, answer, func(w io.Writer) { f.printer(c, w).Answer(answer) })
}

// entryToVoid takes a bare number for an index only if it begins no listed change's ID.
func (f *explainFlags) entryToVoid(c explain.Case, question string) (uint64, error) {
	named, err := c.Names(state.Empty()).One(question, names.Entry|names.Change)
	switch {
	case explain.Rule(f.rule) != explain.Void || err == nil && named.Kind != names.Entry:
		return 0, errors.New("--rule is for key:KEY, or with void for an entry's index, which explain shows without --rule")
	case errors.Is(err, names.ErrNone):
		return 0, fmt.Errorf("--rule is for key:KEY, or with void for an entry's index, and the audited log's %d entries have none called %.80q", c.Head.Size, question)
	}
	return named.Index, err
}
