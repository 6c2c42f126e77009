package watch

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/trust"
)

const (
	// askFor bounds each question to the replicas, which may be down just when a watch matters.
	askFor = 5 * time.Second
	// holdEventsFor bounds a series of questions that new events wait for. The
	// replicas may be an intruder's, and choose how many pages a history has.
	holdEventsFor = 10 * time.Second
)

var errNoVerdicts = errors.New("no replica of the recovered registry shows its verdicts")

func page(ctx context.Context, c *client.Client, s history.Subject, before uint64, limit int) (*history.History, error) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	return c.History(ctx, s, before, limit)
}

// oldest returns the first entry below before that the replicas show in a history, or nil.
func oldest(ctx context.Context, c *client.Client, s history.Subject, before uint64) (first *history.Item, err error) {
	for low, high := uint64(0), before; low < high; {
		middle := low + (high-low+1)/2
		h, err := page(ctx, c, s, middle, 1)
		if err != nil {
			return nil, err
		}
		if len(h.Items) == 0 {
			low = middle
		} else {
			first, high = &h.Items[0], h.Items[0].Index
		}
	}
	return first, nil
}

// A search reads a history backwards, from below entry before down to entry first.
// After a failure it goes on where it stopped.
type search struct {
	about         history.Subject
	first, before uint64
	keep          func(*Event) bool
	// found are the changes that keep picked, newest first.
	found []Event
	// limit is the size of the last page. Pages start small, and again after one has failed.
	limit int
}

// run reads the rest. If a recovery is given, every change must come with its word.
func (s *search) run(ctx context.Context, c *client.Client, recovery *trust.Record) error {
	for s.before > s.first {
		s.limit = min(max(4*s.limit, history.DefaultLimit), history.MaxLimit)
		h, err := page(ctx, c, s.about, s.before, s.limit)
		if err != nil {
			s.limit = 0
			return err
		}
		if recovery != nil && (h.Checkpoint.Epoch < recovery.Epoch || history.AnyUnknown(h.Items)) {
			return errNoVerdicts
		}
		for _, item := range h.Items {
			e := Event{
				Index: item.Index, ID: item.ID, Says: item.Says, Signers: item.Signers, Standing: item.Standing, Verdict: item.Verdict,
				about: s.about, change: item.Change, order: item.Trustees,
			}
			if item.Change != nil && item.Index >= s.first && s.keep(&e) {
				s.found = append(s.found, e)
			}
		}
		s.before = h.Next
	}
	return nil
}
