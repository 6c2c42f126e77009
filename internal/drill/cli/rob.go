package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

func init() {
	register(robCommand)
	register(replaceCommand)
}

// robTimeout is how long a robbery may take, most of it waiting for cosignatures.
const robTimeout = 5 * time.Minute

type robFlags struct {
	intruder.Robbery
	dir, trust, out, rehearsal string
	logKeys, registrarKeys     []string
}

func robCommand() *cobra.Command {
	var f robFlags
	cmd := &cobra.Command{
		Use:   "rob --out FILE (--dir DIR | --trust FILE --replica-dir DIR... --log-key FILE --registrar-key FILE)",
		Short: "Steal numbers from a registry with its admin keys, to rehearse a recovery", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.Victims < 1 || f.Blocks < 1 {
				return errors.New("--victims and --blocks must be at least 1")
			}
			if _, err := os.Lstat(f.out); err == nil {
				return fmt.Errorf("%s exists, and checking a later recovery needs the file of every robbery: name a new one", f.out)
			}
			rob := f.rob
			if f.dir != "" {
				rob = f.robCluster
			}
			loot, err := rob(cmd.Context())
			if err != nil {
				return err
			}
			return output(cmd, loot, func(w io.Writer) {
				fmt.Fprintf(w, "%s took %d blocks, such as %s from %s, in %d forged changes that the witnesses cosigned.\n",
					loot.Thief, len(loot.Stolen), loot.Stolen[0].Range, loot.Stolen[0].Handle, len(loot.Verdicts))
				fmt.Fprintf(w, "Recover the registry, then run: cadastre-drill compare --trust TRUST --dir AUDIT --robbery %s\n", f.out)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.out, "out", "", "a new `file` for what was forged, which the compare command reads")
	flags.StringVar(&f.dir, "dir", "", "the `directory` of a cluster that up started; its replicas are stopped and started again")
	flags.StringVar(&f.trust, "trust", "", "the trust `file` of any other registry")
	flags.StringArrayVar(&f.Disks, "replica-dir", nil, "the `directory` of a stopped replica, which is rewritten (repeatable)")
	flags.StringArrayVar(&f.logKeys, "log-key", nil, "the stolen log key's `file` (default: the cluster's)")
	flags.StringArrayVar(&f.registrarKeys, "registrar-key", nil, "a stolen registrar's key `file` (repeatable; default: the cluster's first ones)")
	flags.IntVar(&f.Victims, "victims", 10, "how many holders to rob")
	flags.IntVar(&f.Blocks, "blocks", 20, "the most holdings to take from each")
	flags.Uint64Var(&f.Seed, "seed", 1, "the same seed picks the same victims")
	flags.StringVar(&f.rehearsal, "rehearsal", "", "the registry's `name`, to confirm that one with witnesses on other machines is not in real use")
	command.Require(cmd, "out")
	cmd.MarkFlagsOneRequired("dir", "trust")
	cmd.MarkFlagsMutuallyExclusive("dir", "trust")
	cmd.MarkFlagsRequiredTogether("trust", "replica-dir")
	return cmd
}

// robCluster takes from a local cluster only what the attacker has.
func (f *robFlags) robCluster(ctx context.Context) (*intruder.Loot, error) {
	c, err := cluster.Load(cluster.Options{Dir: f.dir, Detach: true})
	if err != nil {
		return nil, err
	}
	f.trust, f.logKeys, f.registrarKeys = c.Trust, append(f.logKeys, c.Keys.Log), append(f.registrarKeys, c.Keys.Registrars...)
	if _, err := os.Stat(c.NextLogKey()); err == nil {
		f.logKeys = append(f.logKeys, c.NextLogKey())
	}
	for _, n := range c.Replicas {
		f.Disks = append(f.Disks, n.Dir)
	}
	if err := c.Stop(c.Replicas...); err != nil {
		return nil, err
	}
	loot, robErr := f.rob(ctx)
	if err := errors.Join(robErr, c.Start(ctx, c.Replicas...)); err != nil {
		return nil, err
	}
	return loot, awaitReplicas(ctx, c)
}

func awaitReplicas(ctx context.Context, c *cluster.Cluster) error {
	if err := c.Wait(ctx, c.Replicas...); err != nil {
		return err
	}
	return c.WaitServing(ctx)
}

func (f *robFlags) rob(ctx context.Context) (loot *intruder.Loot, err error) {
	if f.Chain, err = readFile(f.trust, trust.Parse); err != nil {
		return nil, err
	}
	if f.LogKeys, err = cluster.ReadKeys(f.logKeys...); err != nil {
		return nil, err
	}
	if f.RegistrarKeys, err = cluster.ReadKeys(f.registrarKeys...); err != nil {
		return nil, err
	}
	f.Remote = f.rehearsal == f.Chain.Name()
	ctx, cancel := context.WithTimeout(ctx, robTimeout)
	defer cancel()
	err = f.Run(ctx, func(l *intruder.Loot) error {
		loot = l
		file, err := json.MarshalIndent(l, "", "  ")
		if err != nil {
			return err
		}
		return outfile.Write(f.out, append(file, '\n'), 0o644)
	})
	return loot, err
}

func readFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

func replaceCommand() *cobra.Command {
	var dir, seed, logKey string
	cmd := &cobra.Command{
		Use:   "replace --dir DIR --seed DIR --log-key FILE",
		Short: "Replace a local cluster's replicas with fresh ones, from a recovery's seed", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := cluster.Load(cluster.Options{Dir: dir, Detach: true})
			if err != nil {
				return err
			}
			// A mistyped name must not cost the cluster its replicas.
			if _, err := cluster.ReadKeys(logKey); err != nil {
				return err
			}
			if !archive.Exists(seed) {
				return fmt.Errorf("%s is not a seed: give the directory that cadastre recover names", seed)
			}
			if err := c.ReplaceReplicas(cmd.Context(), seed, logKey); err != nil {
				return err
			}
			if err := awaitReplicas(cmd.Context(), c); err != nil {
				return err
			}
			operator, err := operatorFlags(c)
			if err != nil {
				return err
			}
			return output(cmd, c, func(w io.Writer) {
				fmt.Fprintf(w, "Serving: %d fresh replicas. The old ones' directories are kept.\n%s\n", len(c.Replicas), operator)
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's `directory`")
	cmd.Flags().StringVar(&seed, "seed", "", "the recovery's seed `directory`")
	cmd.Flags().StringVar(&logKey, "log-key", "", "the new log key's `file`")
	command.Require(cmd, "dir", "seed", "log-key")
	return cmd
}
