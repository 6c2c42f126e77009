package cli

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
)

func init() { register(generateCommand) }

func generateCommand() *cobra.Command {
	var dir string
	var part string
	var join bool
	var options history.Options
	cmd := &cobra.Command{
		Use:   "generate --dir D --changes N [--records N --holders N] [--attack NAME] [--seed S]",
		Short: "Write a suspect history, its witnesses' disks and the expected verdicts",
		Long:  "Write a suspect history, its witnesses' disks and the expected verdicts.\n\nAttacks:\n" + history.DescribeAttacks(),
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// The states are large and full of pointers, so collect seldom.
			percent, heap := 300, options.Changes*200
			if options.Records > 0 || options.Holders > 0 {
				percent, heap = 50, uint64(max(options.Records, 0))*1500 // one state, which may be most of the memory
			}
			debug.SetGCPercent(percent)
			machine.UseHugePages(min(heap, memory.Allowed()*65/100))
			debug.SetMemoryLimit(int64(memory.Allowed() * 65 / 100))
			start := time.Now()
			if part != "" {
				return generatePart(cmd, history.Dir(dir), options, part)
			}
			var e *history.Expected
			var err error
			if log := progress.New(cmd.ErrOrStderr()); join {
				e, err = history.Join(cmd.Context(), history.Dir(dir), log)
			} else {
				e, err = history.Generate(cmd.Context(), history.Dir(dir), options, log)
			}
			if err != nil {
				return err
			}
			result := struct {
				history.Options
				history.Census
				Entries     uint64  `json:"entries"`
				Quarantined int     `json:"quarantined"`
				Unwitnessed int     `json:"unwitnessed"`
				Seconds     float64 `json:"seconds"`
			}{e.Options, e.Census, e.Head.Size, len(e.Verdicts), len(e.Unwitnessed), time.Since(start).Seconds()}
			return output(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %d changes over %d days in %.1f s: %d holders and %d records.\n",
					e.Changes, e.Census.Days, result.Seconds, e.Census.Holders, e.Census.Records)
				fmt.Fprintf(w, "The %s attack leaves %d changes to quarantine and %d unwitnessed.\n", e.Attack, result.Quarantined, result.Unwitnessed)
				fmt.Fprintf(w, "Next: cadastre-drill bench recover --dir %s\n", dir)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "where to write; an earlier history there is replaced")
	flags.Uint64Var(&options.Changes, "changes", 0, "how many witnessed changes")
	flags.StringVar(&options.Attack, "attack", history.Standard, "what the intruder does")
	flags.Uint64Var(&options.Seed, "seed", 1, "the same seed gives the same history")
	flags.IntVar(&options.RecordFactor, "record-factor", 1, "multiply the number of records, by up to 10")
	flags.IntVar(&options.Records, "records", 0, "found the registry with an import of this many records (default: 167 for each of --holders)")
	flags.IntVar(&options.Holders, "holders", 0, "how many holders that import has (default: one for 167 records)")
	flags.IntVar(&options.Years, "years", 0, "how many years the changes stand for, of which the intrusion takes three months (default 6)")
	flags.Uint32Var(&options.Rules, "rules", 0, "the version of the rules, if not the newest; release 0.3.0 can recover version 2")
	flags.IntVar(&options.Witnesses, "witnesses", 0, "how many witnesses (default 40)")
	cmd.Flags().BoolVar(&options.OldKind, "old-kind", false, "write the history as release 0.7.0 did: its witnesses cosign at first sight, with no votes and no escrow")
	flags.IntVar(&options.DocumentSize, "document-size", 0, "pad each document to this many bytes")
	flags.StringVar(&part, "part", "", "write only part `K/N` of the log, counting from 1, so that N machines share the work")
	flags.BoolVar(&join, "join", false, "finish the part in D, once D/parts has the summary of every part")
	command.Require(cmd, "dir")
	cmd.MarkFlagsOneRequired("changes", "join")
	cmd.MarkFlagsMutuallyExclusive("changes", "join")
	cmd.MarkFlagsMutuallyExclusive("part", "join")
	return cmd
}

func generatePart(cmd *cobra.Command, dir history.Dir, options history.Options, text string) error {
	var part history.Part
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &part.N, &part.Of); err != nil {
		return fmt.Errorf("--part %.40q is not of the form 3/32", text)
	}
	summary, err := history.GeneratePart(cmd.Context(), dir, options, part, progress.New(cmd.ErrOrStderr()))
	if err != nil {
		return err
	}
	return output(cmd, map[string]string{"summary": summary}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote part %d of %d. Copy %s to the same place on the other machines.\n", part.N, part.Of, summary)
		fmt.Fprintf(w, "Then, on each: cadastre-drill generate --dir %s --join\n", dir)
	})
}
