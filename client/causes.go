package client

import (
	"context"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/verdict"
)

// A Tracer finds why a recovery set changes aside. It remembers what it has
// fetched, so use it in one goroutine, and for one recovery.
type Tracer struct {
	client *Client
	items  map[uint64]*history.Item
}

// NewTracer returns a tracer that asks c's replicas.
func (c *Client) NewTracer() *Tracer { return &Tracer{c, map[uint64]*history.Item{}} }

// Causes returns the root causes of a verdict, proven, as history.FindCauses does. v may be nil.
func (t *Tracer) Causes(ctx context.Context, v *verdict.Verdict) ([]history.Item, error) {
	return history.FindCauses(v, func(index uint64) (_ *history.Item, err error) {
		if t.items[index] == nil {
			t.items[index], err = t.fetch(ctx, index)
		}
		return t.items[index], err
	})
}

// fetch reads an entry only to learn in whose history it is. That history proves its verdict.
func (t *Tracer) fetch(ctx context.Context, index uint64) (*history.Item, error) {
	hint, err := read(ctx, t.client, func(ctx context.Context, e *endpoint, floor *Head) (hint api.Entry, head *Head, err error) {
		err = e.GetJSON(ctx, fmt.Sprintf("%s?index=%d&%s", api.PathEntry, index, floor.floor()), &hint)
		if err == nil {
			head, err = t.client.heads.resolve(ctx, e, floor, hint.Checkpoint, 0)
		}
		if err != nil {
			return hint, nil, err
		}
		if err := head.Tree.Includes(index, hint.Entry, hint.Proof); err != nil {
			return hint, nil, t.client.heads.unproven(ctx, e, head, fmt.Errorf("entry %d: %w", index, err))
		}
		return hint, head, nil
	})
	if err != nil {
		return nil, err
	}
	for subject := range new(history.Scanner).Subjects(hint.Entry) {
		h, err := t.client.History(ctx, subject, index+1, 1)
		if err != nil {
			return nil, err
		}
		if len(h.Items) == 1 && h.Items[0].Index == index {
			return &h.Items[0], nil
		}
	}
	return nil, fmt.Errorf("the replicas did not show entry %d", index)
}
