package feed

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/trust"
)

// Remember puts a checkpoint in the client's memory, so that no lookup goes back behind what the watch shows of it.
// It fails only if no mirror proves it. A full disk, or an intruder's round without a seal, must not silence a watch.
func (f *Feed) Remember(ctx context.Context, head *trust.Verified) error {
	c, chain, from := f.config.Client, f.Chain(), f.reader
	if seen := c.Head(); head.Number == f.remembered || seen != nil && !seen.Number.Less(head.Number) {
		return nil
	}
	unkept, err := race(ctx, f, f.Mirrors(), "the seal of checkpoint "+head.Number.String(), readingBytes, func(ctx context.Context, mirror string) (unkept, err error) {
		log, err := from.dial(ctx, mirror)
		if err != nil {
			return nil, err
		}
		if err = c.Remember(ctx, chain, head.Signed, mirrorsCopy{log, mirror}); errors.Is(err, client.ErrBadCopy) {
			return nil, err
		}
		return err, nil
	})
	if err != nil {
		return err
	}
	if f.remembered = head.Number; unkept != nil && ctx.Err() == nil {
		f.config.Trouble(fmt.Errorf("checkpoint %s cannot be remembered, so a lookup may be answered from before it: %w", head.Number, unkept))
	}
	return ctx.Err()
}

// mirrorsCopy implements client.LogCopy.
type mirrorsCopy struct {
	*tiles.Client
	url string
}

func (m mirrorsCopy) URL() string { return m.url }

func (m mirrorsCopy) Entry(index uint64) ([]byte, error) {
	entries, err := m.Read(index, 1, new(segment.Buffer))
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}
