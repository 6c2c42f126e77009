package member

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// draftMany writes a bundle of transfers on the same terms, of the ranges in args, or of all that a holder has.
func (t *transferFlags) draftMany(cmd *cobra.Command, args []string) error {
	if t.out == "" || t.from == "" {
		return errors.New("many ranges make a bundle: name their holder with --from, and its file with --out")
	}
	d, err := t.begin(cmd, args)
	if err != nil {
		return err
	}
	terms := t.terms(d, d.holder(t.from))
	ranges, err := input.Each(args, number.Parse)
	if t.all && d.err == nil {
		ranges, err = d.client.Held(d.ctx, terms.From)
	}
	if err := errors.Join(d.err, err); err != nil {
		return err
	}
	if len(ranges) == 0 {
		return fmt.Errorf("%s holds nothing", t.from)
	}
	b := draftFile{isBundle: true}
	for _, terms.Range = range ranges {
		change := d.client.DraftAt(d.head, new(terms), d.documents...)
		change.Handles = d.handles
		b.Bundle = append(b.Bundle, change)
	}
	if err := b.Check(); err != nil {
		return err
	}
	reviews := make([]*client.Review, len(ranges))
	err = eachAtOnce(cmd, b.Bundle, func(i int, change *client.Change) (err error) {
		reviews[i], err = t.checkOne(d, change)
		return err
	})
	if err == nil {
		err = d.client.ProveParties(d.ctx, b.Bundle)
	}
	if err != nil {
		return err
	}
	for i, named := range b.Reviews(d.client.Chain()) {
		reviews[i].Parties = named.Parties
	}
	b.print(d.stderr, reviews)
	if err := sig.UseEach(d.keys, b.Sign); err != nil {
		return err
	}
	return b.save(cmd, t.out)
}

// checkOne checks a bundle's transfer against the registry, and notes its assignments.
func (t *transferFlags) checkOne(d *drafting, change *client.Change) (*client.Review, error) {
	op := change.Op.(*entry.Transfer)
	holder, err := d.client.HolderOf(d.ctx, op.Range)
	if err != nil {
		return nil, err
	}
	if holder != op.From {
		return nil, fmt.Errorf("%s does not hold %s", t.from, op.Range)
	}
	if change.Assignments, err = t.countAssignments(d, op.Range); err != nil {
		return nil, err
	}
	review := change.Review()
	review.Warnings, err = d.client.RoutingHarms(d.ctx, op)
	return review, err
}
