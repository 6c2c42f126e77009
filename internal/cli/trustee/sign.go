package trustee

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/incident/ceremony"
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
		Use: "sign FILE --key FILE", Short: "Check an epoch record or fence order offline, and sign it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := reviewStatement(cmd, args[0])
			if err != nil {
				return err
			}
			unchecked, err := f.vet(r.Statement)
			if err != nil {
				return err
			}
			description, word := r.String(), "yes"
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
