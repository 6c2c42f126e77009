package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/faults"
	"meridian.example/cadastre/internal/drill/promises"
)

func init() { register(faultsCommand) }

func faultsCommand() *cobra.Command {
	var o faults.Options
	cmd := &cobra.Command{
		Use: "faults --dir DIR", Short: "Put a local cluster under load and random faults, then check the promises", Args: cobra.NoArgs,
		Long: `Put a local cluster under load and random faults, then check the promises.

The cluster in DIR is made if need be. Afterwards, the nodes that ran before run
again. It keeps the load's changes, and any new epochs and keys.

The kinds of fault are:
  ` + strings.Join(faults.Kinds(), "\n  "),
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Narration = cmd.ErrOrStderr()
			report, err := faults.Run(cmd.Context(), o)
			if report == nil {
				return err
			}
			if failure := printVerdict(cmd, report); failure != nil {
				return fmt.Errorf("%w with seed %d: see %s and the logs beside it", failure, o.Seed, filepath.Join(o.Cluster.Dir, faults.RecordFile))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Cluster.Dir, "dir", "", "the cluster's `directory`")
	f.Uint64Var(&o.Seed, "seed", 1, "picks the faults, their victims and the load")
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "how long new faults go on striking")
	f.StringSliceVar(&o.Kinds, "only", nil, "the only `kinds` of fault, each of which then strikes at least once")
	f.IntVar(&o.Rate, "rate", 100, "the load's actions a second")
	f.IntVar(&o.Cluster.Witnesses, "witnesses", 0, "how many witnesses a new cluster has (default 40)")
	f.IntVar(&o.Cluster.Followers, "followers", 0, "give the cluster at least this many followers, which are then read from and struck too")
	f.StringVar(&o.UpgradeFrom, "upgrade-from", "", "an earlier release's cadastre `program`, which the nodes run until the drill upgrades them one by one")
	addRoundTripFlags(cmd, &o.RoundTrips)
	command.Require(cmd, "dir")
	return cmd
}

func addRoundTripFlags(cmd *cobra.Command, trips *faults.RoundTrips) {
	cmd.Flags().DurationVar(&trips.Witnesses, "witness-distance", 0, "the round trip that proxies add between each replica and each witness")
	cmd.Flags().DurationVar(&trips.Mirrors, "mirror-distance", 0, "the same, for each mirror")
}

// printVerdict fails if a promise was broken.
func printVerdict(cmd *cobra.Command, report *promises.Report) error {
	if err := output(cmd, report, report.Describe); err != nil || report.Violations == 0 {
		return err
	}
	return fmt.Errorf("%d violations", report.Violations)
}
