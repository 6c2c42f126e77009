package client

import (
	"context"
	"slices"

	"meridian.example/cadastre/api"
)

// HoldsOn returns the operators' holds on what an answer shows. They are the word of the replica that
// gave the answer: nothing proves one, or that there is none. It asks only if that replica has told of holds.
func (c *Client) HoldsOn(ctx context.Context, a *Answer) ([]api.Hold, error) {
	replicas := *c.replicas.Load()
	i := slices.IndexFunc(replicas, func(e *endpoint) bool { return e.url == a.Replica })
	if i < 0 || !replicas[i].claims.holds.Load() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(readAttempt, c.options.Timeout))
	defer cancel()
	var status api.Status
	if err := replicas[i].getJSON(ctx, api.PathStatus, &status); err != nil {
		return nil, err
	}
	replicas[i].claims.holds.Store(len(status.Holds) > 0)
	return api.HoldsOn(a.Answer, status.Holds), nil
}
