package provenlog

import (
	"context"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/basestore"
)

// Stretches are trustees' word on some chunks of a log: that their signatures hold, and what they hash to without them.
type Stretches interface {
	// BareHash reports false for a chunk that must be read whole.
	BareHash(chunk uint64) (merkle.Hash, bool)
	// Used is told of each chunk that was taken bare.
	Used(chunk uint64)
}

// bareHash reports false unless the nth chunk may be read bare, and would have to be downloaded to be read whole.
func (l *Log) bareHash(n uint64) (merkle.Hash, bool) {
	if l.Stretches == nil || keeperAmong(l.Tree.Sources()) == nil {
		return merkle.Hash{}, false
	}
	hash, isListed := l.Stretches.BareHash(n)
	return hash, isListed && l.isDistant(n)
}

// IsAtHand reports whether a replay could have the nth chunk, which is whole, with no download.
func (l *Log) IsAtHand(n uint64) bool {
	if hash, isBare := l.bareHash(n); isBare {
		return keeperAmong(l.Tree.Sources()).Bare().Claims(n, hash)
	}
	return !l.isDistant(n)
}

// bareFetcher reads the own copy's bare chunks, and the nodes'.
func (l *Log) bareFetcher() *stored.Fetcher {
	sources := []*stored.Source{keeperAmong(l.Tree.Sources()).Bare().Stored()}
	for _, src := range l.Tree.Sources() {
		if node := asNode(src); node != nil && !node.IsAttached() {
			sources = append(sources, node.StoredAt(strings.TrimSuffix(node.Name(), "/")+basestore.BarePath))
		}
	}
	return stored.NewFetcher(sources, l.bareHash)
}

// Replayed is Stored for a replay, which can do without the signatures of the chunks in Stretches. Any that no node has bare comes whole.
func (l *Log) Replayed() stage.Stored {
	if l.Stretches == nil || keeperAmong(l.Tree.Sources()) == nil {
		return l.Stored()
	}
	return &bareLog{l, l.bareFetcher(), l.Stored()}
}

type bareLog struct {
	log   *Log
	bare  *stored.Fetcher
	whole stage.Stored
}

// Expect implements stage.Stored.
func (b *bareLog) Expect(ctx context.Context, first, end uint64) {
	for n := first; n < end; n++ {
		if _, isBare := b.log.bareHash(n); isBare {
			b.bare.Expect(ctx, n, n+1)
		} else {
			b.whole.Expect(ctx, n, n+1)
		}
	}
}

// Offer implements stage.Stored.
func (b *bareLog) Offer(ctx context.Context, n uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	var hash merkle.Hash
	proveBare := func(p *segment.Packed, want entry.Hash) bool {
		p.IsBare, hash = true, merkle.Hash(want)
		return prove(p, want)
	}
	keep := func(found stored.Found) {
		b.log.Stretches.Used(n)
		if own := keeperAmong(b.log.Tree.Sources()).Bare(); found.Source != 0 { // The later chunks are in the other copy.
			own.KeepPacked((n+1)*stitch.ChunkSize, n, hash, *found.Packed)
		}
	}
	return b.bare.Find(ctx, n, proveBare, keep) || b.whole.Offer(ctx, n, prove)
}
