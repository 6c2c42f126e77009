package client

import (
	"context"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
)

// HoldsOn returns the operators' holds on what an answer shows. They are the word of the replica that
// gave the answer: nothing proves one, or that there is none. It asks only if that replica has told of holds.
func (c *Client) HoldsOn(ctx context.Context, a *Answer) ([]api.Hold, error) {
	status, err := c.statusIfMarked(ctx, a, func(said *transport.Claims) bool { return said.Holds.Load() })
	return api.HoldsOn(a.Answer, status.Holds), err
}

// AlarmOn returns the alarm at which the follower that gave an answer is held, or nil. It is that
// follower's word, like a hold, and is asked for only if the follower has told of one.
func (c *Client) AlarmOn(ctx context.Context, a *Answer) (*api.Alarm, error) {
	status, err := c.statusIfMarked(ctx, a, func(said *transport.Claims) bool { return said.Alarm.Load() })
	return status.Alarm, err
}

// AnyAlarm is AlarmOn for all the answers so far, histories too.
func (c *Client) AnyAlarm(ctx context.Context) (*api.Alarm, error) {
	for _, e := range *c.replicas.list.Load() {
		if alarm, err := c.AlarmOn(ctx, &Answer{Replica: e.URL}); alarm != nil || err != nil {
			return alarm, err
		}
	}
	return nil, nil
}

// statusIfMarked returns the status of the server that gave an answer, or the zero Status unless its replies were marked.
func (c *Client) statusIfMarked(ctx context.Context, a *Answer, marked func(*transport.Claims) bool) (status api.Status, _ error) {
	replicas := *c.replicas.list.Load()
	i := slices.IndexFunc(replicas, func(e *endpoint) bool { return e.URL == a.Replica })
	if i < 0 || !marked(&replicas[i].Claims) {
		return status, nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(readAttempt, c.options.Timeout))
	defer cancel()
	if err := replicas[i].GetJSON(ctx, api.PathStatus, &status); err != nil {
		return api.Status{}, err
	}
	replicas[i].Claims.Holds.Store(len(status.Holds) > 0)
	replicas[i].Claims.Alarm.Store(status.Alarm != nil)
	return status, nil
}
