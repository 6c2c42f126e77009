package trustee

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/trust"
)

// untilRival returns a context that ends once a node shows another record for the epoch that record would open.
// A check does not wait for slow nodes, but hears them out while it replays and while the trustee reads.
func untilRival(ctx context.Context, a *audit.Auditor, record *trust.Record) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if a.Chain.Current().Number == record.Epoch-1 {
		epoch, digest := record.Epoch, record.Digest()
		end := attendance.WatchForEnd(ctx, a.Client, a.Chain, true, a.SourceURLs())
		go func() {
			select {
			case longer := <-end.Next:
				if longer.Epoch(epoch).Digest != digest {
					cancel(fmt.Errorf("record of epoch %d: %w", epoch, trust.ErrOtherRecord))
				}
			case <-ctx.Done():
			}
		}()
	}
	return ctx, func() { cancel(nil) }
}

// blameRival replaces the error of a step that untilRival has cut short.
func blameRival(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, trust.ErrOtherRecord) {
		return cause
	}
	return err
}
