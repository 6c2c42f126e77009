package watch

import (
	"context"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/trust"
)

// recall reads the entries from first up to end, for all the members whose Writes begin among them or at their end.
func (w *watcher) recall(ctx context.Context, line timeline, head *trust.Verified, first, end uint64) error {
	var lacking, holders []*filter.Filter
	for _, m := range w.members {
		if from := m.filter.Writes.From; first < from && from <= end {
			lacking, holders = append(lacking, m.filter), append(holders, &filter.Filter{Holder: m.filter.Holder})
		}
	}
	for next := max(first, 1); next < end; {
		entries, reached, err := w.feed.Reread(ctx, filter.NewSieve(holders...), next, end, head)
		if err != nil {
			return err
		}
		for _, e := range entries {
			read := e.Read()
			for _, f := range lacking {
				if e.Index < f.Writes.From {
					f.Recall(line.epochsAt(e.Index), read)
				}
			}
		}
		next = reached
	}
	for _, f := range lacking {
		f.Writes.From = first
	}
	return nil
}
