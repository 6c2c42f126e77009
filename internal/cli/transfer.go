package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/command"
)

func init() {
	register(transferCommand)
	register(func() *cobra.Command {
		return command.Group("pool", "Act for the free pool, as the registrar", changeCommand(&cobra.Command{
			Use: "add RANGE", Short: "Add numbers that are new to the registry", Args: cobra.ExactArgs(1),
		}, func(d *drafting) entry.Op { return &entry.AddNumbers{Range: d.numbers(d.args[0])} }))
	})
}

func transferCommand() *cobra.Command {
	var from, to string
	var evidence []string
	var days uint16
	var drop bool
	var op entry.Transfer
	cmd := &cobra.Command{
		Use:   "transfer RANGE --to HOLDER",
		Short: "Draft a transfer, an allocation or a return",
		Long: `Move numbers from one holder to another. An allocation is from "pool", and a return is to it.

Both parties and the registrar must sign, so write the change with --out and pass it on.`,
		Example: "  cadastre transfer 192.0.2.0/24 --to BUYER --evidence contract.pdf --key seller.key --out sale.change",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&to, "to", "", "the `holder` who receives the numbers")
	cmd.Flags().StringVar(&from, "from", "", "the `holder` who gives them (default: whoever holds them)")
	cmd.Flags().StringArrayVar(&evidence, "evidence", nil, "attach this `file`, which only the parties and the operator can read (repeatable)")
	cmd.Flags().BoolVar(&op.KeepAssignments, "keep-assignments", false, "the assignments in the range go to the new holder")
	cmd.Flags().BoolVar(&drop, "drop-assignments", false, "the assignments in the range are deleted")
	cmd.MarkFlagsMutuallyExclusive("keep-assignments", "drop-assignments")
	cmd.Flags().Uint16Var(&days, "days", 30, "the draft lapses after this many days; 0 is never")
	command.Require(cmd, "to")
	return changeCommand(cmd, func(d *drafting) entry.Op {
		op.Range = d.numbers(d.args[0])
		op.From = d.holderOf(op.Range, from)
		op.To = d.holder(to)
		if d.err == nil && op.From == op.To {
			d.fail(fmt.Errorf("%s already holds %s", to, op.Range))
		}
		if d.err == nil {
			count, err := d.client.CountAssignments(d.ctx, op.Range)
			d.fail(err)
			d.assignments = &count
			if count > 0 && !op.KeepAssignments && !drop {
				d.fail(fmt.Errorf("%s has %d assignment(s): choose with --keep-assignments or --drop-assignments", op.Range, count))
			}
		}
		for _, file := range evidence {
			op.Evidence = append(op.Evidence, d.document(file))
		}
		if days > 0 {
			op.Expires = uint64(time.Now().AddDate(0, 0, int(days)).Unix())
		}
		return &op
	})
}

// checkDropped stops a transfer that would drop more assignments than its drafter
// chose to, since its signers saw that count. Accepted lifts the limit. It does not
// ask who holds the numbers, since the seller may get them before the transfer arrives.
func checkDropped(cmd *cobra.Command, c *client.Client, change *client.Change, op *entry.Transfer, accepted bool) error {
	count, err := c.CountAssignments(cmd.Context(), op.Range)
	if err != nil || count == 0 {
		return err
	}
	chosen := *cmp.Or(change.Assignments, new(0))
	if !op.KeepAssignments && !accepted && count > chosen {
		return fmt.Errorf("the transfer would drop %d assignment(s), and its drafter chose that for %d: add --drop-assignments, or withdraw it and draft it again", count, chosen)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), &client.Assignments{Count: &count, Kept: op.KeepAssignments, Proven: true})
	return nil
}
