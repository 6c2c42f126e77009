package operator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/backup"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func backupCommand() *cobra.Command {
	var registry flagset.Client
	var keyFile, from, to string
	cmd := &cobra.Command{
		Use: "backup", Short: "Make a signed backup of a running replica or mirror", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chain, err := input.ReadTrust(registry.Trust)
			if err != nil {
				return err
			}
			key, err := keyfile.Read(keyFile)
			if err != nil {
				return err
			}
			summary, err := backup.Make(cmd.Context(), from, to, chain, key)
			if err == nil {
				err = askRegistry(cmd, &registry, chain, summary)
			}
			if err != nil {
				return err
			}
			return printBackup(cmd, "Wrote", to, summary)
		},
	}
	f := cmd.Flags()
	registry.Add(cmd)
	f.StringVar(&keyFile, "key", "", "the registrar's key `file` to sign with")
	f.StringVar(&from, "from", "", "the node's data `directory`, or its URL if the key is one of its operators'")
	f.StringVar(&to, "to", "", "a new `directory` for the backup")
	command.Require(cmd, "key", "from", "to")
	cmd.AddCommand(backupCheckCommand())
	return cmd
}

func backupCheckCommand() *cobra.Command {
	var registry flagset.Client
	var signers []string
	cmd := &cobra.Command{
		Use:   "check DIRECTORY",
		Short: "Check a backup's signature, and every entry against its cosigned checkpoint",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := input.ReadTrust(registry.Trust)
			if err != nil {
				return err
			}
			keys, err := input.ParsePublicKeys("signer", signers)
			if err != nil {
				return err
			}
			summary, err := backup.Check(cmd.Context(), args[0], chain, keys)
			if err == nil {
				err = askRegistry(cmd, &registry, chain, summary)
			}
			if err != nil {
				return err
			}
			return printBackup(cmd, "Checked", args[0], summary)
		},
	}
	registry.Add(cmd)
	cmd.Flags().StringArrayVar(&signers, "signer", nil, "a public `key` that may have signed it (default: those of the present registrars and trustees)")
	return cmd
}

// askRegistry finds out what neither a backup nor an old trust file can show: a later recovery, and that the signer
// is a registrar no longer. A backup is needed most when the registry is down, so then it only warns.
func askRegistry(cmd *cobra.Command, registry *flagset.Client, chain *trust.Chain, s *backup.Summary) error {
	var pool *state.Holder
	c, err := registry.Open(cmd)
	if err == nil {
		defer c.Close()
		pool, err = poolSince(cmd.Context(), c, s.Checkpoint)
		if s.NoteRecords(c.Chain()); pool != nil {
			s.NotePool(c.Chain(), pool)
		}
	}
	if err == nil {
		return nil
	}
	// A recovery may have moved the replicas from where the trust file has them.
	witnesses := cosign.NewClient(nil)
	defer witnesses.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), cmp.Or(registry.Options.Timeout, witnessPatience))
	defer cancel()
	learnt, unheard := cosigners.Learn(ctx, witnesses, chain)
	s.NoteRecords(learnt)
	s.NoteSilence()
	unknown := "the signer's removal"
	if unheard != nil {
		unknown = "a recovery, or the signer's removal,"
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "WARNING: the registry did not say whether %s came after checkpoint %v: %v\n", unknown, s.Checkpoint, err)
	return cmd.Context().Err()
}

// witnessPatience is how long the witnesses have to name their epoch.
const witnessPatience = 15 * time.Second

// oldestAnswer is the age past which a replica may be cut off, and not know of a removal.
const oldestAnswer = 15 * time.Second

// poolSince returns the pool as it is now, which must be no earlier than a checkpoint.
// An old answer can still show a removal, so it comes with the error.
func poolSince(ctx context.Context, c *client.Client, since checkpoint.Number) (*state.Holder, error) {
	pool, err := c.Holder(ctx, entry.Pool.String())
	if err != nil {
		return nil, err
	}
	head := c.Head()
	if head.Number.Less(since) {
		return nil, fmt.Errorf("its answer is of checkpoint %v", head.Number)
	}
	if age := head.Age(time.Now()); age > oldestAnswer {
		return pool, fmt.Errorf("its answer is %v old", age.Round(time.Second))
	}
	return pool, nil
}

func printBackup(cmd *cobra.Command, verb, dir string, s *backup.Summary) error {
	err := output.Print(cmd, s, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s: %d files, %.1f MB, signed by %s.\n", verb, dir, s.Files, float64(s.Bytes)/1e6, s.Signer)
		fmt.Fprintf(w, "Every entry is in checkpoint %v, which was fully cosigned at %s. Only an audit says whether they were authorized.\n",
			s.Checkpoint, s.Cosigned.Format(time.RFC3339))
		if s.SignerUnlisted {
			fmt.Fprintf(w, "No record names its signer, so check it with --signer %s.\n", s.Signer)
		}
		if s.SignerDoubt != "" {
			fmt.Fprintf(w, "WARNING: it is signed by a key which %s.\n", s.SignerDoubt)
		}
		if s.MissingVerdicts {
			fmt.Fprintln(w, "WARNING: it lacks a recovery's verdicts, which no node that was asked had. Keep that recovery's certificate with it.")
		}
		if s.MissingDocuments > 0 {
			fmt.Fprintf(w, "WARNING: %d documents that the log names are missing.\n", s.MissingDocuments)
		}
		if s.BeforeRecovery {
			fmt.Fprintln(w, "WARNING: a recovery has since closed its epoch. It is a source for an audit, but starts no replica.")
		}
	})
	switch {
	case err != nil:
		return err
	case s.BeforeRecovery:
		return lackingBackup{"ends before the latest recovery; make another from a node that has served since"}
	case s.MissingDocuments > 0:
		return lackingBackup{"lacks documents; make another from a node that has them"}
	case s.MissingVerdicts:
		return lackingBackup{"lacks a recovery's verdicts; make another from a node that has them"}
	case s.SignerDoubt != "":
		return lackingBackup{fmt.Sprintf("is signed by %s, which %s; make another with a registrar's present key, "+
			"or, if you know that this one is honest, check it with --signer", s.Signer, s.SignerDoubt)}
	}
	return nil
}

// A lackingBackup is sound and is kept, but must not pass for all that a restore needs.
type lackingBackup struct{ reason string }

func (e lackingBackup) Error() string { return "the backup is sound, but " + e.reason }

func (lackingBackup) ExitCode() int { return output.StatusFound }
