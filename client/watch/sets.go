package watch

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// setsAtOnce is how many sets are read side by side.
const setsAtOnce = 8

// setsOf returns the AS sets of some holdings, as a lookup shows each. Before version 7 of the rules it returns none, since the records have them.
func setsOf(ctx context.Context, c *client.Client, held []number.Range) ([]routes.Set, error) {
	var queries []state.Query
	for _, r := range held {
		if r.Family == number.ASN && c.Head().HasSets() {
			queries = append(queries, state.Query{Kind: state.QuerySets, Range: r})
		}
	}
	var heads []state.SetHead
	for len(queries) > 0 {
		answers, err := c.LookupMany(ctx, queries)
		if err != nil {
			return nil, err
		}
		queries = nil
		for _, a := range answers {
			if heads = append(heads, a.Sets...); a.Next != nil {
				queries = append(queries, *a.Next)
			}
		}
	}
	shown := make([][]routes.Set, len(heads))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setsAtOnce)
	for i, head := range heads {
		if !head.IsWellNamed() {
			continue
		}
		group.Go(func() (failure error) {
			shown[i] = inforce.Named(head.Name, func(q state.Query) *state.Answer {
				a, err := c.Lookup(ctx, q)
				if failure = cmp.Or(failure, err); err != nil {
					return &state.Answer{Query: q}
				}
				return a.Answer
			})
			return failure
		})
	}
	err := group.Wait()
	return slices.Concat(shown...), err
}
