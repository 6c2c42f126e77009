package trustee

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/trust"
)

// offlineFlags are those of a trustee who signs without the log.
type offlineFlags struct {
	signingFlags
	cutAt        *checkpoint.Tree
	despiteCheck bool
}

func trusteeSignCommand() *cobra.Command {
	var f offlineFlags
	cmd := &cobra.Command{
		Use: "sign FILE --key FILE", Short: "Check an epoch record, a fence order or a mailbox pass offline, and sign it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if isPass(args[0]) {
				return f.signPass(cmd, args[0])
			}
			r, err := reviewStatement(cmd, args[0])
			if err != nil {
				return err
			}
			unchecked, err := f.vet(r.Statement)
			if err != nil {
				return err
			}
			description, word := describeProposal(cmd, r)+r.String(), "yes"
			if unchecked {
				description += "\nWARNING: this key has not checked the record, so its roots may be false. Run `cadastre trustee check` instead, unless you have done so on another machine and compared the digests.\n"
				word = "unchecked"
			}
			wrote, err := f.sign(cmd, r, args[0], description, word)
			if err != nil {
				return err
			}
			return printReview(cmd, r, cmp.Or(f.out, args[0]), wrote)
		},
	}
	f.add(cmd)
	cmd.Flags().Var(flagset.CutAt{Tree: &f.cutAt}, "cut-at", cutAtHelp)
	// --despite-check lets writes resume once colleagues have signed a wrong record, and can sign no other for
	// its epoch. It is off because the next epoch then starts from that record. See journal/before-the-fence.md.
	cmd.Flags().BoolVar(&f.despiteCheck, "despite-check", false, "sign a recovery's record that this key's check called wrong")
	command.Require(cmd, "key")
	return cmd
}

const cutAtHelp = "agree to the cut that the trustees chose, which may lose saved updates"

// vet refuses a recovery's record whose cut the trustee has not typed, or that their check called wrong.
// It reports whether the statement is such a record, and no check by this key has found it right.
func (f *offlineFlags) vet(s trust.Statement) (unchecked bool, _ error) {
	record, isRecord := s.(*trust.Record)
	if !isRecord || record.Kind != trust.Recovery {
		return false, nil
	}
	if f.cutAt == nil && len(record.Abandoned) > 0 || f.cutAt != nil && *f.cutAt != record.Head {
		return false, errors.New("nothing was signed: a record that cuts the log may lose saved updates, and --cut-at SIZE:ROOT must name its head, as the trustees chose it")
	}
	last, err := ceremony.LastCheck(f.ledgerPath(), record)
	if last == ceremony.CheckedWrong && !f.despiteCheck {
		return false, wrongRecord{[]string{"your last `cadastre trustee check` said so. Check it again, or have it drafted again. " +
			"Only if colleagues have signed it already, and writes cannot resume without it, give --despite-check"}}
	}
	return last != ceremony.CheckedRight, err
}

// describeProposal says what the recovery or upkeep of a fence is to do, as far as that can be known without the log.
// It is "" for any other statement.
func describeProposal(cmd *cobra.Command, r *ceremony.Review) string {
	fence, isFence := r.Statement.(*trust.Fence)
	if !isFence {
		return ""
	}
	p, err := board.ProposalIn(fence)
	if p == nil && err == nil {
		return ""
	}
	chain, unread := readTrustFlag(cmd)
	if err = cmp.Or(err, unread); err == nil {
		chain = chain.UpTo(fence.Epoch)
		err = p.Check(chain)
	}
	switch {
	case err != nil:
		return fmt.Sprintf("WARNING: what this fence is for cannot be shown: %s.\n\n", oneLine(err))
	case p.Kind == trust.Upkeep:
		return p.Describe(chain) + "\n"
	}
	return fmt.Sprintf("%s\n%sOnly a replay shows who loses and gains: `cadastre trustee attend` does one.\n\n", p.Describe(chain), describeDraft(p.Ruling))
}

// describeDraft says how much a ruling names.
func describeDraft(d ruling.Draft) string {
	return fmt.Sprintf("Its ruling names %s, and voids %s.\n", explain.Plural(len(d.Stolen), "stolen key"), explain.Plural(len(d.Void), "change"))
}

// isPass leaves any failure to the reading of the file as a statement.
func isPass(path string) bool {
	file, _ := bounded.ReadFile(path, trust.MaxFileBytes)
	return strings.HasPrefix(strings.TrimPrefix(string(file), "\ufeff"), mailbox.PassHeader)
}

// signPass signs the pass that `trustee attend --offline` has left.
func (f *offlineFlags) signPass(cmd *cobra.Command, path string) error {
	pass, err := input.ReadText(path, trust.MaxFileBytes, mailbox.ParsePass)
	if err != nil {
		return err
	}
	chain, err := readTrustFlag(cmd)
	if err != nil {
		return err
	}
	key, err := keyfile.Read(f.key)
	if err != nil {
		return err
	}
	if pass != mailbox.NewPass(chain, mailbox.Trustee, key.Public(), pass.Deputy) {
		return fmt.Errorf("%s is not an unsigned trustee's pass for this key in epoch %d: bring the pass and the trust file that your own `cadastre trustee attend` has written", path, chain.Current().Number)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "MAILBOX PASS for %s, epoch %d\nIt lets the machine that made it read the mailbox, and say there that you are ready. It can sign nothing else for you.\n"+
		"Sign only one that you carried from your own machine.\n", chain.Name(), chain.Current().Number)
	if !f.yes {
		if err := input.AskToSign(cmd, "yes"); err != nil {
			return err
		}
	}
	if err := pass.Sign(key); err != nil {
		return err
	}
	out := cmp.Or(f.out, path)
	if err := outfile.Rewrite(out, pass.Text(), 0o644); err != nil {
		return err
	}
	return output.Print(cmd, map[string]string{"file": out}, func(w io.Writer) { fmt.Fprintf(w, "Wrote %s.\n", out) })
}
