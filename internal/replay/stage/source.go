package stage

import (
	"context"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Reader returns count entries of the true log from first, a multiple of
// ChunkSize. A nil entry is a hole. The entries must last until the next call.
//
// Of a huge chunk it returns only the first few, and the next call may ask for the rest.
type Reader func(ctx context.Context, first, count uint64) ([][]byte, error)

// Each shows visit those count entries, all at once unless the chunk is huge.
func (read Reader) Each(ctx context.Context, first, count uint64, visit func(first uint64, entries [][]byte) error) error {
	for end := first + count; first < end; {
		entries, err := read(ctx, first, end-first)
		if err != nil {
			return err
		}
		if len(entries) == 0 || uint64(len(entries)) > end-first {
			return fmt.Errorf("asked for entries %d to %d of the log, and got %d", first, end, len(entries))
		}
		if err := visit(first, entries); err != nil {
			return err
		}
		first += uint64(len(entries))
	}
	return nil
}

// Stored gives whole chunks as their sources store them. The scan proves them in the
// pass that it makes anyway, which is much quicker than a Reader. It is called from all cores.
type Stored interface {
	// Expect says that the chunks from first up to end will soon be asked for, in order.
	Expect(ctx context.Context, first, end uint64)
	// Offer shows prove the chunk of one source after another, with its true hash,
	// and reports whether prove accepted one. The bytes last only during that call,
	// but for the words, which never change.
	Offer(ctx context.Context, chunk uint64, prove func(p *segment.Packed, want entry.Hash) bool) bool
}

type turnKey struct{}

// WithTurn returns a context for a Reader, in which AwaitTurn calls await.
func WithTurn(ctx context.Context, await func()) context.Context {
	return context.WithValue(ctx, turnKey{}, await)
}

// AwaitTurn is for a Reader to call, with its context, before it reads a chunk that
// may be huge. An intruder can make each 4 GiB, so those are replayed one at a time.
func AwaitTurn(ctx context.Context) {
	if await, ok := ctx.Value(turnKey{}).(func()); ok {
		await()
	}
}
