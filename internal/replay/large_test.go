package replay

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// sameChunks is a log whose chunks are all alike, and whose first never comes. It counts the others that are taken.
type sameChunks struct {
	entries [][]byte
	packed  segment.Packed
	root    entry.Hash
	taken   atomic.Int64
}

func (*sameChunks) Expect(context.Context, uint64, uint64) {}

func (l *sameChunks) Offer(ctx context.Context, chunk uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	packed := l.packed
	if chunk == 0 || ctx.Err() != nil || !prove(&packed, l.root) {
		return false
	}
	l.taken.Add(1)
	return true
}

func (l *sameChunks) read(ctx context.Context, first, _ uint64) ([][]byte, error) {
	if first == 0 {
		<-ctx.Done()
	}
	l.taken.Add(1)
	return l.entries, ctx.Err()
}

func TestMoreCoresHoldNoMoreOfAnIntrudersLargeChunks(t *testing.T) {
	testenv.Slow(t)
	if testenv.RanApart(t) {
		return
	}
	const chunkBytes, mostHeld = 32 << 20, 384 << 20
	l := &sameChunks{entries: logtest.Tiny(0, 0, ChunkSize)}
	junk := bytes.Repeat([]byte("x"), 32<<10)
	for i := 0; i < ChunkSize; i += ChunkSize / (chunkBytes / len(junk)) {
		l.entries[i] = junk
	}
	dir, root := t.TempDir(), logtest.Root(l.entries)
	w := must(segment.NewWriter(dir, 0))
	must(w.Add(0, l.entries, nil))
	logtest.Must(t, w.Commit())
	logtest.Must(t, segment.NewDir(dir).Pack(0, root, &l.packed))
	l.root = entry.Hash(root)

	for _, stored := range []bool{true, false} {
		for _, cores := range []int{16, 32} {
			job := parseScript(t, "").job(64 * ChunkSize)
			job.Workers, job.Shards, job.NewReader = cores, 1, func() Reader { return l.read }
			if stored {
				job.Stored = l
			}
			synctest.Test(t, func(t *testing.T) {
				l.taken.Store(0)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go must(job.newRun()).bulk(ctx, nothingYet()) //nolint:errcheck // it is canceled
				synctest.Wait()
				if held := l.taken.Load() * chunkBytes; held > mostHeld {
					t.Errorf("%d cores hold %d MiB of entries (as stored: %t)", cores, held>>20, stored)
				}
			})
		}
	}
}
