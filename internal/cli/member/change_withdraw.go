package member

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
)

// warnOfOrder says if the transfer is an order for a party, and the keys at hand cannot withdraw one.
// Their withdrawal is still of use: it stops any copy that lacks the trustees' signatures.
func (d *drafting) warnOfOrder(transfer *client.Change, party entry.HolderID) (warned bool) {
	epoch := d.Client.Chain().Current()
	effect := epoch.Record.Effect()
	stands := effect.IsRanked() && transfer.Context == epoch.Context && signers.Quorum(epoch, signers.Of(transfer.Change))
	if d.Err != nil || !stands || signers.Quorum(epoch, d.Signers) {
		return false
	}
	holder, err := d.Client.Holder(d.Ctx, party.String())
	d.Fail(err)
	if err != nil || !holder.LastResort {
		return false
	}
	name := "the bundle's transfer " + transfer.ID().Short()
	if len(d.args) > 0 { // a file of one change
		name = d.args[0]
	}
	fmt.Fprintf(d.stderr, "Warning: %s is an order, and still stands unless %d trustees sign a withdrawal of it.\n", name, epoch.Config.TrusteeQuorum)
	return true
}

// withdrawMany writes a bundle that withdraws each of another's transfers to which a holder is party.
func (f *draftFlags) withdrawMany(cmd *cobra.Command, b client.Bundle, holder string) error {
	if f.out == "" || holder == "" {
		return errors.New("withdrawing a bundle makes another: name the party with --holder, and its file with --out")
	}
	d, err := f.begin(cmd, nil)
	if err != nil {
		return err
	}
	party := d.Holder(holder)
	if d.Err != nil {
		return d.Err
	}
	transfers := slices.DeleteFunc(slices.Clone(b), func(change *client.Change) bool {
		return change.Op.Code() != entry.CodeTransfer || !slices.Contains(change.Parties(), party)
	})
	if len(transfers) == 0 {
		return fmt.Errorf("%s is party to no transfer in the bundle", holder)
	}
	objections := make([]error, len(transfers))
	err = sending.EachAtOnce(d.Ctx, transfers, func(i int, change *client.Change) error {
		objections[i] = precheck.NotSaved(d.Ctx, d.Client, change, change.Op.(*entry.Transfer))
		return nil
	})
	if err != nil {
		return err
	}
	withdrawals, warned := draftFile{isBundle: true}, false
	for i, change := range transfers {
		if objections[i] != nil {
			fmt.Fprintf(d.stderr, "Warning: %s: %v\n", change.Op, objections[i])
		}
		if !errors.Is(objections[i], precheck.ErrTooLate) { // a doubt about one must not leave the others standing
			withdrawals.Bundle = append(withdrawals.Bundle, d.Client.DraftAt(d.Head, &entry.Withdraw{Holder: party, Transfer: change.ID()}))
			warned = warned || d.warnOfOrder(change, party)
		}
	}
	if len(withdrawals.Bundle) == 0 {
		return fmt.Errorf("%w: every transfer in the bundle to which %s is party is saved", precheck.ErrTooLate, holder)
	}
	if err := sig.UseEach(d.keys, withdrawals.Sign); err != nil {
		return err
	}
	fmt.Fprintln(d.stderr, "A transfer that is saved first stands, so look the numbers up once this is submitted.")
	return withdrawals.save(cmd, f.out)
}
