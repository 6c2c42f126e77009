package replay

import "context"

// task is a chunk for a worker to fill from start on.
type task struct {
	chunk *chunk
	start uint64
	// turn is closed once every earlier chunk has been consumed.
	turn chan struct{}
	done chan *chunk
}

type taskKey struct{}

// AwaitTurn is for a Reader to call, with its context, before it reads a chunk that
// may be huge. An intruder can make each 4 GiB, so those are replayed one at a time.
func AwaitTurn(ctx context.Context) {
	if t, ok := ctx.Value(taskKey{}).(task); ok {
		t.chunk.huge = true
		select {
		case <-t.turn:
		case <-ctx.Done():
		}
	}
}
