package client

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Assignments returns every piece of an assignment within held.
func (c *Client) Assignments(ctx context.Context, held ...number.Range) (pieces []state.Record, err error) {
	var queries []state.Query
	for _, r := range held {
		// An assignment of the whole range covers it, and is not inside it.
		queries = append(queries, state.Query{Kind: state.QueryNumbers, Range: r, Limit: 1}, state.Query{Kind: state.QueryInside, Range: r, Limit: state.MaxLimit})
	}
	type piece struct {
		name entry.Name
		at   number.Range
	}
	seen := map[piece]bool{}
	for len(queries) > 0 {
		answers, err := c.LookupMany(ctx, queries)
		if err != nil {
			return nil, err
		}
		queries = nil
		for _, answer := range answers {
			if answer.Next != nil && answer.Query.Kind == state.QueryInside {
				queries = append(queries, *answer.Next)
			}
			for _, record := range answer.Records {
				record.Range, _ = record.Range.Intersect(answer.Query.Range)
				if key := (piece{record.Name, record.Range}); record.Name.Kind == entry.KindAssignment && !seen[key] {
					pieces = append(pieces, record)
					seen[key] = true
				}
			}
		}
	}
	return pieces, nil
}

// CountAssignments returns how many assignments a transfer of r would drop or take along.
func (c *Client) CountAssignments(ctx context.Context, r number.Range) (int, error) {
	pieces, err := c.Assignments(ctx, r)
	names := map[entry.Name]bool{}
	for _, piece := range pieces {
		names[piece.Name] = true
	}
	return len(names), err
}
