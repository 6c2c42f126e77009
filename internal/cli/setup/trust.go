package setup

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/trust"
)

func trustGroup() *cobra.Command {
	return command.Group("trust", "Inspect or update a trust file",
		trustShowCommand(), trustPolicyCommand(), trustRosterCommand(), trustAddCommand())
}

func printTrust(cmd *cobra.Command, chain *trust.Chain) error {
	e := chain.Current()
	c := e.Config
	return output.Print(cmd, map[string]any{
		"registry": chain.Name(), "id": chain.ID(), "epoch": e.Number, "origin": e.Origin, "log": e.LogKey().String(),
		"witnesses": len(c.Witnesses.Members), "quorum": c.Witnesses.Quorum, "tolerated_liars": c.Witnesses.Liars(),
		"mirrors": len(c.Mirrors.Members), "mirror_quorum": c.Mirrors.Quorum, "replicas": c.Replicas,
	}, func(w io.Writer) {
		fmt.Fprintf(w, "Registry:        %s\nIdentity:        %s\nNewest epoch:    %d\nLog:             %s\n%s",
			chain.Name(), chain.ID(), e.Number, e.LogKey(), c.Describe())
	})
}

func trustShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Check a trust file and say whom it trusts", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(args[0])
			if err != nil {
				return err
			}
			return printTrust(cmd, chain)
		},
	}
}

func trustRosterCommand() *cobra.Command {
	return &cobra.Command{
		Use: "roster FILE", Short: "Print the newest epoch's roster, to edit for the next", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(args[0])
			if err != nil {
				return err
			}
			roster := found.PresentRoster(chain)
			return output.Print(cmd, map[string]string{"roster": roster}, func(w io.Writer) { fmt.Fprint(w, roster) })
		},
	}
}

func trustPolicyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "policy FILE", Short: "Print the newest epoch's C2SP tlog-policy, for other tools", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(args[0])
			if err != nil {
				return err
			}
			policy := string(chain.Current().Policy())
			return output.Print(cmd, map[string]string{"policy": policy}, func(w io.Writer) { fmt.Fprint(w, policy) })
		},
	}
}

func trustAddCommand() *cobra.Command {
	return &cobra.Command{
		Use: "add FILE RECORD...", Short: "Add signed epoch records to a trust file", Args: cobra.MinimumNArgs(2),
		Long: `Add signed epoch records to a trust file, oldest first.

Whoever uses the file then refuses every earlier epoch, so publish it only once
the newest has opened. Clients and nodes follow new epochs without this.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(args[0])
			if err != nil {
				return err
			}
			for _, path := range args[1:] {
				b, err := input.ReadText(path, trust.MaxFileBytes, trust.ParseBundle)
				if err != nil {
					return err
				}
				if len(b.Records) == 0 {
					return fmt.Errorf("%s holds no epoch record", path)
				}
				if chain, err = chain.Extend(b.Records...); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			if err := outfile.Rewrite(args[0], chain.Marshal(), 0o644); err != nil {
				return err
			}
			return printTrust(cmd, chain)
		},
	}
}
