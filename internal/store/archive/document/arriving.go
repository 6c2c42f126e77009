package document

import (
	"context"
	"io"
)

type arrivedKey struct{}

// Arriving lets the Finder that gave a Source this ctx see a reply's bytes as they come.
// Without it, a document that takes long to arrive looks like a stall.
func Arriving(ctx context.Context, reply io.Reader) io.Reader {
	if t, ok := ctx.Value(arrivedKey{}).(*turn); ok {
		return countingReader{reply, t}
	}
	return reply
}

type countingReader struct {
	io.Reader
	turn *turn
}

func (r countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.turn.arrived.Add(int64(n))
	r.turn.link.Add(int64(n))
	return n, err
}

// Meanwhile calls wait, and does not let the Finder that gave a Source this ctx count that time against the source.
func Meanwhile(ctx context.Context, wait func() error) error {
	if t, ok := ctx.Value(arrivedKey{}).(*turn); ok {
		t.waits.Add(1)
		defer t.waits.Add(1)
	}
	return wait()
}
