package provenlog

import (
	"context"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// stockedAtOnce is one more than a link always has under way, so that it never idles. With more, the
// link's queue would choose among them, and it takes the oldest chunks first.
const stockedAtOnce = 4

// roomForGrowth is the entries that StockUp leaves room for beyond the head: six hours of 200 a second.
const roomForGrowth = 1 << 22

// LeaveFree is owncopy.Copy.LeaveFree, if there is an own copy.
func (l *Log) LeaveFree(bytes uint64) {
	if own := keeperAmong(l.Tree.Sources()); own != nil {
		own.LeaveFree(bytes)
	}
}

// StockUp fetches into the own copy the whole chunks that only nodes have, backwards from the head to the one with entry first.
// It begins no more once the disk is full, or isWanted reports false. Those under way are finished, so no byte is wasted.
// It returns the entry down to which it went. A chunk that no node gives is left to the replay, which says so.
func (l *Log) StockUp(ctx context.Context, first uint64, isWanted func() bool) (reached uint64) {
	own, stored := keeperAmong(l.Tree.Sources()), l.Again().Stored()
	meter := l.Progress.Meter("fetching ahead", l.Tree.Size()-min(first, l.Tree.Size()))
	defer meter.Stop()
	var fetching errgroup.Group
	defer func() { _ = fetching.Wait() }() // no fetch fails
	walkers := make(chan *segment.Walker, stockedAtOnce)
	for range stockedAtOnce {
		walkers <- new(segment.Walker)
	}
	for reached = l.Tree.Size(); own != nil && reached > first; {
		n := (reached - 1) / stitch.ChunkSize
		if l.isDistant(n) {
			walker := <-walkers
			if ctx.Err() != nil || !isWanted() || !own.HasRoomFor(l.Tree.Size()+roomForGrowth, n) {
				break
			}
			fetching.Go(func() error {
				stored.Offer(ctx, n, func(p *segment.Packed, want entry.Hash) bool { return l.Fingerprints.Prove(walker, p, want) })
				walkers <- walker
				return nil
			})
		}
		reached = n * stitch.ChunkSize
		meter.Set(l.Tree.Size() - max(reached, first))
	}
	return reached
}
