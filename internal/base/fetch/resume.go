package fetch

import (
	"context"
	"io"
)

// leastResumed is how much a reply must have brought before it broke off, for the rest to be asked for.
// A server that ends each sooner is failing, and must not draw a request for every few bytes.
const leastResumed = 256 << 10

// Resuming returns the bytes that open gives, from an offset up to end. Servers and proxies limit
// the time for one reply, which a narrow link overruns. So if a reply breaks off, the rest is asked for.
func Resuming(ctx context.Context, from, end int, open func(ctx context.Context, from int) (io.ReadCloser, error)) (io.ReadCloser, error) {
	body, err := open(ctx, from)
	if err != nil {
		return nil, err
	}
	return &resumingBody{ReadCloser: body, ctx: ctx, open: open, opened: from, at: from, end: end}, nil
}

type resumingBody struct {
	io.ReadCloser
	ctx  context.Context
	open func(ctx context.Context, from int) (io.ReadCloser, error)
	// The present reply began at the offset opened, and has reached at.
	opened, at, end int
}

func (b *resumingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.at += n
	if err == nil || b.at >= b.end || b.at-b.opened < leastResumed || b.ctx.Err() != nil {
		return n, err
	}
	rest, err := b.open(b.ctx, b.at)
	if err == nil {
		_ = b.Close() // It has failed already.
		b.ReadCloser, b.opened = rest, b.at
	}
	return n, err
}
