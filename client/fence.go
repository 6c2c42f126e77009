package client

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/trust"
)

// Fence returns the trustees' order that closed the epoch of Head, if a node has shown one.
func (c *Client) Fence() *trust.Fence {
	if head := c.Head(); head != nil {
		return c.heads.fenceOf(head)
	}
	return nil
}

// fenceOf returns the order that closed head's epoch, if some node has shown it.
func (k *headKeeper) fenceOf(head *Head) *trust.Fence {
	if order := k.fence.Load(); order != nil && order.Epoch == head.Number.Epoch {
		return order
	}
	return nil
}

// learnFence takes the order that closed an epoch from a cosigner's statements. A
// fence stops the checkpoints, so a survey soon asks for them, whatever the replicas say.
func (k *headKeeper) learnFence(epoch *trust.Epoch, statements trust.Bundle) {
	if known := k.fence.Load(); known != nil && known.Epoch >= epoch.Number {
		return
	}
	if order := statements.FenceOf(epoch); order != nil {
		k.noteFence(order)
	}
}

// noteFence keeps the order of the latest epoch, whichever request ends last.
func (k *headKeeper) noteFence(order *trust.Fence) {
	for {
		known := k.fence.Load()
		if known != nil && known.Epoch >= order.Epoch || k.fence.CompareAndSwap(known, order) {
			return
		}
	}
}

// checkFenceClaim has a replica prove what it said of head's epoch. Only the trustees
// can cast doubt on the registry, so a claim without their order is a bad reply.
func (k *headKeeper) checkFenceClaim(ctx context.Context, e *endpoint, head *Head) error {
	epoch := head.Number.Epoch
	if e.Claims.Fenced.Load() != epoch || k.fenceOf(head) != nil {
		return nil
	}
	err := e.GetShown(ctx, e.Reads, fmt.Sprintf("%s?epoch=%d", api.PathFence, epoch), func(body []byte) error {
		order, err := trust.ParseFence(append([]byte(nil), body...))
		if err != nil {
			return err
		}
		if err := head.chain.Epoch(epoch).CheckFence(order); err != nil {
			return err
		}
		k.noteFence(order)
		return nil
	})
	if hasCode(err, api.CodeNotFound) { // that code would end the call, but the next server behind a load balancer may have the order
		err = errors.New(err.Error())
	}
	if err != nil {
		e.Claims.Fenced.Store(0) // until it says so again
		return fmt.Errorf("it says that epoch %d is fenced, and does not prove it: %w", epoch, err)
	}
	return nil
}
