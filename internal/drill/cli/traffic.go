package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/traffic"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func init() {
	register(trafficCommand)
	register(checkCommand)
}

func parseTrustFile(path string) (*trust.Chain, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return trust.Parse(file)
}

func trafficCommand() *cobra.Command {
	var o traffic.Options
	var trustFile, documentKeyFile, out string
	var registrars []string
	var duration time.Duration
	cmd := &cobra.Command{
		Use: "traffic --trust FILE --registrar-key FILE --out FILE", Short: "Put the fault drill's load on any running registry, and record it", Args: cobra.NoArgs,
		Long: `Put the fault drill's load on any running registry, and record it for "check".
Cause faults by any means meanwhile, and end them all before the load ends: it then
reads the log and the state back from every node.

The holders and private IPv6 addresses that it adds stay, so use a trial registry.`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var documentKey *sig.PrivateKey
			var errs [4]error
			o.Chain, errs[0] = parseTrustFile(trustFile)
			o.Registrars, errs[1] = cluster.ReadKeys(registrars...)
			if documentKeyFile != "" {
				documentKey, errs[2] = sig.ReadKeyFile(documentKeyFile)
			}
			o.Dir, errs[3] = os.MkdirTemp("", "cadastre-traffic-")
			defer os.RemoveAll(o.Dir)
			if err := errors.Join(errs[:]...); err != nil {
				return err
			}
			recorder := promises.NewRecorder()
			load, err := traffic.Start(cmd.Context(), o, recorder)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "The load runs for %s.\n", duration)
			sleep.For(cmd.Context(), duration)
			fmt.Fprintf(cmd.ErrOrStderr(), "Reading back from every node. One that is down or behind is given %s.\n", traffic.Patience)
			if err := load.Finish(cmd.Context(), documentKey); err != nil {
				return err
			}
			recorder.With(func(r *promises.Record) { err = r.Save(out) })
			if err != nil {
				return err
			}
			return judge(cmd, o.Chain, nil, out)
		},
	}
	f := cmd.Flags()
	f.StringVar(&trustFile, "trust", "", "the registry's trust `file`")
	f.StringArrayVar(&registrars, "registrar-key", nil, "a registrar's key `file` (repeatable, up to the pool's threshold)")
	f.StringVar(&documentKeyFile, "document-key", "", "a key `file` that the mirrors serve documents to, to check those too")
	f.StringVar(&out, "out", "", "the record's `file`")
	f.DurationVar(&duration, "duration", 30*time.Second, "how long the load runs")
	f.Uint64Var(&o.Seed, "seed", 1, "picks the load")
	f.IntVar(&o.Rate, "rate", 100, "actions a second")
	command.Require(cmd, "trust", "registrar-key", "out")
	return cmd
}

func checkCommand() *cobra.Command {
	var trustFile string
	var outages []string
	cmd := &cobra.Command{
		Use: "check --trust FILE RECORD...", Short: "Merge records of load, and judge them against the promises", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, records []string) error {
			chain, err := parseTrustFile(trustFile)
			if err != nil {
				return err
			}
			var known []promises.Outage
			for _, text := range outages {
				from, to, _ := strings.Cut(text, "/")
				began, errFrom := time.Parse(time.RFC3339, from)
				ended, errTo := time.Parse(time.RFC3339, to)
				if errFrom != nil || errTo != nil || !began.Before(ended) {
					return fmt.Errorf("--no-quorum %q is not two RFC 3339 times in order, as in 2030-01-01T12:00:00Z/2030-01-01T12:00:15Z", text)
				}
				known = append(known, promises.Outage{Span: promises.Span{Began: began.UnixNano(), Ended: ended.UnixNano()}, Alone: true})
			}
			return judge(cmd, chain, known, records...)
		},
	}
	cmd.Flags().StringVar(&trustFile, "trust", "", "the registry's trust `file`")
	cmd.Flags().StringArrayVar(&outages, "no-quorum", nil, "a time, as `FROM/TO`, when too few witnesses were up and nothing else was wrong (repeatable)")
	command.Require(cmd, "trust")
	return cmd
}

func judge(cmd *cobra.Command, chain *trust.Chain, outages []promises.Outage, files ...string) error {
	record, err := promises.Load(files...)
	if err != nil {
		return err
	}
	record.Outages = append(record.Outages, outages...)
	report, err := promises.Check(chain, record)
	if err != nil {
		return err
	}
	return printVerdict(cmd, report)
}
