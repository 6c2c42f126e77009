package client

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// HasSets reports whether the rules at h keep AS sets apart from records. Set and DraftSetAt need that.
func (h *Head) HasSets() bool { return h.chain.Epoch(h.Number.Epoch).Config.Rules >= rules.SetsVersion }

// checkSetsApart refuses answers about sets from before the rules kept them apart. Replicas of 0.12.0 give them.
func checkSetsApart(answers ...*Answer) error {
	for _, a := range answers {
		if err := a.Query.CheckVersion(a.Head.chain.Epoch(a.Head.Number.Epoch).Config.Rules); err != nil {
			return err
		}
	}
	return nil
}

// Set returns an AS set with all its lists, as one entry left it, or nil.
func (c *Client) Set(ctx context.Context, name string) (*state.Set, error) {
	answer, err := c.LookupAll(ctx, state.Query{Kind: state.QuerySet, Set: name})
	if err != nil {
		return nil, err
	}
	return answer.Set, nil
}

// DraftSetAt is DraftAt for a change to an AS set, of any size. The name and
// the members must be in their one spelling. A replacement with no members ends the set.
func (c *Client) DraftSetAt(head *Head, holder entry.HolderID, action rules.SetAction, name string, members []string) (_ *Change, err error) {
	change := c.DraftAt(head, nil)
	if change.Change, change.Pages, err = rules.DraftSet(change.Context, change.Stamp, holder, action, name, members); err != nil {
		return nil, err
	}
	return change, nil
}
