package client

import (
	"context"
	"errors"
	"iter"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/state"
)

// A replica answers only from its newest state, so on a busy registry no number
// of tries gets all the pages of a long list from one.
const (
	// oneStateTries is how many times LookupAll starts again for any change between two pages.
	oneStateTries = 2
	mostPageTries = 6
)

var errPagesDisagree = errors.New("the registry changed between the pages of the answer, so that they cannot be joined: ask again")

// A Span is the checkpoints of the first and the last page of an answer. Each item
// is proven at its own page's. Together they may be the state of no one checkpoint.
type Span struct {
	First checkpoint.Number `json:"first"`
	Last  checkpoint.Number `json:"last"`
}

// Pages yields the answer to q and then each further page, until an error.
// Each page is proven by itself, and may be at a later checkpoint than the last.
func (c *Client) Pages(ctx context.Context, q state.Query) iter.Seq2[*Answer, error] {
	return func(yield func(*Answer, error) bool) {
		for next := &q; next != nil; {
			page, err := c.Lookup(ctx, *next)
			if !yield(page, err) || err != nil {
				return
			}
			next = page.Next
		}
	}
}

// LookupAll joins every page of q into one answer, under the last page's Head.
// If there was more than one, its Receipt is nil. It starts again if the state
// changes meanwhile. If that keeps happening, it joins pages of several states and
// sets Span, but never across a recovery, nor into holdings that overlap.
func (c *Client) LookupAll(ctx context.Context, q state.Query) (*Answer, error) {
	for try := 1; ; try++ {
		all, err := c.joinPages(ctx, q, try <= oneStateTries)
		if !errors.Is(err, errPagesDisagree) || try == mostPageTries {
			return all, err
		}
	}
}

func (c *Client) joinPages(ctx context.Context, q state.Query, oneState bool) (*Answer, error) {
	var all *Answer
	for page, err := range c.Pages(ctx, q) {
		if err != nil {
			return nil, err
		}
		if all == nil {
			all = page
			continue
		}
		if err := all.restOn(page); err != nil {
			return nil, err
		}
		if q.Kind == state.QuerySet { // whose head shows whether it has changed
			if page.Set == nil || page.Set.SetHead != all.Set.SetHead {
				return nil, errPagesDisagree
			}
			all.Set.Lists = append(all.Set.Lists, page.Set.Lists...)
		} else if oneState && all.Span != nil || overlapAtJoin(all.Holdings, page.Holdings) {
			return nil, errPagesDisagree
		}
		if q.Kind == state.QueryHolder && all.Holder != nil && page.Holder != nil {
			all.Holder.Contacts = append(all.Holder.Contacts, page.Holder.Contacts...)
		}
		all.Records = append(all.Records, page.Records...)
		all.Holdings = append(all.Holdings, page.Holdings...)
		all.Removed = append(all.Removed, page.Removed...)
		all.Sets = append(all.Sets, page.Sets...)
		all.Head = page.Head
		all.Fence = page.Fence
		all.Next = nil
		all.proof = nil
	}
	return all, nil
}

// restOn notes that what is made of a also rests on a later page, unless a recovery lies between them.
func (a *Answer) restOn(page *Answer) error {
	switch {
	case page.Head.context() != a.Head.context():
		return errPagesDisagree
	case a.Span != nil:
		a.Span.Last = page.Head.Number
	case page.Head.StateRoot != a.Head.StateRoot:
		a.Span = &Span{a.Head.Number, page.Head.Number}
	}
	return nil
}

func overlapAtJoin(before, after []state.Holding) bool {
	return len(before) > 0 && len(after) > 0 && before[len(before)-1].Range.Overlaps(after[0].Range)
}
