package replay

import (
	"context"

	"meridian.example/cadastre/internal/replay/stage"
)

// ErrTooWide is how RunWithin gives up.
var ErrTooWide = stage.ErrTooWide

// allowanceKey is in the context, so that the allowance also binds the replays that a replay starts.
type allowanceKey struct{}

// RunWithin is Run for a caller who can do without the result. n changes across n holdings take
// n × n memory, so it fails with ErrTooWide once wide changes have given more than so many ranges.
func RunWithin(ctx context.Context, job Job, ranges int64) (*Result, error) {
	// A worker knows of no allowance, and would hold all the skips of a chunk.
	job.Fleet = nil
	return Run(context.WithValue(ctx, allowanceKey{}, ranges), job)
}

// allowanceOf is that of RunWithin, or 0.
func allowanceOf(ctx context.Context) int64 {
	ranges, _ := ctx.Value(allowanceKey{}).(int64)
	return ranges
}
