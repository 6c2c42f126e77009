package mirror

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/server/logindex"
)

const indexPeriod = time.Minute

// keepIndex builds the index with which the mirror answers a new replica's histories, until ctx ends.
func (m *Mirror) keepIndex(ctx context.Context) {
	m.index.Maintain(ctx, logindex.Gentle, indexPeriod, m.saved.Load, func(err error) {
		if !m.fetching.Load() {
			m.config.Logger.Warn("history will be slow on new replicas for now", "cause", err)
		}
	})
}
