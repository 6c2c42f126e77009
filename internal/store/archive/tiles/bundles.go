package tiles

import (
	"slices"
	"sync"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A bundle can take 16 MiB, and its block far more, so only a few are cut at
// once, and neither a large block nor a buffer that has held one is kept.
const (
	maxCutting = 4
	smallBlock = 4 << 20
	keptBlocks = 32

	blockTiles = segment.BlockSize / segment.TileSize
)

var buffers = func() chan *segment.Buffer {
	c := make(chan *segment.Buffer, maxCutting)
	for range maxCutting {
		c <- new(segment.Buffer)
	}
	return c
}()

// cut returns the bundles of count entries from first, the start of a tile. It
// returns none if they would take more than limit bytes.
func cut(log logstore.Source, first uint64, count, limit int) (bundles [][]byte, err error) {
	buf := <-buffers
	defer func() { buffers <- buf }()
	entries, err := log.Read(first, count, buf)
	length := 2 * len(entries)
	for _, e := range entries {
		length += len(e)
	}
	if length > smallBlock/blockTiles*max(1, count/segment.TileSize) {
		buf = new(segment.Buffer)
	}
	if err != nil || length > limit {
		return nil, err
	}
	b := make([]byte, 0, length)
	for tile := range slices.Chunk(entries, segment.TileSize) {
		for _, e := range tile {
			if b, err = torchwood.AppendTileEntry(b, e); err != nil {
				return nil, err
			}
		}
		bundles = append(bundles, slices.Clip(b))
		b = b[len(b):]
	}
	return bundles, nil
}

// A blockCache spares a reader that goes through the log in order from having
// each block decoded once for each of its tiles. Blocks are known by their
// hashes, so none is stale after the log is replaced.
type blockCache struct {
	mu     sync.Mutex
	blocks []*block // oldest first
}

type block struct {
	hash    merkle.Hash
	bundles func() [][]byte
	asked   int
}

// bundle returns an entry bundle, or nil if it must be cut by itself.
func (c *blockCache) bundle(log logstore.Source, t tlog.Tile) []byte {
	if t.W != segment.TileSize {
		return nil
	}
	n := uint64(t.N) / blockTiles
	hash, err := log.Hash(segment.BlockLevel, n)
	if err != nil {
		return nil
	}
	b := c.ask(hash, func() [][]byte {
		bundles, _ := cut(log, n*segment.BlockSize, segment.BlockSize, smallBlock) // one bad tile must not hide the others
		if again, _ := log.Hash(segment.BlockLevel, n); again != hash {
			return nil
		}
		return bundles
	})
	if bundles := b.bundles(); bundles != nil {
		return bundles[t.N%blockTiles]
	}
	return nil
}

// ask returns a block, and drops it once it was asked for as often as it has tiles.
func (c *blockCache) ask(hash merkle.Hash, read func() [][]byte) *block {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.blocks, func(b *block) bool { return b.hash == hash })
	if i < 0 {
		if len(c.blocks) == keptBlocks {
			c.blocks = slices.Delete(c.blocks, 0, 1)
		}
		i = len(c.blocks)
		c.blocks = append(c.blocks, &block{hash: hash, bundles: sync.OnceValue(read)})
	}
	b := c.blocks[i]
	b.asked++
	if b.asked == blockTiles {
		c.blocks = slices.Delete(c.blocks, i, i+1)
	}
	return b
}
