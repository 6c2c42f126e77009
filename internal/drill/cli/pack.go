package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/rehearsal"
)

func init() { register(packCommand) }

func packCommand() *cobra.Command {
	var options rehearsal.Options
	var sittings int
	cmd := &cobra.Command{
		Use: "pack --dir DIR", Short: "Hold a generated history's past sittings, and leave its disks and keys to be copied to other machines", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Log = progress.New(cmd.ErrOrStderr())
			kit, err := rehearsal.Pack(cmd.Context(), options, sittings)
			if err != nil {
				return err
			}
			return output(cmd, kit, func(w io.Writer) { describeKit(w, kit) })
		},
	}
	addHistoryFlag(cmd, &options.Dir)
	cmd.Flags().IntVar(&sittings, "sittings", 3, "how many sittings, 90 days apart, are held")
	return cmd
}

func describeKit(w io.Writer, kit *rehearsal.Kit) {
	fmt.Fprintln(w, "Copy these, and start nothing on them here, since their logs are links to the history's.\nWitnesses and mirrors, each with its directory and key:")
	for _, n := range kit.Cosigners {
		state := ""
		if n.Down {
			state = " (down in the incident)"
		}
		fmt.Fprintf(w, "  %s %s %s%s\n", n.Name, n.Dir, n.Key, state)
	}
	fmt.Fprintf(w, "The old replicas' directory and log key:\n  %s %s\nTrust file, with no addresses:\n  %s\nAn honest registrar's key:\n  %s\nTrustees' keys:\n  %s\nThe ruling:\n  %s\n",
		kit.Replica, kit.LogKey, kit.Trust, kit.RegistrarKey, strings.Join(kit.TrusteeKeys, "\n  "), kit.Ruling)
}
