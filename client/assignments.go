package client

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A recordSearch collects the pieces of records that overlap some ranges.
type recordSearch struct {
	pieces []state.Record
	seen   map[recordPiece]bool
	// queries are still to be asked, each for the range at the same place in within.
	queries []state.Query
	within  []number.Range
}

type recordPiece struct {
	name entry.Name
	at   number.Range
}

func (s *recordSearch) ask(q state.Query, within number.Range) {
	s.queries, s.within = append(s.queries, q), append(s.within, within)
}

// askEnds asks for the records that cover the first and the last number of r.
func (s *recordSearch) askEnds(r, within number.Range) {
	for _, n := range slices.Compact([]number.Number{r.First, r.Last}) {
		s.ask(state.Query{Kind: state.QueryNumbers, Range: number.Single(r.Family, n), Limit: 1}, within)
	}
}

func (s *recordSearch) take(answer *Answer, within number.Range) {
	inside := answer.Query.Kind == state.QueryInside
	if inside && answer.Next != nil {
		s.ask(*answer.Next, within)
	}
	for _, record := range answer.Records {
		record.Range, _ = record.Range.Intersect(within)
		key := recordPiece{record.Name, record.Range}
		if s.seen[key] {
			continue
		}
		s.seen[key] = true
		s.pieces = append(s.pieces, record)
		if inside {
			continue
		}
		// An answer about one number shows one piece of a split record, so look beside it.
		named, _ := record.Name.Range.Intersect(within)
		for _, rest := range named.Without([]number.Range{record.Range}) {
			s.askEnds(rest, within)
		}
	}
}

// Records returns every piece of a record that overlaps one of the ranges, cut to that range.
// Each is proven, but they may be of several checkpoints between two recoveries.
func (c *Client) Records(ctx context.Context, ranges ...number.Range) ([]state.Record, error) {
	s := recordSearch{seen: map[recordPiece]bool{}}
	for _, r := range ranges {
		// A record that overlaps r lies inside it, or covers one of its ends.
		s.ask(state.Query{Kind: state.QueryInside, Range: r, Limit: state.MaxLimit}, r)
		s.askEnds(r, r)
	}
	var first *Answer
	for len(s.queries) > 0 {
		answers, err := c.LookupMany(ctx, s.queries)
		if err != nil {
			return nil, err
		}
		within := s.within
		s.queries, s.within = nil, nil
		for i, answer := range answers {
			first = cmp.Or(first, answer)
			if err := first.restOn(answer); err != nil {
				return nil, err
			}
			s.take(answer, within[i])
		}
	}
	return s.pieces, nil
}

// Assignments returns every piece of an assignment within held.
func (c *Client) Assignments(ctx context.Context, held ...number.Range) ([]state.Record, error) {
	pieces, err := c.Records(ctx, held...)
	return slices.DeleteFunc(pieces, func(r state.Record) bool { return r.Name.Kind != entry.KindAssignment }), err
}

// CountAssignments returns how many assignments a transfer of r would drop or take along, wholly or in part.
func (c *Client) CountAssignments(ctx context.Context, r number.Range) (int, error) {
	pieces, err := c.Records(ctx, r)
	return countAssignments(pieces), err
}

func countAssignments(pieces []state.Record) int {
	names := map[entry.Name]bool{}
	for _, piece := range pieces {
		if piece.Name.Kind == entry.KindAssignment {
			names[piece.Name] = true
		}
	}
	return len(names)
}
