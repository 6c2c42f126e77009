package logstore

import (
	"sync"
	"time"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// rehashPause is how long the result of rehash stands.
const rehashPause = 10 * time.Second

// A rehashing holds the recent results of rehash.
type rehashing struct {
	sync.Mutex
	results map[merkle.Subtree][]merkle.Hash
	since   time.Time
}

func (r *rehashing) clear() {
	r.Lock()
	defer r.Unlock()
	r.since = time.Time{}
}

// rehash computes a chunk's tile hashes from its entries, here or in another
// directory, in case the stored hashes are all that is wrong. It returns nil if
// no copy hashes to top. That costs a whole chunk, and every request for one of
// its tiles would ask again, so the result is kept for a while.
func (l *Log) rehash(top merkle.Subtree) []merkle.Hash {
	r := &l.rehashed
	r.Lock()
	defer r.Unlock()
	if time.Since(r.since) > rehashPause {
		r.results = map[merkle.Subtree][]merkle.Hash{}
		r.since = time.Now()
	}
	if tiles, ok := r.results[top]; ok {
		return tiles
	}
	r.results[top] = nil
	dirs := []*segment.Dir{l.segments}
	holes := l.Holes()
	for _, c := range l.directories() {
		dirs = append(dirs, c.segments)
	}
	var buf segment.Buffer
	for _, d := range dirs {
		var tiles []merkle.Hash
		for first := top.First(); first < top.End(); first += segment.BlockSize {
			entries := buf.Reset(segment.BlockSize)
			if d.Read(first, entries, &buf) != nil {
				break
			}
			tiles = append(tiles, segment.HashTiles(entries, first, holes)...)
		}
		root, err := merkle.NewPyramid(segment.TileLevel, top.First()/segment.TileSize, tiles, holes).Hash(top.Level, top.N)
		if err == nil && root == top.Hash {
			r.results[top] = tiles
			break
		}
	}
	return r.results[top]
}
