package audit

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
)

// delegate returns a replay.Job.Spread that gives the pool whole chunks straight
// from directories, to prove against the tree. The rest are read in the ordinary way.
func delegate(pool *worker.Pool, log *provenlog.Log, copies *Copies) func(context.Context, *replay.Table) (*replay.Result, error) {
	return func(ctx context.Context, table *replay.Table) (*replay.Result, error) {
		return pool.Replay(ctx, table, func(n uint64, into *segment.Packed) (entry.Hash, func(), bool) {
			want, whole := log.ChunkHash(n)
			if !whole || (n+1)*segment.ChunkSize > table.Size {
				return entry.Hash{}, nil, false
			}
			source, held := copies.Stored(n, want, into)
			return want, func() { log.Took(n, source) }, held
		})
	}
}
