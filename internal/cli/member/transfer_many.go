package member

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/sending"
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
	terms := t.terms(d, d.Holder(t.from))
	ranges, err := input.Each(args, number.Parse)
	if t.all && d.Err == nil {
		ranges, err = d.Client.Held(d.Ctx, terms.From)
	}
	if err := errors.Join(d.Err, err); err != nil {
		return err
	}
	if len(ranges) == 0 {
		return fmt.Errorf("%s holds nothing", t.from)
	}
	b := draftFile{isBundle: true}
	for _, terms.Range = range ranges {
		b.Bundle = append(b.Bundle, d.Client.DraftAt(d.Head, new(terms), d.Documents...))
	}
	if err := b.Check(); err != nil {
		return err
	}
	err = sending.EachAtOnce(d.Ctx, b.Bundle, func(i int, _ *client.Change) error {
		holder, err := d.Client.HolderOf(d.Ctx, ranges[i])
		if err == nil && holder != terms.From {
			err = fmt.Errorf("%s does not hold %s", t.from, ranges[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	losses, err := d.Weigh(b.Bundle)
	if err == nil {
		err = d.Client.ProveParties(d.Ctx, b.Bundle)
	}
	if err != nil {
		return err
	}
	reviews := b.Reviews(d.Client.Chain())
	for i, review := range reviews {
		review.AddLoss(losses[i])
	}
	b.print(d.stderr, reviews)
	if err := sig.UseEach(d.keys, b.Sign); err != nil {
		return err
	}
	return b.save(cmd, t.out)
}
