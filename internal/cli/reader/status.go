package reader

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/rules"
)

func statusCommand() *cobra.Command {
	var flags flagset.Client
	var all bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the leader, each node's lag, the checkpoint's age and the quorum's margin",
		Long: `Show the registry's health. The checkpoint is verified; the rest is the replicas' own word.

The exit status is non-zero unless the registry answers reads and takes writes.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := flags.Open(cmd)
			if err != nil {
				return err
			}
			status := c.Status(cmd.Context())
			err = output.Print(cmd, status, func(w io.Writer) {
				printStatus(w, status, all)
				if risk := rules.Outdated(uint64(c.Chain().Current().Config.Rules)); risk != "" {
					fmt.Fprintf(w, "\nThe rules are at %s.\n", risk)
				}
			})
			if err != nil || status.Problem == "" {
				return err
			}
			return errors.New(status.Problem)
		},
	}
	flags.Add(cmd)
	cmd.Flags().BoolVar(&all, "all", false, "list every witness, not only those that are not signing")
	return cmd
}

// signedQuery is in the URL that a failed call names, and would push the cause off the screen.
var signedQuery = regexp.MustCompile(`\?term=\d+&signature=[0-9a-f]+`)

func printStatus(w io.Writer, s *client.Status, all bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "registry\t%s\n", s.Registry)
	if s.Checkpoint.Size > 0 {
		fmt.Fprintf(table, "checkpoint\t%s, %.0fs old\n", s.Checkpoint, s.AgeSeconds)
	}
	switch {
	case s.LeaderUnknown:
		fmt.Fprintln(table, "leader\tunknown, since only followers answered")
	case s.Leader == "":
		fmt.Fprintln(table, "leader\tnone")
	default:
		fmt.Fprintf(table, "leader\t%s\nwitnesses\t%s\nmirrors\t%s\n", output.Printable(s.Leader), s.Witnesses, s.Mirrors)
	}
	if s.Paused != nil {
		fmt.Fprintf(table, "paused\t%s\n", s.Paused)
	}
	for _, h := range s.Holds {
		fmt.Fprintf(table, "held\t%s\n", h)
	}
	fmt.Fprintln(table, "\nNODE\tADDRESS\tSTATE\tLAG\tNOTE")
	for _, node := range s.Nodes {
		if node.Kind == "witness" && node.Up && !all {
			continue
		}
		lag := "-"
		if node.Lag != nil {
			lag = fmt.Sprint(*node.Lag)
		}
		node.State = output.RoleInWords(node.State)
		fmt.Fprintf(table, "%s %s\t%s\t%s\t%s\t%s\n",
			node.Kind, output.Printable(node.Name), node.URL, output.Printable(node.State), lag, output.Printable(signedQuery.ReplaceAllString(node.Note, "")))
	}
	_ = table.Flush()
}
