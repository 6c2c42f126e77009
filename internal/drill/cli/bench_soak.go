package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/soak"
)

func benchSoakCommand() *cobra.Command {
	var o soak.Options
	cmd := &cobra.Command{
		Use: "soak --dir DIR", Short: "Hold a new cluster at its peak, with faults, sittings and a recovery, and show what grows", Args: cobra.NoArgs,
		Long: `Hold a new cluster at its peak, with faults, sittings and a recovery, and show what grows.

It fails on a wrong answer or a broken promise. The table compares the least value
in the second quarter of a server's life with the least in the last quarter, for
the longest-lived of each role. DIR/` + soak.SamplesFile + ` has every sample. It needs Linux.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Narration = cmd.ErrOrStderr()
			result, err := soak.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			if err := output(cmd, result, result.Describe); err != nil {
				return err
			}
			if err := result.Failure(); err != nil {
				return fmt.Errorf("%w, with seed %d: see the logs in %s", err, o.Seed, o.Cluster.Dir)
			}
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Cluster.Dir, "dir", "", "a new `directory` for the cluster")
	f.DurationVar(&o.Duration, "duration", time.Hour, "how long to send")
	f.IntVar(&o.Lookups, "lookups", 150_000, "lookups a second")
	f.IntVar(&o.Updates, "updates", 2000, "updates a second")
	f.IntVar(&o.Records, "records", 1_000_000, "how many records")
	f.IntVar(&o.Holders, "holders", 30_000, "how many holders")
	f.IntVar(&o.Cluster.Witnesses, "witnesses", 0, "how many witnesses (default 40)")
	f.DurationVar(&o.FaultEvery, "fault-every", 40*time.Second, "the time between faults")
	f.DurationVar(&o.SitEvery, "sit-every", 10*time.Minute, "the time between the trustees' sittings")
	f.DurationVar(&o.SampleEvery, "sample-every", 5*time.Second, "the time between samples")
	f.Uint64Var(&o.Seed, "seed", 1, "picks the records, the load and the faults")
	command.Require(cmd, "dir")
	return cmd
}
