package logstore

import (
	"cmp"
	"context"
	"iter"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Peer opens a copy on another machine, whose requests end with ctx.
type Peer func(ctx context.Context) Source

// Copies are the places to ask for a part of a log.
type Copies struct {
	// Near are each waited for, before any peer is asked.
	Near  []Source
	Peers []Peer
	// Turns, if set, chooses the first peer. Otherwise that is the one that was last of use to the log.
	Turns *fetch.Turns
}

// peerLook is how long a peer may send next to nothing, before the next is asked too.
const peerLook = time.Second

// ask yields what each copy gives for some tiles: the near ones first, and then the peers as they
// answer, starting with the one that was last of use. The question may outlast the loop, so
// it must share no memory with it.
func ask[T any](ctx context.Context, l *Log, from Copies, tiles int, question func(Source) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, src := range from.Near {
			if !yield(question(src)) {
				return
			}
		}
		t := fetch.Transfer{Look: peerLook, Worth: fetch.WorthOf(uint64(tiles) * segment.TileSize), Turns: cmp.Or(from.Turns, &l.peerTurns), Trials: &l.peerTrials}
		fetch.OneWay(ctx, t, from.Peers, func(ctx context.Context, p Peer) T { return question(p(ctx)) })(yield)
	}
}
