package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/rehearsal"
)

func init() {
	register(func() *cobra.Command {
		return command.Group("bench", "Measure recovery and serving", benchRecoverCommand(), benchIncidentCommand(), benchServeCommand(), benchSoakCommand())
	})
}

func benchRecoverCommand() *cobra.Command {
	var dir string
	options := rehearsal.Options{Reference: 2 * time.Second}
	cmd := &cobra.Command{
		Use:   "recover --dir D [-- FLAGS OF cadastre recover]",
		Short: "Time a cold recovery of a generated history, and compare it with what was planted",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: flags for cadastre recover go after --", args[0])
			}
			options.Dir, options.Log, options.RecoverFlags = history.Dir(dir), progress.New(cmd.ErrOrStderr()), args
			result, err := rehearsal.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			if err := output(cmd, result, func(w io.Writer) { describeRehearsal(w, result) }); err != nil {
				return err
			}
			return differences(result.WrongVerdicts, options.Dir)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "a directory that generate wrote")
	cmd.Flags().BoolVar(&options.AuditFirst, "audit-first", false, "audit before the clock starts, to time only how long writes stop")
	cmd.Flags().Uint64Var(&options.AuditedAgo, "audited-ago", 0, "like --audit-first, but this many `changes` are logged after the audit; an hour at the peak has 7200000")
	cmd.Flags().BoolVar(&options.TryRuling, "try-ruling", false, "audit first, and then time a ruling that reaches back to the intrusion, and its withdrawal")
	cmd.Flags().Float64Var(&options.RulingReach, "ruling-reach", 0, "recover under a ruling that reaches back this `percent` of the log; with --try-ruling, try one that does")
	cmd.Flags().BoolVar(&options.Scan, "scan", false, "audit first with --scan, which checks every seal and every copy")
	cmd.Flags().DurationVar(&options.Distance, "distance", 0, "add this round trip, such as 50ms, between the recovery and each mirror")
	cmd.Flags().BoolVar(&options.MirrorsOnly, "mirrors-only", false, "recover from the mirrors' URLs, as if every replica and backup were lost")
	cmd.Flags().BoolVar(&options.UntilWhole, "until-whole", false, "also time how replicas and a wiped mirror fill up, which needs room for six copies")
	cmd.Flags().StringVar(&options.Binary, "cadastre", "", "the cadastre program to run, such as an earlier release's")
	cmd.Flags().StringVar(&options.Hints, "hints", rehearsal.HintsTrue, "what the intruder left of every copy's hints: true, deleted or false")
	cmd.Flags().StringVar(&options.Replicas, "replicas", rehearsal.ReplicasAfter, "when the new replicas start: after the recovery, or before the clock, with the seed shared (waiting) or sent to each (delivered)")
	cmd.Flags().IntVar(&options.Workers, "workers", 0, "start this many workers on this machine, and spread the recovery over them")
	cmd.Flags().IntVar(&options.WorkerCores, "worker-cores", 0, "how many cores each worker scans on (default: an equal part of the machine's)")
	cmd.Flags().StringVar(&options.WorkerFault, "worker-fault", "", "what befalls one of those workers: kill, freeze, or slow, which leaves it a tenth of its speed")
	cmd.Flags().DurationVar(&options.FaultAfter, "fault-after", 0, "how long after the clock starts that happens; with --storm, about how long the replay takes")
	cmd.Flags().Uint64Var(&options.Storm, "storm", 0, "have workers, waiting replicas and the command fail at random, from this `seed`; the times then mean nothing")
	machineFlags(cmd, &options.Machines)
	command.Require(cmd, "dir")
	return cmd
}

// machineFlags are those of a rehearsal in which other machines take part.
func machineFlags(cmd *cobra.Command, m *rehearsal.Machines) {
	flags := cmd.Flags()
	flags.StringVar(&m.Listen, "listen", "", "this machine's `HOST:PORT`, as the others reach it; its witnesses and mirrors take the ports from there up")
	flags.StringVar(&m.Certs, "certs", "", "a `directory` from cadastre-drill certs, with which this machine's mirrors serve TLS")
	flags.StringArrayVar(&m.Replicas, "replica", nil, "the `URL` of a new replica that waits on another machine (give all five)")
	flags.StringArrayVar(&m.Deliver, "deliver", nil, "such a replica's `KEY@HOST:PORT`, to send it the seed (give all five)")
	flags.StringVar(&m.LogKey, "log-key", "", "the `file` of the new log key, which those replicas were started with")
	flags.StringArrayVar(&m.Mirrors, "mirror", nil, "the `URL` of a mirror that runs on another machine (give all three, in order)")
	flags.BoolVar(&m.NoDisks, "no-disks", false, "give the recovery none of this machine's copies, since workers have them")
	flags.TimeVar(&m.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "hold the clock until this time, such as 2030-01-31T09:00:00Z")
	flags.BoolVar(&m.Resume, "resume", false, "go on from the disks that an interrupted run left, with the same flags")
}

func describeRehearsal(w io.Writer, r *rehearsal.Result) {
	fmt.Fprintf(w, "Recovered %d changes (%s, seed %d) in %.2f s on %d cores.\n", r.Changes, r.Attack, r.Seed, r.Seconds, r.Cores)
	if r.Phases.Audit > 0 {
		fmt.Fprintf(w, "  audit beforehand  %.2f s, not counted\n", r.Phases.Audit)
	}
	if rulings := r.Rulings; rulings != nil {
		fmt.Fprintf(w, "  ruling            %.2f s to try one that voids %d changes, %.2f s to withdraw it, not counted\n", rulings.Tried, rulings.Voided, rulings.Withdrawn)
	}
	fmt.Fprintf(w, "  recover           %.2f s, %.1f s of CPU, peak memory %d MiB, %d MiB read from disk\n",
		r.Phases.Recover, r.CPUSeconds, r.PeakMemory>>20, r.DiskRead>>20)
	fmt.Fprintf(w, "  first lookup      %.2f s later\n  first update      %.2f s later\n", r.Phases.FirstLookup, r.Phases.FirstUpdate)
	if r.WritesStopped > 0 {
		fmt.Fprintf(w, "  writes stopped    %.2f s, from the fence to that update\n", r.WritesStopped)
	}
	fmt.Fprintf(w, "  recover exited    %.2f s from the start, with the documents' report final\n", r.DocumentsFinal)
	if r.DocumentsRead > 0 {
		fmt.Fprintf(w, "  documents read    %.2f s for one copy, and nothing else\n", r.DocumentsRead)
	}
	if whole := r.Whole; whole != nil {
		fmt.Fprintf(w, "  replicas whole    %.2f s after the first update, all five at once\n", whole.Replicas)
		fmt.Fprintf(w, "  whole from URLs   %.2f s for a new replica, %.2f s for a wiped mirror\n", whole.Replica, whole.Mirror)
		fmt.Fprintf(w, "  lookup p99        %.2f ms on that replica meanwhile, %.2f ms afterwards\n", whole.LookupFilling, whole.LookupWhole)
	}
	fmt.Fprintf(w, "  rate              %.0f changes/s, %.2f times crypto/ed25519.Verify (%.0f/s)\n", r.ChangesPerSecond, r.Ratio, r.VerifyPerSecond)
	fmt.Fprintf(w, "  log on disk       %.1f B a change, %.1f B with documents\n", r.LogBytesPerChange, r.DiskBytesPerChange)
	fmt.Fprintf(w, "  verdicts          %d quarantined, %d unwitnessed, %d wrong\n", r.Quarantined, r.Unwitnessed, r.WrongVerdicts)
	for _, line := range r.Wrong {
		fmt.Fprintf(w, "    %s\n", line)
	}
}
