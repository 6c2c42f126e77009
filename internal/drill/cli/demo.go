package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/demo"
)

func init() { register(demoCommand) }

func demoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use: "demo", Short: "Found a registry, corrupt it with stolen keys, and recover it with proof", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Dir, err = freshDir(options.Dir); err != nil {
				return err
			}
			options.Narration = cmd.OutOrStdout()
			if command.WantsJSON(cmd) {
				options.Narration = cmd.ErrOrStderr()
			}
			r, err := demo.Run(cmd.Context(), options)
			if err != nil {
				return fmt.Errorf("the demo failed %w\nIts files and logs are in %s", err, options.Dir)
			}
			err = output(cmd, r, func(w io.Writer) {
				fmt.Fprintf(w, "\nCompared with what was planted: %d changes quarantined, %d unwitnessed, %d wrong verdicts, in %.0f s.\n",
					r.Quarantined, r.Unwitnessed, r.WrongVerdicts, r.Seconds)
				fmt.Fprintf(w, "  Report       %s\n  Check again  cadastre verify --trust %s %s\n", r.Report, r.Trust, r.Certificate)
			})
			if r.WrongVerdicts > 0 {
				return fmt.Errorf("%d wrong verdicts, the first being: %s", r.WrongVerdicts, r.Wrong[0])
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&options.Dir, "dir", "", "a new or empty `directory` for the cluster and the results (default a temporary one)")
	options.ImportOptions.AddFlags(f)
	f.StringArrayVar(&options.Imports, "import", nil, "found the registry from this delegated-extended or RPSL `file` (repeatable)")
	f.Uint64Var(&options.Seed, "seed", 1, "picks the victim, the bystanders and their keys")
	return cmd
}

func freshDir(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "cadastre-demo-")
	}
	files, err := os.ReadDir(dir)
	if len(files) > 0 {
		return "", fmt.Errorf("%s is not empty, and the story starts from nothing: name a new directory", dir)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return dir, err
}
