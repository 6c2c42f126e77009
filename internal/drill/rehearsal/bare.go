package rehearsal

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
)

// awaitBare waits until the mirrors have made the bare chunks after the base in use, as they would have months ago. It returns the bytes that those spare a trustee.
func (b *board) awaitBare(ctx context.Context) (spared uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	for n, hash := range b.bare {
		if b.result.Base == 0 || n*bases.ChunkSize < b.result.Base {
			continue
		}
		var bare uint64
		for _, mirror := range b.in.cluster.Mirrors {
			for bare = 0; bare == 0; {
				if bare = bareBytes(basestore.Folder(basesOf(mirror)).BareDir(), n, hash); bare == 0 && !sleep.For(ctx, 100*time.Millisecond) {
					return 0, errors.Join(errors.New("the mirrors have not made the bare chunks that their bases list"), ctx.Err())
				}
			}
		}
		whole := b.entryBytes * bases.ChunkSize / (b.in.expected.Head.Size - b.result.Base)
		spared += whole - min(whole, bare)
	}
	return spared, nil
}

// noteBare adds the chunks that a base lists.
func (b *board) noteBare(base *bases.Base) {
	for n, end := bases.StretchOf(base.Tree.Size); n < end; n++ {
		if hash, _ := base.BareHash(n); !hash.IsZero() {
			b.bare[n] = merkle.Hash(hash)
		}
	}
}

// bareBytes returns the nth chunk's share of its segment in dir, or 0 if that lacks it.
func bareBytes(dir string, n uint64, hash merkle.Hash) uint64 {
	roots, held, _ := segment.NewDir(dir).Roots(n / segment.Chunks)
	info, err := os.Stat(filepath.Join(dir, segment.Name(n/segment.Chunks)))
	if err != nil || roots[n%segment.Chunks] != hash {
		return 0
	}
	var chunks uint64
	for _, isHeld := range held {
		if isHeld {
			chunks++
		}
	}
	return uint64(info.Size()) / chunks
}
