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
	return s.runDownTo(ctx, c, recovery, s.first)
}

// runDownTo is run, but may stop once it has read entry least.
func (s *search) runDownTo(ctx context.Context, c *client.Client, recovery *trust.Record, least uint64) error {
	for s.before > least {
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
