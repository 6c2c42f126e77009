package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/node/recipient"
)

// admit says why e may be sent no document, and no signed request for one. The user answers for Options.Replicas.
func (c *Client) admit(ctx context.Context, e *endpoint) error {
	if len(c.options.Replicas) > 0 {
		return nil
	}
	err := e.pass.Check(ctx, &c.Chain().Current().Record.Config, e.URL, func(ctx context.Context, path string) (reply []byte, err error) {
		err = e.Get(ctx, path, func(body []byte) error {
			reply = slices.Clone(body)
			return nil
		})
		return reply, err
	})
	if errors.Is(err, recipient.ErrUnproven) {
		return fmt.Errorf("it may see no document, since %w: get a current trust file, or if you trust that URL, name it with --replica", err)
	}
	if err != nil {
		return fmt.Errorf("it is at an unsigned address, and was asked in vain to prove its key: %w", err)
	}
	return nil
}
