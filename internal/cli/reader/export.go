package reader

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/exporter"
)

type exportFlags struct {
	flagset.Replay
	feeds              flagset.Feeds
	format, since, out string
	mergers            []string
}

func exportCommand() *cobra.Command {
	var flags exportFlags
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write the registry as a delegated-extended file, an RPSL dump, differences, routes or reverse zones",
		Long: `Write the registry at its newest fully cosigned checkpoint. The state is rebuilt
from the log, with every signature checked, so no source needs to be trusted.`,
		Example: "  cadastre export --trust trust --format delegated\n  cadastre export --trust trust --format rpsl --out registry.db.gz\n  cadastre export --trust trust --since 1:52817 --dir export-work",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return runExport(cmd, flags) },
	}
	f := cmd.Flags()
	f.StringVar(&flags.format, "format", "", "delegated, rpsl, jsonl, transfers, vrp, slurm or zone (default: delegated, or jsonl with --since)")
	f.StringVar(&flags.since, "since", "", "write only what differs from this `checkpoint`, such as 1:52817")
	f.StringVar(&flags.out, "out", "", "the `file` to write, gzipped if it ends in .gz (default: standard output)")
	f.StringSliceVar(&flags.mergers, "merger", nil, "with --format transfers, the `entries` whose transfers were mergers or acquisitions")
	flags.Add(cmd)
	flags.feeds.Add(cmd)
	return cmd
}

func runExport(cmd *cobra.Command, flags exportFlags) (err error) {
	var since checkpoint.Number
	if cmd.Flags().Changed("since") {
		if since, err = checkpoint.ParseNumber(flags.since); err != nil {
			return fmt.Errorf("--since: %w", err)
		}
	}
	format, err := exporter.ParseFormat(flags.format, cmd.Flags().Changed("since"))
	if err != nil {
		return err
	}
	options, zones, err := flags.feeds.Read()
	switch {
	case err != nil:
		return err
	case len(zones) > 1 || len(zones) > 0 && format.Name != "zone":
		return errors.New("--zone names the one zone that --format zone writes")
	case len(zones) > 0 && flags.out == "":
		return errors.New("a whole zone's serial must follow that of the file that it replaces, so name that file with --out")
	case options.PoolAS0 && format.Name != "vrp" && format.Name != "slurm":
		return errors.New("--as0 goes with --format vrp or slurm")
	case len(flags.mergers) > 0 && format.Name != "transfers":
		return errors.New("--merger goes with --format transfers")
	}
	mergers := make([]uint64, len(flags.mergers))
	for i, text := range flags.mergers {
		if mergers[i], err = strconv.ParseUint(text, 10, 64); err != nil {
			return fmt.Errorf("--merger: %.40q is not the number of an entry, as cadastre history prints it", text)
		}
	}
	if command.WantsJSON(cmd) && flags.out == "" {
		return errors.New("--json prints a summary, so name a file for the export with --out")
	}
	if err := outfile.Check(flags.out); err != nil {
		return err
	}
	var items int
	past, view, err := flags.Run(cmd, since, func(past exporter.Past, view exporter.View) (err error) {
		view.Feeds, view.Mergers = options, mergers
		if len(zones) > 0 {
			view.Zone = zones[0]
		}
		if flags.out == "" {
			items, err = format.Write(cmd.OutOrStdout(), past, view)
		} else {
			items, err = format.WriteFile(flags.out, past, view)
		}
		return err
	})
	if err != nil {
		return err
	}
	summary := func(w io.Writer) {
		fmt.Fprintf(w, "Exported %d %s at checkpoint %s, cosigned %s ago.\n",
			items, format.Unit, view.Checkpoint, time.Since(view.Time).Round(time.Second))
		if past.Forged {
			fmt.Fprintf(w, "The replicas served a forged state at %s. Every logged forgery is undone here; if you copied data from them then, take a full export too.\n", since)
		}
	}
	if flags.out == "" {
		summary(cmd.ErrOrStderr())
		return nil
	}
	return output.Print(cmd, map[string]any{
		"checkpoint":       view.Checkpoint,
		"time":             view.Time,
		"format":           format.Name,
		"items":            items,
		"written":          flags.out,
		"since_was_forged": past.Forged,
	}, summary)
}
