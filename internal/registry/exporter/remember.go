package exporter

import (
	"context"
	"fmt"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// RememberIn puts the head in a client's memory, so that no later export or lookup goes back behind it.
func (l *Log) RememberIn(ctx context.Context, c *client.Client) error {
	return c.Remember(ctx, l.chain, l.head.Signed, provenCopy{l.proven.Tree})
}

// provenCopy implements client.LogCopy.
type provenCopy struct{ *stitch.Tree }

func (provenCopy) URL() string { return "the exported log" }

func (p provenCopy) Entry(index uint64) ([]byte, error) {
	if b := p.NewReader().Entry(index); b != nil {
		return b, nil
	}
	return nil, fmt.Errorf("no copy has entry %d", index)
}
