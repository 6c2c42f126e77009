package incident

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/registry/names"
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
	return f.writeActs(cmd.OutOrStdout(), c, search)
}

// writeActs opens with the sum, and shows the first changes that stand and that fell. Under --all the list
// may be of any length, so it is printed as it is read, and the sum comes last.
func (f *explainFlags) writeActs(out io.Writer, c explain.Case, search keySearch) error {
	const mostStanding, mostFallen = 30, 10
	w := bufio.NewWriterSize(out, 1<<16)
	printer := f.printer(c, w)
	var shown []*explain.Act
	room := map[bool]int{true: mostStanding, false: mostFallen}
	acts, err := search(func(act *explain.Act) error {
		if stands := act.Class == 0 || act.Partly; f.all {
			printer.Act(act)
		} else if room[stands] > 0 {
			shown = append(shown, act)
			room[stands]--
		}
		return nil
	})
	if err != nil {
		return errors.Join(err, w.Flush())
	}
	printer.Acts(acts)
	for _, act := range shown {
		printer.Act(act)
	}
	if !f.all && acts.Count > len(shown) {
		fmt.Fprintf(w, "... %s more. These are the first that stand and the first that fell. Narrow the list with --from, --since, --op or --holder, or give --all.\n",
			explain.Commas(acts.Count-len(shown)))
	}
	fmt.Fprintf(w, "If its owner says that a thief has had it since some entry:\n  %s --ruling ruling.json --stolen %s@INDEX\n", output.CommandLine("rule", "--dir", f.dir), acts.Key)
	return w.Flush()
}

func (f *explainFlags) selection(c explain.Case, s *state.State, name string) (selection explain.Selection, err error) {
	selection.From, selection.To = f.from, f.to
	if f.rule != "" {
		selection.Key, err = c.KeysByDigits(s)(name)
	} else {
		selection.Key, err = c.FindKey(s, name)
	}
	if err != nil {
		return selection, err
	}
	if f.since != "" {
		if selection.Since, err = explain.ParseTime(f.since, false); err != nil {
			return selection, fmt.Errorf("--since: %w", err)
		}
		if selection.Since.After(c.Time) {
			return selection, fmt.Errorf("--since %s is after the audit, which was %s: check it, or audit again",
				f.since, explain.During(dating.Period{After: c.Time, Before: c.Time}))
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
	if selection.Ops, err = input.Each(f.ops, explain.ParseOp); err != nil {
		return selection, fmt.Errorf("--op: %w", err)
	}
	selection.Holders, err = f.namedHolders(c, s)
	return selection, err
}

func (f *explainFlags) namedHolders(c explain.Case, s *state.State) (holders []entry.HolderID, err error) {
	for _, name := range f.holders {
		named, err := c.Names(s).One(name, names.Holder)
		if errors.Is(err, names.ErrNone) {
			return nil, fmt.Errorf("--holder: no holder has the handle or identity %.80q", name)
		} else if err != nil {
			return nil, fmt.Errorf("--holder: %w", err)
		}
		holders = append(holders, named.Holder)
	}
	return holders, nil
}

// writeActsJSON writes one object, however long its list is. The list waits in a
// temporary file, so that a failure half way leaves no half of an object.
func writeActsJSON(out io.Writer, search keySearch) error {
	list, err := durable.CreateUnnamed(os.TempDir())
	if err != nil {
		return err
	}
	defer list.Close()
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
