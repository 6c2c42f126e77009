package trustee

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func trusteeGroup() *cobra.Command {
	cmd := command.Group("trustee", "Read, check and sign the trustees' statements",
		trusteeAttendCommand(), trusteeShowCommand(), trusteeCheckCommand(), trusteeSignCommand(), trusteeMergeCommand(), trusteeFenceCommand(), trusteeVouchCommand())
	for _, sub := range cmd.Commands() {
		sub.Flags().String("trust", "", "the registry's trust `file` (a founding record needs none)")
	}
	return cmd
}

// reviewStatement reads copies of one statement, and merges their signatures.
func reviewStatement(cmd *cobra.Command, paths ...string) (*ceremony.Review, error) {
	s, err := input.ReadStatement(paths[0])
	if err != nil {
		return nil, err
	}
	if err := input.MergeStatements(s, paths[1:]); err != nil {
		return nil, err
	}
	var chain *trust.Chain
	if path, _ := cmd.Flags().GetString("trust"); path != "" {
		if chain, err = input.ReadTrust(path); err != nil {
			return nil, err
		}
	}
	return ceremony.NewReview(s, chain)
}

func printReview(cmd *cobra.Command, r *ceremony.Review, file, text string) error {
	signers := r.Signers()
	return output.Print(cmd, map[string]any{
		"file": file, "digest": ceremony.Digest(r.Statement), "words": ceremony.Words(ceremony.Digest(r.Statement)), "description": r.String(),
		"signers": signers, "needed": r.Config.TrusteeQuorum, "approved": len(signers) >= r.Config.TrusteeQuorum,
	}, func(w io.Writer) { fmt.Fprint(w, text) })
}

func saveReview(cmd *cobra.Command, r *ceremony.Review, path string) error {
	wrote, err := writeReview(r, path)
	if err != nil {
		return err
	}
	return printReview(cmd, r, path, wrote)
}

// writeReview saves a statement, and returns the line that says so.
func writeReview(r *ceremony.Review, path string) (string, error) {
	err := outfile.Rewrite(path, trust.MarshalDraft(r.Statement), 0o644)
	return fmt.Sprintf("Wrote %s. %s\n", path, r.Progress()), err
}

func trusteeShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Say in plain words what an epoch record or fence order does", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := reviewStatement(cmd, args[0])
			if err != nil {
				return err
			}
			return printReview(cmd, r, args[0], describeProposal(cmd, r)+r.String())
		},
	}
}

// signingFlags are those of the commands with which a trustee signs.
type signingFlags struct {
	key, out, ledger string
	yes, memberKeys  bool
}

// ledgerPath is empty if neither a key nor a ledger is given.
func (f *signingFlags) ledgerPath() string {
	if f.key == "" {
		return f.ledger
	}
	return cmp.Or(f.ledger, ceremony.LedgerOf(f.key))
}

const ledgerHelp = "the `file` that lists the records this key has signed (default: beside the key)"

func (f *signingFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.key, "key", "", "the trustee's key `file`")
	cmd.Flags().StringVar(&f.out, "out", "", "write the signed copy to this `file` (default: in place)")
	cmd.Flags().StringVar(&f.ledger, "ledger", "", ledgerHelp)
	// --yes is off so that a person reads what is signed. It is for scripts and drills.
	cmd.Flags().BoolVar(&f.yes, "yes", false, "sign without asking")
	// --member-keys saves the trustees a second round of signing. It is off because the order is a decision
	// of its own. Turn it on once the keys are known to be the members'.
	cmd.Flags().BoolVar(&f.memberKeys, "member-keys", false, "also sign the order on members' new keys that travels with a record")
}

// prepare reads the key, and refuses flags with which the statement in path could not be signed.
func (f *signingFlags) prepare(cmd *cobra.Command, r *ceremony.Review, path string) (*sig.PrivateKey, error) {
	if trustFile, _ := cmd.Flags().GetString("trust"); outfile.Same(f.out, trustFile) {
		return nil, fmt.Errorf("%s is the trust file: choose another name for the signed copy", f.out)
	}
	if err := outfile.CheckRewrite(cmp.Or(f.out, path), r.Statement.Marshal()); err != nil {
		return nil, err
	}
	if f.memberKeys {
		if err := r.CheckOrder(); err != nil {
			return nil, err
		}
	}
	return keyfile.Read(f.key)
}

// sign shows a description, has a person type a word, signs and saves. It returns the line that says so.
func (f *signingFlags) sign(cmd *cobra.Command, r *ceremony.Review, path, description, word string) (string, error) {
	key, err := f.prepare(cmd, r, path)
	if err != nil {
		return "", err
	}
	err = f.signWith(cmd.ErrOrStderr(), key, r, func() error {
		if fmt.Fprint(cmd.ErrOrStderr(), description); f.yes {
			return nil
		}
		return input.AskToSign(cmd, word)
	})
	if err != nil {
		return "", err
	}
	return writeReview(r, cmp.Or(f.out, path))
}

// signWith signs a statement, and any order that is asked for, once the ledger and confirm agree.
func (f *signingFlags) signWith(w io.Writer, key *sig.PrivateKey, r *ceremony.Review, confirm func() error) error {
	ledger := f.ledgerPath()
	err := r.Sign(key, ledger, func() error {
		if err := confirm(); err != nil {
			return err
		}
		return keepEnding(w, r, ledger)
	})
	if err == nil && f.memberKeys {
		err = r.SignOrder(key)
	}
	if errors.Is(err, ceremony.ErrNotNextTrustee) {
		fmt.Fprintf(w, "Only the record is signed: %v.\n", err)
		return nil
	}
	return err
}

// keepEnding saves, beside the ledger, the entries of an upkeep's head that the mirrors may lack.
// The drafter may be the only other one who has them.
func keepEnding(w io.Writer, r *ceremony.Review, ledger string) error {
	if r.Ending == nil || len(r.Ending.Entries) == 0 {
		return nil
	}
	dir := fmt.Sprintf("%s.%.16s", ledger, r.Statement.Digest().String())
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	fmt.Fprintf(w, "The head's last %d entries are kept in %s. If the upkeep does not finish, a recovery may need that as a --source.\n", len(r.Ending.Entries), dir)
	return tail.New(r.Ending.First, r.Ending.Entries).Write(dir)
}

func trusteeMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "merge FILE COPY...", Short: "Add to a statement the signatures on copies that were signed apart", Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := reviewStatement(cmd, args...)
			if err != nil {
				return err
			}
			return saveReview(cmd, r, args[0])
		},
	}
}

func trusteeFenceCommand() *cobra.Command {
	var reason string
	cmd := &cobra.Command{
		Use: "fence FILE --trust FILE", Short: "Draft the order that closes the trust file's newest epoch", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, _ := cmd.Flags().GetString("trust")
			chain, err := input.ReadTrust(path)
			if err != nil {
				return err
			}
			if _, err := os.Lstat(args[0]); err == nil {
				return fmt.Errorf("%s exists: name a new file for the draft", args[0])
			}
			r, err := ceremony.NewReview(chain.Current().Fence(reason), chain)
			if err != nil {
				return err
			}
			return saveReview(cmd, r, args[0])
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "why, for the other trustees and for the record")
	return cmd
}
