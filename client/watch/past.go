package watch

import (
	"context"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

// A past finds the changes that a recovery set aside, among those that a watch has reported
// and does not remember. They are in the history of the holder, or of numbers that it has had.
type past struct {
	subject *subject
	// end is the first entry that the watch remembers.
	end    uint64
	own    search
	ranges []search
}

func newPast(s *subject, end uint64) *past {
	keep := func(e *Event) bool { return e.Verdict != nil || e.change.Op.Code() == entry.CodeTransfer }
	return &past{subject: s, end: end, own: search{about: history.Subject{Holder: s.id}, before: end, keep: keep}}
}

// find returns them oldest first. After a failure it goes on where it stopped.
func (p *past) find(ctx context.Context, c *client.Client, recovery *trust.Record) ([]Event, error) {
	if setsNothingAside(recovery) {
		return nil, nil
	}
	if err := p.own.run(ctx, c, recovery); err != nil {
		return nil, err
	}
	if p.ranges == nil {
		p.ranges = p.searchesOfNumbers()
	}
	found := slices.DeleteFunc(slices.Clone(p.own.found), func(e Event) bool { return e.Verdict == nil })
	for i := range p.ranges {
		if err := p.ranges[i].run(ctx, c, recovery); err != nil {
			return nil, err
		}
		found = append(found, p.ranges[i].found...)
	}
	slices.SortStableFunc(found, byIndex)
	return slices.CompactFunc(found, func(a, b Event) bool { return a.Index == b.Index }), nil
}

// searchesOfNumbers covers each number's whole past, since a watch that catches up prints what came before a purchase.
// Numbers that only a forged gift brought are covered from that gift on.
func (p *past) searchesOfNumbers() (searches []search) {
	var since spans.Map[uint64]
	for _, r := range p.subject.numbers {
		since.Set(r, 0)
	}
	for _, e := range p.own.found { // newest first, so the oldest transfer has the last word
		op, ok := e.change.Op.(*entry.Transfer)
		switch {
		case !ok:
		case op.From == p.subject.id || e.Verdict == nil:
			since.Set(op.Range, 0)
		default: // a forged gift must not hide what came before it to numbers that the holder has
			for _, r := range op.Range.Without(spans.Overlapping(p.subject.numbers, op.Range)) {
				since.Set(r, e.Index)
			}
		}
	}
	setAside := func(e *Event) bool { return e.Verdict != nil }
	for _, family := range number.Families {
		for span := range since.Overlapping(number.Prefix(family, number.Number{}, 0)) {
			searches = append(searches, search{about: history.Subject{Range: span.Range}, first: span.Value, before: p.end, keep: setAside})
		}
	}
	return searches
}
