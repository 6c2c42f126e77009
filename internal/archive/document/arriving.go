package document

import (
	"context"
	"io"
	"sync/atomic"
)

type arrivedKey struct{}

// Arriving lets the Finder that gave a Source this ctx see a reply's bytes as they come.
// Without it, a document that takes long to arrive looks like a stall.
func Arriving(ctx context.Context, reply io.Reader) io.Reader {
	if count, ok := ctx.Value(arrivedKey{}).(*atomic.Int64); ok {
		return countingReader{reply, count}
	}
	return reply
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.count.Add(int64(n))
	return n, err
}
