package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/sig"
)

func operatorGroup() *cobra.Command {
	return command.Group("operator", "Inspect, pause, hold, replace and reconfigure running replicas",
		reportCommand(), metricsCommand(), profileCommand(), pauseCommand(), resumeCommand(), holdCommand(), releaseCommand(), replaceCommand(), command.OnlyOnLinux(upkeepCommand()))
}

const operatorTimeout = 2 * time.Minute

// addPeerFlag adds --peer. It also answers to --replica, which everywhere else is a URL.
func addPeerFlag(cmd *cobra.Command, peer *string) {
	cmd.Flags().StringVar(peer, "peer", "", "any replica, as in their own --peer: `KEY@HOST:PORT`")
	cmd.Flags().SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "replica" {
			name = "peer"
		}
		return pflag.NormalizedName(name)
	})
}

// withOperator gives cmd the flags that name a replica and an operator, and runs it connected.
func withOperator(cmd *cobra.Command, run func(ctx context.Context, c *operator.Client, args []string) error) *cobra.Command {
	var keyFile, replica string
	cmd.Flags().StringVar(&keyFile, "key", "", "the operator's key `file`")
	addPeerFlag(cmd, &replica)
	command.Require(cmd, "key", "peer")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := keyfile.Read(keyFile)
		if err != nil {
			return err
		}
		member, err := peer.ParseMember(replica)
		if err != nil {
			return err
		}
		c, err := operator.Dial(key, member)
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), operatorTimeout+keyfile.TimeToSign(key))
		defer cancel()
		return run(ctx, c, args)
	}
	return cmd
}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "report", Short: "Show a replica's role, peers and log keys", Args: cobra.NoArgs}
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, _ []string) error {
		report, err := c.Report(ctx)
		if err != nil {
			return err
		}
		return output.Print(cmd, report, func(w io.Writer) {
			fmt.Fprintf(w, "%s: %s in term %d, at checkpoint %s\n", report.Name, output.RoleInWords(report.Role), report.Term, report.Checkpoint)
			if report.Problem != "" {
				fmt.Fprintf(w, "problem    %s\n", report.Problem)
			}
			for i, member := range report.Peers {
				fmt.Fprintf(w, "replica-%d  %s\n", i+1, member)
			}
			for _, key := range report.LogKeys {
				fmt.Fprintf(w, "log key    %s\n", key)
			}
		})
	})
}

func metricsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "metrics", Short: "Print a replica's Prometheus metrics", Args: cobra.NoArgs}
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, _ []string) error {
		text, err := c.Call(ctx, operator.PathMetrics, nil)
		if err != nil {
			return err
		}
		return output.Print(cmd, map[string]string{"metrics": string(text)}, func(w io.Writer) { fmt.Fprintf(w, "%s", text) })
	})
}

func profileCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "profile", Short: "Print ten seconds of a replica's CPU profile, for go tool pprof", Args: cobra.NoArgs}
	heap := cmd.Flags().Bool("heap", false, "print the heap profile instead")
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, _ []string) error {
		path := operator.PathProfile + "?seconds=10"
		if *heap {
			path = operator.PathHeap
		}
		profile, err := c.Call(ctx, path, nil)
		if err != nil {
			return err
		}
		return output.Print(cmd, map[string][]byte{"profile": profile}, func(w io.Writer) { fmt.Fprintf(w, "%s", profile) })
	})
}

func replaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "replace OLD-KEY NEW-KEY@HOST:PORT", Short: "Give a replica's place to a new machine", Args: cobra.ExactArgs(2),
		Long: `Give a replica's place to a new machine with a new key, and lock the old key out.
Writes go on meanwhile. Then start the new replica on an empty directory.`,
	}
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, args []string) (err error) {
		var r operator.Replacement
		if r.Old, err = sig.ParsePublicKey(args[0]); err != nil {
			return fmt.Errorf("the old replica's key: %w", err)
		}
		if r.New, err = peer.ParseMember(args[1]); err != nil {
			return err
		}
		if r.Old == c.Key {
			return errors.New("--peer names the one being replaced: ask one that stays")
		}
		if err := c.Replace(ctx, r); err != nil {
			return err
		}
		return output.Print(cmd, r, func(w io.Writer) {
			fmt.Fprintf(w, "Replaced. In every replica's --peer list, put\n  %s\nin the place of %s, and start the new replica.\n", r.New, r.Old)
		})
	})
}
