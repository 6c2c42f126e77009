package client

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// poolQuery shows whether there is a custodian.
var poolQuery = state.Query{Kind: state.QueryHolder, Holder: entry.Pool, Limit: 1}

// findByOtherNames replaces each answer that nobody has a handle, if a holder has that name from the old database.
func (c *Client) findByOtherNames(ctx context.Context, answers []*Answer) error {
	var missed []int
	var byKey []state.Query
	for i, a := range answers {
		if q, isAbsent := a.ByOrganisation(); isAbsent {
			missed, byKey = append(missed, i), append(byKey, q)
		}
	}
	if missed == nil {
		return nil
	}
	found, err := c.lookupEach(ctx, byKey)
	if err != nil {
		return err
	}
	var open []missedName
	var pool *state.Holder
	for n, a := range found {
		answer := &answers[missed[n]]
		asked := (*answer).Query
		if !a.Holder.KeepsKey(asked.Handle) {
			open = append(open, missedName{asked, answer})
			if a.Holder != nil && pool == nil {
				ofPool, err := c.lookup(ctx, poolQuery)
				if err != nil {
					return err
				}
				pool = ofPool.Holder
			}
		}
		if a.Holder.AnswersTo(asked.Handle, pool) {
			*answer = a
		}
	}
	for some := range slices.Chunk(open, api.MaxBulkLookups) {
		if err := c.findSuggested(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// A missedName is a query for a handle that nobody has, and where its answer goes.
type missedName struct {
	state.Query
	answer **Answer
}

// findSuggested is for the names that the state does not index. A replica's suggestion counts if that holder is proven to have the name.
func (c *Client) findSuggested(ctx context.Context, missed []missedName) error {
	var names []string
	for _, m := range missed {
		names = append(names, rules.FoldHandle(m.Handle))
	}
	suggested, err := c.suggestHolders(ctx, names)
	if err != nil {
		return fmt.Errorf("no holder has the handle %.80q, and no replica said whether one has that as another name: %w", names[0], err)
	}
	for n, m := range missed {
		id, ok := suggested[names[n]]
		if !ok {
			continue
		}
		q := m.Query
		q.Holder, q.Handle = id, ""
		found, err := c.lookupEach(ctx, []state.Query{q, poolQuery})
		if err != nil {
			return err
		}
		h := found[0].Holder
		if h == nil || !slices.Contains(h.OtherNames(found[1].Holder), names[n]) {
			continue
		}
		if lost, err := c.hasLostID(ctx, h, names[n]); err != nil {
			return err
		} else if !lost {
			*m.answer = found[0]
		}
	}
	return nil
}

// hasLostID reports whether a name is only the id under which h was enrolled, and h's first row states another.
func (c *Client) hasLostID(ctx context.Context, h *state.Holder, name string) (bool, error) {
	if h.KeepsKey(name) {
		return false, nil
	}
	held, err := c.lookup(ctx, state.Query{Kind: state.QueryHoldings, Holder: h.ID, Limit: 1})
	if err != nil || len(held.Holdings) == 0 {
		return false, err
	}
	first := held.Holdings[0].Range
	row, err := c.lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: number.Single(first.Family, first.First)})
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(row.Records, func(r state.Record) bool {
		stated := state.IDInRow(r.Fields[rpsl.FieldTail])
		return r.Name.Kind == entry.KindHolding && stated != "" && stated != name
	}), nil
}

func (c *Client) suggestHolders(ctx context.Context, names []string) (map[string]entry.HolderID, error) {
	return read(ctx, c, func(ctx context.Context, e *endpoint, floor *Head) (ids map[string]entry.HolderID, _ *Head, _ error) {
		body, err := e.Post(ctx, api.PathNames+"?"+floor.floor(), []byte(strings.Join(names, "\n")))
		if hasCode(err, api.CodeNotFound) { // a replica before release 0.14.0
			return nil, nil, nil
		}
		if err == nil {
			err = json.Unmarshal(body, &ids)
		}
		return ids, nil, err
	})
}
