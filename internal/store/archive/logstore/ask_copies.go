package logstore

import (
	"context"
	"iter"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

// A Peer opens a copy on another machine, whose requests end with ctx.
type Peer func(ctx context.Context) Source

// Copies are the places to ask for a part of a log.
type Copies struct {
	// Near are each waited for, before any peer is asked.
	Near  []Source
	Peers []Peer
}

// A peer has a second for each tile, up to longestTurn, before the next is asked too.
const longestTurn = 15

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
		turn := time.Duration(min(tiles, longestTurn)) * time.Second
		fetch.InTurn(ctx, &l.peerTurns, turn, from.Peers, func(ctx context.Context, p Peer) T { return question(p(ctx)) })(yield)
	}
}
