package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
)

// withProfile gives cmd the flag --cpu-profile.
func withProfile(cmd *cobra.Command) *cobra.Command {
	path, run := cmd.Flags().String("cpu-profile", "", "write a CPU profile to this `file`, for go tool pprof"), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return run(cmd, args)
		}
		f, err := os.Create(*path)
		if err != nil {
			return fmt.Errorf("--cpu-profile: %w", err)
		}
		if err = pprof.StartCPUProfile(f); err == nil {
			err = run(cmd, args)
			pprof.StopCPUProfile()
		}
		return errors.Join(err, f.Close())
	}
	return cmd
}
