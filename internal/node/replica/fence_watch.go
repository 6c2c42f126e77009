package replica

import (
	"context"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/node/witness/cosign"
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

// A fenceWatch finds out when the trustees have closed the epoch.
type fenceWatch struct {
	*progress
	dir       string
	cosigners *cosign.Client
	leader    *atomic.Pointer[leader]
	health    func() health.Verdict
	limits    *limits
	log       *slog.Logger
	order     atomic.Pointer[trust.Fence]
	// write is durable.WriteFile.
	write    func(string, []byte, fs.FileMode) error
	unstored chan struct{} // holds a token while order is newer than the file
}

// of returns the trustees' order that closed an epoch, if this replica has seen one.
func (w *fenceWatch) of(epoch *trust.Epoch) *trust.Fence {
	if order := w.order.Load(); order != nil && order.Record == epoch.Digest {
		return order
	}
	return nil
}

// load takes the stored order. One that is damaged is learned again.
func (w *fenceWatch) load() {
	order, _ := durable.Load(filepath.Join(w.dir, fenceFile), trust.ParseFence)
	if order != nil && w.known.Load().chain.Current().CheckFence(order) == nil {
		w.order.Store(order)
	}
}

// run marks this replica's answers once their epoch is closed. Each replica
// finds out for itself, since the intruder may hold the leader.
func (w *fenceWatch) run(ctx context.Context) {
	w.unstored = make(chan struct{}, 1)
	var storing sync.WaitGroup
	storing.Go(w.store)
	defer storing.Wait()
	defer close(w.unstored)
	for turn := 0; sleep.For(ctx, fenceEvery); turn += fenceAsks {
		view := w.view.Load()
		if view == nil || view.Fence != nil {
			continue
		}
		epoch := view.Chain.Epoch(view.Epoch)
		if w.of(epoch) == nil {
			w.seek(ctx, view.Chain.UpTo(epoch.Number), turn)
		}
		marked := *view
		marked.Fence = w.of(epoch)
		if marked.Fence != nil {
			w.view.CompareAndSwap(view, &marked) // a newer view is marked as it is published, or next time
		}
	}
}

func (w *fenceWatch) seek(ctx context.Context, chain *trust.Chain, turn int) {
	epoch := chain.Current()
	if l := w.leader.Load(); l != nil {
		if a := l.asking.Load(); a != nil && a.epoch == epoch.Number && a.Fence() != nil {
			w.keep(a.Fence())
			return
		}
	}
	if !w.health().SeeksFence {
		return
	}
	ctx, done := w.limits.try(ctx, &w.limits.fence, fenceWait)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var heard atomic.Bool
	members := slices.Concat(epoch.Config.Mirrors.Members, epoch.Config.Witnesses.Members)
	var wg sync.WaitGroup
	for i := range min(fenceAsks, len(members)) {
		wg.Go(func() {
			bundle, err := w.cosigners.Statements(ctx, members[(turn+i)%len(members)], chain)
			if err == nil {
				heard.Store(true)
				longer, _ := chain.Salvage(bundle.Records...) // a bad record costs only its source
				w.heardOf.Hear(longer)
			}
			if order := bundle.FenceOf(epoch); err == nil && order != nil {
				w.keep(order)
				cancel()
			}
		})
	}
	wg.Wait()
	done(!heard.Load())
}

func (w *fenceWatch) keep(order *trust.Fence) {
	if old := w.order.Swap(order); old != nil && old.Record == order.Record {
		return
	}
	w.log.Warn("the trustees have fenced this epoch, and answers now say so", "epoch", order.Epoch, "reason", order.Reason)
	select {
	case w.unstored <- struct{}{}:
	default:
	}
}

// store writes each new order, until unstored is closed. No warning waits for that, since the disk may hang.
func (w *fenceWatch) store() {
	for range w.unstored {
		if err := w.write(filepath.Join(w.dir, fenceFile), w.order.Load().Marshal(), 0o644); err != nil {
			w.log.Warn("cannot store the fence order", "cause", err)
		}
	}
}
