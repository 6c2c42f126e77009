package draft

import (
	"context"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/state"
)

// mostRequests are twice what sets take that do not change meanwhile. Any that keep changing are then only named.
const mostRequests = 6

// ShownSets returns the sets that a lookup of numbers shows from version 7 of the rules, and its answer in the same state.
// A replica answers only from its newest state, so the lookup is made again, in one request with all that the sets take.
func ShownSets(ctx context.Context, c *client.Client, a *client.Answer) (_ *client.Answer, _ routes.Data, err error) {
	answers := []*client.Answer{a}
	for request := 0; a.Head.HasSets() && inforce.MayHaveSets(a.Query.Range, a.Holder); request++ {
		needed, lacksOne := []state.Query{a.Query}, false
		sets := inforce.Shown(a.Query.Range, func(q state.Query) *state.Answer {
			needed = append(needed, q)
			if i := slices.IndexFunc(answers, func(known *client.Answer) bool { return known.Query == q }); i >= 0 {
				return answers[i].Answer
			}
			lacksOne = true
			return &state.Answer{Query: q, Next: &q}
		})
		if !lacksOne || request == mostRequests {
			if last := answers[len(answers)-1].Head; last.StateRoot != a.Head.StateRoot { // the replica has cut its reply short
				a.Span = &client.Span{First: a.Head.Number, Last: last.Number}
			}
			return a, sets, nil
		}
		if answers, err = c.LookupMany(ctx, needed); err != nil {
			return nil, routes.Data{}, err
		}
		a = answers[0]
	}
	return a, routes.Data{}, nil
}
