package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/sig"
)

func init() {
	register(upCommand)
	register(downCommand)
}

func upCommand() *cobra.Command {
	options := cluster.Options{Detach: true}
	cmd := &cobra.Command{
		Use: "up --dir DIR", Short: "Start a local cluster, or restart whichever of its nodes are down", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range []string{"replicas", "witnesses", "quorum", "mirrors"} {
				if n, _ := cmd.Flags().GetInt(name); cmd.Flags().Changed(name) && n < 1 {
					return fmt.Errorf("--%s must be at least 1", name)
				}
			}
			if options.Followers < 0 {
				return errors.New("--followers must be at least 0")
			}
			c, err := cluster.Up(cmd.Context(), options)
			if err != nil {
				return err
			}
			operator, err := operatorFlags(c)
			if err != nil {
				return err
			}
			pageErr := c.ServePage(cmd.Context()) // The registry is of use without it.
			return output(cmd, c, func(w io.Writer) {
				fmt.Fprintf(w, "Serving: %d replicas, %d witnesses with a quorum of %d, and %d mirrors.\n",
					len(c.Replicas), len(c.Witnesses), c.Quorum, len(c.Mirrors))
				first := c.Replicas[0]
				fmt.Fprintf(w, "  API    %s\n  RDAP   %s\n  WHOIS  %s\n", first.URL, first.RDAP, first.WHOIS)
				for _, n := range c.Followers {
					fmt.Fprintf(w, "  %s: API %s, RDAP %s, WHOIS %s\n", n.Name, n.URL, n.RDAP, n.WHOIS)
				}
				if pageErr != nil {
					fmt.Fprintf(w, "Page:  none, since %v\n", pageErr)
				} else {
					fmt.Fprintf(w, "Page:  %s\n", c.Page.URL)
				}
				fmt.Fprintf(w, "Try:   cadastre status --trust %s\n%s\nStop:  cadastre-drill down --dir %s\n", c.Trust, operator, c.Dir)
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&options.Dir, "dir", "", "the cluster's `directory`")
	f.IntVar(&options.Replicas, "replicas", 0, "how many replicas (default 5)")
	f.IntVar(&options.Witnesses, "witnesses", 0, "how many witnesses (default 40)")
	f.IntVar(&options.Quorum, "quorum", 0, "how many witnesses must cosign (default five eighths: 25 of 40)")
	f.IntVar(&options.Mirrors, "mirrors", 0, "how many mirrors (default 3)")
	f.IntVar(&options.Followers, "followers", 0, "how many followers, which a cluster that exists can be given too; every second one is fed by the one before")
	f.BoolVar(&options.Custodian, "custodian", false, "found the registry with a custodian, and write its key to keys/custodian.key")
	options.ImportOptions.AddFlags(f)
	f.StringArrayVar(&options.Imports, "import", nil, "found the registry from this delegated-extended or RPSL `file` (repeatable)")
	command.Require(cmd, "dir")
	return cmd
}

func downCommand() *cobra.Command {
	var options cluster.Options
	cmd := &cobra.Command{
		Use: "down --dir DIR", Short: "Stop a local cluster, and keep its data", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := cluster.Load(options)
			if err != nil {
				return err
			}
			running := 0
			for _, n := range c.Nodes() {
				if c.Running(n) {
					running++
				}
			}
			if err := c.Down(); err != nil {
				return err
			}
			return output(cmd, map[string]int{"stopped": running}, func(w io.Writer) { fmt.Fprintf(w, "Stopped %d nodes.\n", running) })
		},
	}
	cmd.Flags().StringVar(&options.Dir, "dir", "", "the cluster's `directory`")
	command.Require(cmd, "dir")
	return cmd
}

// operatorFlags gives what `cadastre operator` needs, since no file has a replica's public key.
func operatorFlags(c *cluster.Cluster) (string, error) {
	first := c.Replicas[0]
	key, err := sig.ReadKeyFile(first.Key)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("Give `cadastre operator`: --key %s --peer %s@%s", c.Keys.Operator, key.Public(), first.Peer), nil
}
