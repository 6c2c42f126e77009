package draft

import (
	"cmp"
	"context"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A pageReader keeps the first error of its lookups.
type pageReader struct {
	ctx    context.Context
	client *client.Client
	err    error
}

func (p *pageReader) fieldsAt(address number.Range) map[string]string {
	if p.err != nil {
		return nil
	}
	var answer *client.Answer
	if answer, p.err = p.client.Lookup(p.ctx, state.Query{Kind: state.QueryNumbers, Range: address}); p.err == nil {
		if pieces := piecesIn(answer); len(pieces) > 0 {
			return pieces[0].Fields
		}
	}
	return nil
}

// Members returns all the members of the set with this parsed name, or state.ErrNoSet.
func Members(ctx context.Context, c *client.Client, name string) ([]string, error) {
	_, owner, err := routes.ParseSetName(name)
	if err != nil {
		return nil, err
	}
	answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: owner.Range()})
	switch {
	case err != nil:
		return nil, err
	case !inforce.MayHaveSets(owner.Range(), answer.Holder):
		return nil, state.ErrNoSet
	case answer.Head.HasSets():
		set, err := c.Set(ctx, name)
		if err != nil {
			return nil, err
		}
		return set.Members()
	}
	// Before version 7 of the rules, a set lies in its owner's record and on pages.
	set, found := inforce.Of(append(piecesIn(answer), state.Record{})[0], answer.Holder.ID, nil).Set(name)
	if !found {
		return nil, state.ErrNoSet
	}
	pages := pageReader{ctx: ctx, client: c}
	members, err := set.AllMembers(pages.fieldsAt)
	return members, cmp.Or(pages.err, err)
}
