package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/populate"
)

func init() { register(populateCommand) }

func populateCommand() *cobra.Command {
	var records, holders int
	var seed uint64
	var out string
	cmd := &cobra.Command{
		Use: "populate --out FILE", Short: "Invent a large registry's holders and records, as a file for `up --import`", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			manifest, err := populate.Manifest(records, holders, seed)
			if err == nil {
				err = manifest.Save(out)
			}
			if err != nil {
				return err
			}
			return output(cmd, map[string]any{"records": records, "holders": holders, "manifest": manifest.First}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %d records of %d holders to %s.\n", records, holders, out)
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&out, "out", "", "the `file` to write")
	f.IntVar(&records, "records", 4_000_000, "how many records")
	f.IntVar(&holders, "holders", 30_000, "how many holders")
	f.Uint64Var(&seed, "seed", 1, "the same seed gives the same file")
	command.Require(cmd, "out")
	return cmd
}
