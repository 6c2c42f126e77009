package member

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/registry/drafter"
)

func poolGroup() *cobra.Command {
	return command.Group("pool", "Act for the free pool, as the registrar", changeCommand(&cobra.Command{
		Use: "add RANGE", Short: "Add numbers that are new to the registry", Args: cobra.ExactArgs(1),
	}, func(d *drafting) entry.Op { return &entry.AddNumbers{Range: d.Numbers(d.args[0])} }))
}

type transferFlags struct {
	draftFlags
	drafter.Terms
	from     string
	evidence []string
	all      bool
}

func transferCommand() *cobra.Command {
	var t transferFlags
	cmd := &cobra.Command{
		Use:   "transfer RANGE... --to HOLDER",
		Short: "Draft a transfer, an allocation or a return",
		Long: `Move numbers from one holder to another. An allocation is from "pool", and a return is to it.

Both parties and the registrar must sign, so write the change with --out and pass it on.
Several ranges, or --all, make a bundle that is signed in one act.`,
		Example: "  cadastre transfer 192.0.2.0/24 --to BUYER --evidence contract.pdf --key seller.key --out sale.change",
		Args: func(cmd *cobra.Command, args []string) error {
			if t.all {
				return cobra.MaximumNArgs(0)(cmd, args)
			}
			return cobra.MinimumNArgs(1)(cmd, args)
		},
	}
	cmd.Flags().StringVar(&t.To, "to", "", "the `holder` who receives the numbers")
	cmd.Flags().StringVar(&t.from, "from", "", "the `holder` who gives them (default: whoever holds them)")
	cmd.Flags().StringArrayVar(&t.evidence, "evidence", nil, "attach this `file`, which only the parties and the operator can read (repeatable)")
	cmd.Flags().BoolVar(&t.Keep, "keep-assignments", false, "the assignments in the range go to the new holder")
	cmd.Flags().BoolVar(&t.Drop, "drop-assignments", false, "the assignments in the range are deleted")
	cmd.MarkFlagsMutuallyExclusive("keep-assignments", "drop-assignments")
	cmd.Flags().Uint16Var(&t.Days, "days", drafter.DefaultDays, "the draft lapses after this many days; 0 is never")
	cmd.Flags().BoolVar(&t.all, "all", false, "transfer all that --from holds, in place of a range")
	command.Require(cmd, "to")
	t.addAll(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) != 1 {
			return t.draftMany(cmd, args)
		}
		return t.run(cmd, args, t.draftOne)
	}
	return cmd
}

func (t *transferFlags) draftOne(d *drafting) entry.Op {
	numbers := d.Numbers(d.args[0])
	op := t.terms(d, d.HolderOf(numbers, t.from))
	op.Range = numbers
	return &op
}

// terms returns a transfer that lacks only its numbers.
func (t *transferFlags) terms(d *drafting, from entry.HolderID) entry.Transfer {
	op := d.Transfer(from, t.Terms, cmp.Or(strings.Join(d.args, " "), "them"))
	for _, file := range t.evidence {
		op.Evidence = append(op.Evidence, d.document(file))
	}
	return op
}
