package answers

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/state"
)

// ErrNoSuchID is why CheckIsHolder fails, if the registry answers.
var ErrNoSuchID = errors.New("no holder has the id")

// CheckIsHolder keeps a key, which reads like a holder's id, from being answered
// with an empty history. A holder that a recovery undid still has one.
func CheckIsHolder(ctx context.Context, c *client.Client, subject history.Subject) error {
	if subject.Range.Valid() {
		return nil
	}
	answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: subject.Holder})
	if err != nil || answer.Holder != nil {
		return err
	}
	past, err := c.History(ctx, subject, history.Newest, 1)
	if err != nil || len(past.Items) > 0 {
		return err
	}
	return fmt.Errorf("%w %s. If that is a key, its changes are listed by: cadastre explain --dir AUDIT key:%[2]s", ErrNoSuchID, subject.Holder)
}

// AddDates asks the witnesses when each entry was logged.
func AddDates(ctx context.Context, dates *snapshots.Reader, c *client.Client, h *history.History) {
	indexes := make([]uint64, len(h.Items))
	for i, item := range h.Items {
		indexes[i] = item.Index
	}
	for i, period := range dates.Periods(ctx, c.Chain(), indexes) {
		h.Items[i].Logged = period
	}
}

// AddCauses follows each change that relied on others back to its root causes. The history stands even if that fails.
func AddCauses(ctx context.Context, tracer *client.Tracer, h *history.History) (err error) {
	for i := range h.Items {
		item := &h.Items[i]
		if item.Causes, err = tracer.Causes(ctx, item.Verdict); err != nil {
			return fmt.Errorf("the root causes of entry %d and older ones are not shown: %w", item.Index, err)
		}
	}
	return nil
}
