package document

import (
	"context"
	"io"

	"meridian.example/cadastre/internal/base/direct"
)

type arrivedKey struct{}

// Arriving lets the Finder that gave a Source this ctx see a reply's bytes as they come.
// Without it, a document that takes long to arrive looks like a stall.
func Arriving(ctx context.Context, reply io.Reader) io.Reader {
	if t, ok := ctx.Value(arrivedKey{}).(*turn); ok {
		return direct.Counted(direct.Counted(reply, &t.arrived), t.link)
	}
	return reply
}

// Meanwhile calls wait, and does not let the Finder that gave a Source this ctx count that time against the source.
func Meanwhile(ctx context.Context, wait func() error) error {
	if t, ok := ctx.Value(arrivedKey{}).(*turn); ok {
		t.waits.Add(1)
		defer t.waits.Add(1)
	}
	return wait()
}
