package mirror

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/server/logindex"
)

const indexPeriod = time.Minute

// keepIndex builds the index with which the mirror answers a new replica's histories, until ctx ends.
func (m *Mirror) keepIndex(ctx context.Context) {
	// The check of the archive at the start matters more, and takes the same share of the machine.
	for sleep.For(ctx, indexPeriod) && !m.archive.Filled() && m.archive.Incomplete() == 0 {
	}
	m.index.Maintain(ctx, logindex.Gentle, indexPeriod, m.saved.Load, func(err error) {
		m.config.Logger.Warn("history will be slow on new replicas for now", "cause", err)
	})
}
