package replica

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

const (
	// fenceFile keeps the order, so that a restart marks its very first answer.
	fenceFile = "fence"
	// While no checkpoint comes, fenceAsks cosigners are asked for an order every fenceEvery.
	fenceEvery = 500 * time.Millisecond
	fenceAsks  = 4
	fenceWait  = time.Second
)

// fenceOf returns the trustees' order that closed an epoch, if this replica has seen one.
func (r *Replica) fenceOf(epoch *trust.Epoch) *trust.Fence {
	if order := r.fence.Load(); order != nil && order.Record == epoch.Digest {
		return order
	}
	return nil
}

// loadFence takes the stored order. One that is damaged is learned again.
func (r *Replica) loadFence() {
	order, _ := durable.Load(filepath.Join(r.cfg.Dir, fenceFile), trust.ParseFence)
	if order != nil && r.known.Load().chain.Current().CheckFence(order) == nil {
		r.fence.Store(order)
	}
}

// watchForFence marks this replica's answers once their epoch is closed. Each replica
// finds out for itself, since the intruder may hold the leader.
func (r *Replica) watchForFence(ctx context.Context) {
	for turn := 0; sleep.For(ctx, fenceEvery); turn += fenceAsks {
		view := r.view.Load()
		if view == nil || view.Fence != nil {
			continue
		}
		epoch := view.Chain.Epoch(view.Epoch)
		if r.fenceOf(epoch) == nil {
			r.seekFence(ctx, view.Chain.UpTo(epoch.Number), turn)
		}
		marked := *view
		marked.Fence = r.fenceOf(epoch)
		if marked.Fence != nil {
			r.view.CompareAndSwap(view, &marked) // a newer view is marked as it is published, or next time
		}
	}
}

func (r *Replica) seekFence(ctx context.Context, chain *trust.Chain, turn int) {
	epoch := chain.Current()
	if l := r.leader.Load(); l != nil {
		if a := l.asking.Load(); a != nil && a.epoch == epoch.Number && a.Fence() != nil {
			r.keepFence(a.Fence())
			return
		}
	}
	if time.Since(r.published.Load().at) < quietAfter {
		return
	}
	ctx, done := r.limit(ctx, &r.limits.fence, fenceWait)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var heard atomic.Bool
	members := slices.Concat(epoch.Config.Mirrors.Members, epoch.Config.Witnesses.Members)
	var wg sync.WaitGroup
	for i := range min(fenceAsks, len(members)) {
		wg.Go(func() {
			bundle, err := r.cosigners.Statements(ctx, members[(turn+i)%len(members)], chain)
			if err == nil {
				heard.Store(true)
			}
			if order := bundle.FenceOf(epoch); err == nil && order != nil {
				r.keepFence(order)
				cancel()
			}
		})
	}
	wg.Wait()
	done(!heard.Load())
}

func (r *Replica) keepFence(order *trust.Fence) {
	if old := r.fence.Swap(order); old != nil && old.Record == order.Record {
		return
	}
	r.log.Warn("the trustees have fenced this epoch, and answers now say so", "epoch", order.Epoch, "reason", order.Reason)
	if err := durable.WriteFile(filepath.Join(r.cfg.Dir, fenceFile), order.Marshal(), 0o644); err != nil {
		r.log.Warn("cannot store the fence order", "cause", err)
	}
}
