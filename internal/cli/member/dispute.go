package member

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

type disputeFlags struct {
	flagset.Signer
	notMine, mine, stolen []string
	note, out             string
	offline               bool
}

func disputeCommand() *cobra.Command {
	var f disputeFlags
	cmd := &cobra.Command{
		Use:   "dispute HOLDER --key FILE --out FILE",
		Short: "Sign a statement that some logged changes were not yours, or that a key was stolen",
		Long: `Sign a statement that some logged changes were not yours, or that a key was stolen.

Take the entries and keys from what "cadastre watch" shows. Sign with a key that was your
contact before the first of them, if you can one with the manage role that was not stolen.
The registrar does so for POOL. The file changes nothing: send it to the registry's
operator, and the trustees decide.

--not-mine, --mine and --stolen repeat, take lists with commas, and read @FILE.`,
		Args: cobra.ExactArgs(1),
		RunE: f.run,
	}
	f.Add(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.notMine, "not-mine", nil, "you did not make the change at this `index`, or not freely")
	flags.StringArrayVar(&f.stolen, "stolen", nil, "`KEY@INDEX`: all that this key signed from that entry on is not yours, but for --mine")
	flags.StringArrayVar(&f.mine, "mine", nil, "you did make the change at this `index`")
	flags.StringVar(&f.note, "note", "", "`text` for the trustees")
	flags.StringVar(&f.out, "out", "", "write the dispute to this `file`")
	flags.BoolVar(&f.offline, "offline", false, "ask no replica, so that the entries are not shown; HOLDER is then an identity or POOL")
	command.Require(cmd, "key", "out")
	return cmd
}

func (f *disputeFlags) run(cmd *cobra.Command, args []string) error {
	keys, badKey := f.ReadKeys()
	chain, badTrust := input.ReadTrust(f.Trust)
	if err := errors.Join(badKey, badTrust, outfile.Check(f.out)); err != nil {
		return err
	}
	d, err := f.draft(chain.Current())
	if err != nil {
		return err
	}
	says := make([]string, len(d.NotMine)+len(d.Mine))
	if f.offline {
		d.Holder, err = offlineHolder(args[0])
	} else if err = f.lookUp(cmd, d, args[0], says); err != nil {
		err = fmt.Errorf("%w (if the replicas cannot be asked, add --offline)", err)
	}
	if err != nil {
		return err
	}
	if err := sig.UseEach(keys, d.Sign); err != nil {
		return err
	}
	if err := d.Check(); err != nil {
		return fmt.Errorf("no dispute was written: %w", err)
	}
	if err := outfile.Write(f.out, d.Marshal(), 0o644); err != nil {
		return err
	}
	return output.Print(cmd, d, func(w io.Writer) { f.describe(w, d, says) })
}

func (f *disputeFlags) draft(epoch *trust.Epoch) (*dispute.Dispute, error) {
	d := dispute.New(epoch, entry.Pool)
	notMine, badNotMine := input.ReadIndexes(f.notMine)
	mine, badMine := input.ReadIndexes(f.mine)
	stolen, badStolen := input.ReadKeysAt("stolen", f.stolen, input.ReadPublicKey)
	if err := errors.Join(badNotMine, badMine, badStolen); err != nil {
		return nil, err
	}
	for _, index := range notMine {
		d.NotMine = append(d.NotMine, dispute.Entry{Index: index})
	}
	for _, index := range mine {
		d.Mine = append(d.Mine, dispute.Entry{Index: index})
	}
	for _, theft := range stolen {
		d.Stolen = append(d.Stolen, dispute.Theft{Key: theft.Key, From: theft.Index})
	}
	d.Note = f.note
	if err := d.CheckUnsigned(); err != nil {
		return nil, fmt.Errorf("no dispute was written: %w", err)
	}
	return d, nil
}

func offlineHolder(name string) (entry.HolderID, error) {
	if rules.NamesThePool(name) {
		return entry.Pool, nil
	}
	id, err := entry.ParseHash(name)
	if err != nil {
		return id, fmt.Errorf("with --offline, give the holder's identity of 64 digits, as in the position that watch prints, and not %.80q", name)
	}
	return id, nil
}

// lookUp completes the dispute, and puts each entry's words in says.
func (f *disputeFlags) lookUp(cmd *cobra.Command, d *dispute.Dispute, name string, says []string) error {
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	changes, err := drafter.LookUpDispute(cmd.Context(), c, d, name)
	if err != nil {
		return err
	}
	for i, change := range changes {
		says[i] = ": " + change.Op.String()
	}
	return nil
}

func (f *disputeFlags) describe(w io.Writer, d *dispute.Dispute, says []string) {
	fmt.Fprintf(w, "Wrote %s. For %s, it says:\n", output.Printable(f.out), d.Holder.Short())
	for _, theft := range d.Stolen {
		fmt.Fprintf(w, "  STOLEN    %s, from entry %d on\n", theft.Key, theft.From)
	}
	for i, e := range d.NotMine {
		fmt.Fprintf(w, "  NOT MINE  entry %d%s\n", e.Index, says[i])
	}
	for i, e := range d.Mine {
		fmt.Fprintf(w, "  mine      entry %d%s\n", e.Index, says[len(d.NotMine)+i])
	}
	fmt.Fprintln(w, "It changes nothing yet. Send it to the registry's operator, by a way that shows who you are.")
}
