package member

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// checkNotSaved refuses to withdraw a transfer that is in the log. That the buyer holds the
// numbers does not tell, since a return can be signed before the sale that it undoes.
func (d *drafting) checkNotSaved(change *client.Change, op *entry.Transfer) {
	if !d.ready() {
		return
	}
	id, err := d.client.HolderOf(d.ctx, op.Range)
	if err == nil && id == op.From {
		return
	}
	index, saved, err := d.savedAs(change, op)
	if err != nil {
		d.fail(fmt.Errorf("learning whether the transfer is already saved: %w", err))
	} else if saved {
		d.fail(fmt.Errorf("it is too late: the transfer is entry %d, and only a new transfer can bring %s back", index, op.Range))
	}
}

// warnOfOrder says if the transfer is an order for a party, and the keys at hand cannot withdraw one.
// Their withdrawal is still of use: it stops any copy that lacks the trustees' signatures.
func (d *drafting) warnOfOrder(transfer *client.Change, party entry.HolderID) {
	var keys []sig.PublicKey
	for _, key := range d.keys {
		keys = append(keys, key.Public())
	}
	epoch := d.client.Chain().Current()
	effect := epoch.Record.Effect()
	stands := effect.IsRanked() && transfer.Context == epoch.Context && signers.Quorum(epoch, signers.Of(transfer.Change))
	if d.err != nil || !stands || signers.Quorum(epoch, keys) {
		return
	}
	holder, err := d.client.Holder(d.ctx, party.String())
	d.fail(err)
	if err == nil && holder.LastResort {
		fmt.Fprintf(d.stderr, "Warning: %s is an order, and still stands unless %d trustees sign a withdrawal of it.\n", d.args[0], epoch.Config.TrusteeQuorum)
	}
}

// savedAs returns the entry of a transfer that is in force. A replica can leave an entry out of a
// history, so the buyer's holdings come first: each is proven, and names the entry that gave it.
func (d *drafting) savedAs(change *client.Change, op *entry.Transfer) (index uint64, saved bool, err error) {
	answer, err := d.client.LookupAll(d.ctx, state.Query{Kind: state.QueryNumbers, Range: op.Range, Limit: state.MaxLimit})
	if err != nil {
		return 0, false, err
	}
	holdings := answer.Holdings
	if answer.Holding != nil {
		holdings = []state.Holding{*answer.Holding}
	}
	read := map[uint64]bool{}
	for _, h := range holdings {
		if h.Holder != op.To || h.Imported || h.Index < change.Stamp.Seen || read[h.Index] {
			continue
		}
		read[h.Index] = true
		logged, err := d.client.Entry(d.ctx, h.Index)
		if err != nil {
			return 0, false, err
		}
		gave, err := entry.ParseChange(logged.Entry)
		if err == nil && gave.ID() == change.ID() {
			return h.Index, true, nil
		}
	}
	item, err := findLogged(d.ctx, d.client, change)
	if err != nil {
		return 0, false, err
	}
	if item != nil {
		return item.Index, item.Standing != history.SetAside, nil
	}
	return d.searchLog(change, answer.Head, holdings)
}

// searchLog looks for a transfer whose numbers have all moved since it was drafted. It came no
// later than the oldest of their holdings, and only the log shows that it is not among those entries.
func (d *drafting) searchLog(change *client.Change, head *client.Head, holdings []state.Holding) (index uint64, saved bool, err error) {
	if len(holdings) == 0 {
		return 0, false, nil
	}
	oldest := slices.MinFunc(holdings, func(a, b state.Holding) int { return cmp.Compare(a.Index, b.Index) })
	found, err := d.client.SearchLog(d.ctx, head, change.Change, oldest.Index)
	if len(found) == 0 {
		return 0, false, err
	}
	recovery := history.LatestRecovery(d.client.Chain(), head.Number.Epoch)
	if recovery != nil && found[0] < recovery.Head.Size {
		return 0, false, fmt.Errorf("it is entry %d, but the history leaves that out, and so does not show whether a recovery kept it; try another replica", found[0])
	}
	return found[0], true, nil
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
	party := d.holder(holder)
	if d.err != nil {
		return d.err
	}
	withdrawals := draftFile{isBundle: true}
	for _, change := range b {
		if change.Op.Code() == entry.CodeTransfer && slices.Contains(change.Parties(), party) {
			withdrawals.Bundle = append(withdrawals.Bundle, d.client.DraftAt(d.head, &entry.Withdraw{Holder: party, Transfer: change.ID()}))
			if len(withdrawals.Bundle) == 1 {
				d.warnOfOrder(change, party)
			}
		}
	}
	if len(withdrawals.Bundle) == 0 {
		return fmt.Errorf("%s is party to no transfer in the bundle", holder)
	}
	if err := sig.UseEach(d.keys, withdrawals.Sign); err != nil {
		return err
	}
	fmt.Fprintln(d.stderr, "A transfer that is saved first stands, so look the numbers up once this is submitted.")
	return withdrawals.save(cmd, f.out)
}
