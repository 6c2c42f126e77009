package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults"
	"meridian.example/cadastre/internal/drill/load"
)

type serveFlags struct {
	load.Options
	dir, trust, writeTo   string
	replicas, trusteeKeys []string
	fromFollowers         bool
	noPipelining          bool
	roundTrips            faults.RoundTrips
	leaderFault           string
}

func benchServeCommand() *cobra.Command {
	var s serveFlags
	cmd := &cobra.Command{
		Use:   "serve --dir D --lookups RATE --updates RATE",
		Short: "Put a running cluster under load, and check every answer",
		Long: `Put a running cluster under load, and check every answer.

Updates are real: they give the holders keys, add a field to records, and create
and delete assignments. So with --trust, a registry that was not founded from
"populate" alone must be named with --write-to.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := s.run(cmd)
			if err != nil {
				return err
			}
			if err := output(cmd, result, result.Describe); err != nil {
				return err
			}
			if result.WrongAnswers > 0 {
				return fmt.Errorf("%d answers were wrong, unless somebody else wrote to the registry during the run; the first: %s", result.WrongAnswers, result.Wrong[0])
			}
			if s.Lookups > 0 && result.LookupsAnswered == 0 {
				return fmt.Errorf("none of %d lookups was answered", result.LookupsFailed)
			}
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&s.dir, "dir", "", "the `directory` of a cluster on this machine")
	f.IntVar(&s.Lookups, "lookups", 0, "lookups a second")
	f.IntVar(&s.Updates, "updates", 0, "updates a second")
	f.DurationVar(&s.Duration, "duration", 20*time.Second, "how long to send")
	f.DurationVar(&s.Timeout, "timeout", 10*time.Second, "how late a lookup may be answered or an update sent, and how long that update then has")
	f.Uint64Var(&s.Seed, "seed", 1, "decides which records and holders are busy")
	f.BoolVar(&s.Even, "even", false, "make all records equally busy")
	f.IntVar(&s.BulkLookups, "bulk-lookups", 1, "lookups in one request")
	f.IntVar(&s.BulkUpdates, "bulk-updates", 1, "updates in one request")
	f.IntVar(&s.Senders, "senders", 512, "the most lookup requests under way at once")
	f.BoolVar(&s.noPipelining, "no-pipelining", false, "give each lookup under way its own connection, as separate clients would")
	f.StringArrayVar(&s.replicas, "replica", nil, "ask only the replica at this `URL` (repeatable)")
	f.BoolVar(&s.fromFollowers, "from-followers", false, "send the lookups to the cluster's followers, from a client that makes no updates")
	f.StringVar(&s.trust, "trust", "", "in place of --dir, the trust `file` of a registry on other machines")
	f.StringArrayVar(&s.trusteeKeys, "trustee-key", nil, "with --trust, a trustee's key `file`; updates need a quorum of them (repeatable)")
	f.StringVar(&s.writeTo, "write-to", "", "with --trust, send updates to the registry of this `name`, although its holders may be real")
	f.TimeVar(&s.Start, "start", time.Time{}, []string{time.RFC3339}, "begin at this `time`, such as 2027-01-05T12:00:00Z, together with other machines")
	addRoundTripFlags(cmd, &s.roundTrips)
	f.StringVar(&s.leaderFault, "leader-fault", "", "`kill` or freeze the leader for the rest of the run, or lose its whole site for 3 s with freeze-site or unplug-site")
	f.DurationVar(&s.FaultAfter, "fault-after", 5*time.Second, "how long after the start the leader's fault comes")
	for _, local := range []string{"from-followers", "witness-distance", "mirror-distance", "leader-fault"} {
		cmd.MarkFlagsMutuallyExclusive(local, "trust")
	}
	cmd.MarkFlagsOneRequired("dir", "trust")
	cmd.MarkFlagsMutuallyExclusive("dir", "trust")
	cmd.MarkFlagsMutuallyExclusive("dir", "trustee-key")
	return cmd
}

func (s *serveFlags) run(cmd *cobra.Command) (result *load.Result, err error) {
	if s.dir == "" {
		return s.send(cmd)
	}
	if s.leaderFault != "" && !slices.Contains([]string{"kill", "freeze", "freeze-site", "unplug-site"}, s.leaderFault) {
		return nil, fmt.Errorf("the leader's fault cannot be %.40q: use kill, freeze, freeze-site or unplug-site", s.leaderFault)
	}
	options := cluster.Options{Dir: s.dir}
	local, err := cluster.Load(options)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(local.Nodes(), local.Running) {
		return nil, fmt.Errorf("the cluster is down: start it with cadastre-drill up --dir %s", s.dir)
	}
	measure := func(local *cluster.Cluster) (err error) {
		s.describe(local)
		result, err = s.send(cmd)
		return err
	}
	if s.roundTrips == (faults.RoundTrips{}) && s.leaderFault == "" {
		err = measure(local)
	} else {
		err = faults.Afar(cmd.Context(), options, s.roundTrips, measure)
	}
	return result, err
}

// describe fills in the options that follow from a cluster on this machine.
func (s *serveFlags) describe(local *cluster.Cluster) {
	s.trust, s.trusteeKeys = local.Trust, local.Keys.Trustees
	for _, n := range local.Nodes() {
		if local.Running(n) {
			s.Processes = append(s.Processes, load.Process{Name: n.Name, Role: string(n.Role), PID: n.PID})
			if n.Role == cluster.Follower {
				s.Followers = append(s.Followers, n.URL)
			}
		}
	}
	if s.leaderFault == "" {
		return
	}
	s.Fault = func(ctx context.Context) error {
		leader, _, err := local.Leader(ctx)
		if err != nil {
			return err
		}
		s.Log.Printf("fault: %s %s", s.leaderFault, leader.Name)
		switch s.leaderFault {
		case "kill":
			return local.Kill(leader)
		case "freeze-site":
			return faults.FreezeSite(ctx, local, faults.SiteOf(local, leader))
		case "unplug-site":
			return faults.CutSitesPower(ctx, local, faults.SiteOf(local, leader))
		}
		return local.Pause(leader)
	}
}

func (s *serveFlags) send(cmd *cobra.Command) (_ *load.Result, err error) {
	if s.Trustees, err = cluster.ReadKeys(s.trusteeKeys...); err != nil {
		return nil, err
	}
	seen, err := os.MkdirTemp("", "cadastre-load")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(seen) }()
	open := func(name string, servers []string) (*client.Client, error) {
		return client.Open(s.trust, client.Options{Dir: filepath.Join(seen, name), Replicas: servers, Timeout: s.Timeout, NoPipelining: s.noPipelining})
	}
	c, err := open("writer", s.replicas)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if s.fromFollowers {
		if len(s.Followers) == 0 {
			return nil, fmt.Errorf("no follower is running: start some with cadastre-drill up --dir %s --followers 2", s.dir)
		}
		if s.Reader, err = open("reader", s.Followers); err != nil {
			return nil, err
		}
		defer s.Reader.Close()
	}
	// A directory is one that "up" made, with throwaway keys.
	s.OnlyPopulated = s.dir == "" && s.writeTo != c.Chain().Name()
	if os.Getenv("GOGC") == "" {
		// The load's own collections count as the registry's latency. The ballast,
		// which is never touched, keeps them rare beside a small catalog too.
		debug.SetGCPercent(400)
		ballast := make([]byte, 256<<20)
		defer runtime.KeepAlive(ballast)
	}
	memory.Expect(8 << 30)
	s.Log = progress.New(cmd.ErrOrStderr())
	return load.Run(cmd.Context(), c, s.Options)
}
