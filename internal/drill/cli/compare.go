package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func init() { register(compareCommand) }

// checked is how a recovery compares with the robberies before it.
type checked struct {
	Epoch    uint64   `json:"epoch"`
	Verdicts int      `json:"verdicts"`
	Returned int      `json:"returned"`
	Wrong    []string `json:"wrong"`
}

func compareCommand() *cobra.Command {
	var trustFile, dir string
	var robberies []string
	cmd := &cobra.Command{
		Use:   "compare --trust FILE --dir DIR --robbery FILE...",
		Short: "Compare a recovery's verdicts and state with what rob forged", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := checkRecovery(trustFile, dir, robberies)
			if err != nil {
				return err
			}
			err = output(cmd, result, func(w io.Writer) {
				for _, line := range result.Wrong {
					fmt.Fprintln(w, "WRONG:", line)
				}
				fmt.Fprintf(w, "Epoch %d: %d verdicts expected, %d blocks back with their holders, %d differences.\n", result.Epoch, result.Verdicts, result.Returned, len(result.Wrong))
			})
			if err == nil && len(result.Wrong) > 0 {
				return errors.New("the recovery differs from what was forged")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&trustFile, "trust", "", "the registry's trust `file`")
	cmd.Flags().StringVar(&dir, "dir", "", "the recovery's `directory`")
	cmd.Flags().StringArrayVar(&robberies, "robbery", nil, "the `file` that rob wrote (one for each robbery so far)")
	command.Require(cmd, "trust", "dir", "robbery")
	return cmd
}

func checkRecovery(trustFile, dir string, robberies []string) (*checked, error) {
	chain, err := readFile(trustFile, trust.Parse)
	if err != nil {
		return nil, err
	}
	c, err := readFile(filepath.Join(dir, recovery.CertificateFile), certificate.Parse)
	if err != nil {
		return nil, err
	}
	v, err := c.Verify(chain)
	if err != nil {
		return nil, err
	}
	recovered, err := readSeedState(dir, v.Record)
	if err != nil {
		return nil, err
	}
	result := &checked{Epoch: v.Record.Epoch, Wrong: []string{}}
	var planted verdict.List
	for _, path := range robberies {
		loot, err := readFile(path, intruder.ParseLoot)
		if err != nil {
			return nil, err
		}
		if loot.Registry != chain.ID() || loot.Epoch >= v.Record.Epoch {
			return nil, fmt.Errorf("%s is of another registry, or came after the recovery in %s", path, dir)
		}
		planted = append(planted, loot.Verdicts...)
		kept := loot.NotReturned(recovered)
		result.Returned += len(loot.Stolen) - len(kept)
		for _, stolen := range kept {
			result.Wrong = append(result.Wrong, fmt.Sprintf("%s is not back with %s", stolen.Range, stolen.Handle))
		}
	}
	slices.SortFunc(planted, func(a, b verdict.Verdict) int { return cmp.Compare(a.Index, b.Index) })
	result.Verdicts = len(planted)
	result.Wrong = append(result.Wrong, history.CompareVerdicts(planted, c.Quarantine)...)
	return result, nil
}

func readSeedState(dir string, record *trust.Record) (*state.State, error) {
	f, err := os.Open(archive.StatePath(filepath.Join(dir, workdir.SeedDir)))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s, err := state.ReadSnapshot(f)
	if err != nil || s.Root() != record.StateRoot {
		return nil, errors.Join(fmt.Errorf("%s is not the state that the certificate names", f.Name()), err)
	}
	return s, nil
}
