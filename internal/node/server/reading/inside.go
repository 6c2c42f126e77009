package reading

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Pages go by the names of records. So every piece of a split record comes on the page of
// its name, which may be well before the page of the numbers that the piece lies at.
// Where each piece takes a proof, those of one name may fill several pages.

// Inside returns the page of objects that l asks for, in order, and the list for the next page.
func (r *Reading) Inside(l List) (objects []Object, next *List) {
	if edges := r.edgePieces(l.Range); l.Outermost {
		objects, next = r.outermost(l, edges)
	} else {
		page, more := r.inside(l.Query, edges)
		objects, next = slices.DeleteFunc(page, l.isDone), l.at(more)
	}
	if l.Mailboxes {
		objects, next = r.withMailboxes(l, objects, next)
	}
	if r.state == nil { // a piece at an edge is proven with its record, but no query has it as an answer
		shown := &state.Answer{Query: l.Query}
		for _, o := range objects {
			shown.Records = append(shown.Records, o.Record)
		}
		r.verified = append(r.verified, shown)
	}
	return objects, next
}

// edgePieces returns the pieces inside a range whose extents are not. The state's list goes by extents, and so lacks them.
func (r *Reading) edgePieces(within number.Range) []state.Record {
	var pieces []state.Record
	for i, end := range []number.Number{within.First, within.Last} {
		stored := r.askStored(state.Query{Kind: state.QueryNumbers, Range: number.Single(within.Family, end)})
		pieces = append(pieces, inforce.Describing(piecesInside(within, stored.Records, i > 0))...)
		r.atEdges = append(r.atEdges, r.describing(stored).Records...)
	}
	return pieces
}

// piecesInside is edgePieces for the records at one end.
func piecesInside(within number.Range, records []state.Record, isLast bool) (pieces []state.Record) {
	for _, record := range records {
		taken := isLast && record.Extent().Contains(within) // at the first end
		if taken || isInside(record.Extent(), within) {
			continue
		}
		for _, piece := range record.Pieces(within) {
			if isInside(piece.Range, within) {
				pieces = append(pieces, piece)
			}
		}
	}
	return pieces
}

func isInside(numbers, within number.Range) bool {
	return within.Contains(numbers) && numbers != within
}

// listedBefore returns the pieces that contain numbers, of the records on the pages before q's.
func (r *Reading) listedBefore(q state.Query, numbers number.Range) []Object {
	if q.After == "" {
		return nil
	}
	covering, _ := r.covering(numbers)
	return slices.DeleteFunc(covering, func(o Object) bool {
		extent := o.Extent() // a bare holding has none
		return !extent.Valid() || !q.Range.Contains(extent) || extent == q.Range || o.Name.Compare(cursor(q.After)) > 0
	})
}

// inside merges a page of records with a page of the holdings that they lie in,
// and ends where the shorter one does. It adds the edge pieces whose names are on that page.
func (r *Reading) inside(q state.Query, edges []state.Record) (objects []Object, next *state.Query) {
	rest, after := q.Range, cursor(q.After)
	if q.After != "" && rest.First.Less(after.Range.First) {
		rest.First = after.Range.First
	}
	if q.After != "" && after == lastName(after.Range) {
		// Nothing else starts there, and its holding must not fill the page again.
		var more bool
		rest, more = rest.Above(after.Range)
		if !more {
			return nil, nil
		}
	}
	listed := r.Ask(q)
	r.listedAll = q.After == "" && listed.Next == nil
	records := slices.Concat(listed.Records, edges)
	var end entry.Name
	next = listed.Next
	if next != nil {
		end = cursor(next.After)
	}
	held := r.Ask(state.Query{Kind: state.QueryNumbers, Range: rest, Limit: q.Limit})
	holdings := holdingsIn(held)
	if held.Next != nil {
		if last := lastName(cursor(held.Next.After).Range); next == nil || last.Compare(end) < 0 {
			next, end = continued(q, last), last
		}
	}
	var bare []Object
	start := len(r.proof)
	for _, h := range holdings {
		o := Bare(h)
		describes := describesAll(h.Range)
		onPage := (after == entry.Name{} || after.Compare(o.Name) < 0) && (next == nil || o.Name.Compare(end) <= 0)
		if !onPage || !q.Range.Contains(h.Range) || h.Range == q.Range || slices.ContainsFunc(records, describes) {
			continue
		}
		if slices.ContainsFunc(r.atEdges, describes) {
			continue
		}
		if !slices.ContainsFunc(r.listedBefore(q, h.Range), func(p Object) bool { return describes(p.Record) }) {
			bare = append(bare, o)
		}
		if len(r.proof)-start > pageBytes {
			next, end = continued(q, o.Name), o.Name
			break
		}
	}
	for _, record := range records {
		if q.After != "" && record.Name.Compare(after) <= 0 || next != nil && record.Name.Compare(end) > 0 {
			continue
		}
		party := holderOf(holdings, record.Range)
		// The page's holdings may stop short of a piece, or start after it.
		unseen := !rest.Contains(record.Range) || held.Next != nil && cursor(held.Next.After).Range.Last.Less(record.Range.Last)
		if party == nil && unseen && len(r.proof)-start <= 2*pageBytes {
			if h := r.Ask(state.Query{Kind: state.QueryNumbers, Range: record.Range, Limit: state.MaxLimit}).Holder; h != nil {
				party = &Party{h.ID, h.Handle}
			}
		}
		objects = append(objects, Object{Record: record, Holder: party})
	}
	objects = append(objects, bare...)
	slices.SortStableFunc(objects, byRange)
	return objects, next
}

// continued is q for the page after a name.
func continued(q state.Query, after entry.Name) *state.Query {
	q.After = string(after.Append(nil))
	return &q
}

func byRange(a, b Object) int {
	return cmp.Or(a.Range.Compare(b.Range), cmp.Compare(a.Name.Kind, b.Name.Kind))
}

// holderOf returns who has every one of numbers, as far as holdings show.
func holderOf(holdings []state.Holding, numbers number.Range) (party *Party) {
	for _, h := range holdings {
		if !h.Range.Overlaps(numbers) {
			continue
		}
		if numbers.First.Less(h.Range.First) || party != nil && party.ID != h.Holder {
			return nil
		}
		party = &Party{h.Holder, h.Handle}
		var more bool
		numbers, more = numbers.Above(h.Range)
		if !more {
			return party
		}
	}
	return nil
}

// cursor is the name in a checked query's After, or the zero name.
func cursor(after string) entry.Name {
	if after == "" {
		return entry.Name{}
	}
	r, _ := number.Decode([]byte(after[1:]))
	return entry.Name{Kind: entry.Kind(after[0]), Range: r}
}

// lastName is the last name that starts within r.
func lastName(r number.Range) entry.Name {
	return entry.Name{Kind: entry.KindAssignment, Range: number.Single(r.Family, r.Last)}
}
