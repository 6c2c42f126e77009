package incident

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/workdir"
)

func auditCommand() *cobra.Command {
	var f auditFlags
	var watch monitorFlags
	cmd := &cobra.Command{
		Use:   "audit --trust FILE --dir DIR [--source DIR_OR_URL]...",
		Short: "Check every change in the log, without stopping anything", Args: cobra.NoArgs,
		Long: `Check every change in the log, and show what a recovery would quarantine.

An audit only reads, so it can run while the registry is live. It keeps its progress
in DIR: a later audit, or a recovery with the same --dir and ruling, pays only for
new entries. The exit status is 2 if a recovery would be refused for more than undecided changes, and otherwise 4 if
it found a forgery, an irregular change or a false seal that no recovery has dealt with, or a damaged source.
It is 1 if it found nothing in an epoch that is fenced, since a later one may have opened.
It is 6 if it found nothing, and left some seals unchecked, which --scan checks, only tried a changed ruling,
or read only sources that keep no documents.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := watch.check(); err != nil {
				return err
			}
			start := time.Now()
			a, _, err := f.auditor(cmd)
			if err != nil {
				return err
			}
			if watch.follow {
				return watch.run(cmd, a)
			}
			a.Purpose = audit.ForOperator
			findings, err := auditInDir(cmd.Context(), a)
			if err != nil {
				return err
			}
			return cmp.Or(printAudit(cmd, f.dir, findings, time.Since(start)), findings.Found(a.Chain), unfinished(findings))
		},
	}
	f.add(cmd)
	watch.add(cmd)
	flagset.AddConfig(cmd)
	return cmd
}

// unfinished keeps an audit that has checks left from passing for clean. One false seal proves any lookup.
func unfinished(f *findings.Findings) error {
	// A source that should hold such a document would have been blamed for it.
	for _, doc := range f.Documents.Missing {
		if fallen := f.Skipped(doc.Index); fallen == nil || len(fallen.Skipped) > 0 {
			return command.Unfinished(fmt.Sprintf("it found nothing wrong, but no source has the document of entry %d, and none that should have it was read: "+
				"give a mirror, a replica or a backup as a --source", doc.Index))
		}
	}
	count := f.UncheckedSeals()
	if count == 0 && f.Trial {
		return command.Unfinished("it found nothing wrong, but only tried the changed ruling: run it again to check that the sources still hold the older entries")
	}
	if count == 0 {
		return nil
	}
	how := "run it again with --scan, or run the monitor"
	if f.Seals.Stopped == findings.SealsTooLarge {
		how = "run it with --scan on a machine with more memory"
	}
	return command.Unfinished(fmt.Sprintf("it found nothing wrong, but the seals of %d entries are unchecked: %s", count, how))
}

func writeFindings(w io.Writer, dir string, f *findings.Findings) {
	f.WriteText(w)
	if impact := explain.NewCase(f).Impact(); !impact.IsEmpty() {
		const holdersShown = 6
		fmt.Fprintln(w)
		impact.WriteText(w, holdersShown)
		fmt.Fprintf(w, "\nLeads:       what stolen keys signed validly stands until a ruling names it; look for it with %s\n", output.CommandLine("explain", "--dir", dir, allLeads))
	}
	fmt.Fprintf(w, "Report:      %s (as JSON: %s)\n", filepath.Join(dir, report.File), filepath.Join(dir, workdir.FindingsFile))
}

func printAudit(cmd *cobra.Command, dir string, f *findings.Findings, took time.Duration) error {
	path := filepath.Join(dir, workdir.FindingsFile)
	err := output.Print(cmd, struct {
		*findings.Summary
		Findings string  `json:"findings"`
		Seconds  float64 `json:"seconds"`
	}{&f.Summary, path, took.Seconds()}, func(w io.Writer) {
		writeFindings(w, dir, f)
	})
	// Undecided irregular changes are a finding, for which no evidence is lacking.
	if f.Refusal != nil && f.Refusal.Cause != findings.UndecidedIrregular {
		return errors.Join(fmt.Errorf("a recovery now would be %w", f.Refusal), err)
	}
	return err
}
