package logstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// peakOf returns the most that the live heap grew by while work ran. It may count some garbage.
func peakOf(work func()) (peak int) {
	live := func() int {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}
	live() // for pools
	before, done := live(), make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
				peak = max(peak, live()-before)
			}
		}
	})
	work()
	close(done)
	watching.Wait()
	return peak
}

// It is not parallel, since it measures the heap and sets maxHeld.
func TestANodeNeverHoldsAHugeChunkWhole(t *testing.T) {
	testenv.Slow(t)
	defer func(was int) { maxHeld = was }(maxHeld)
	maxHeld = 1 << 20
	const size, cut = 3000, chunk - 300
	entries, random := make([][]byte, chunk+5), rand.NewChaCha8([32]byte{})
	for i := range entries {
		entries[i] = make([]byte, size)
		_, _ = random.Read(entries[i])
	}
	root, cutRoot := logtest.Root(entries), logtest.Root(entries[:cut])
	bounded := func(what string, work func() error) {
		t.Helper()
		if peak := peakOf(func() { must(t, work()) }); peak > chunk*size*9/10 {
			t.Errorf("%s a chunk of %d bytes took %d", what, chunk*size, peak)
		}
	}
	dir := t.TempDir()
	l := open(t, dir)
	for batch := range slices.Chunk(entries[:chunk-1], 1000) {
		must(t, l.Append(batch))
	}
	bounded("sealing", func() error { return errors.Join(l.Append(entries[chunk-1:]), l.Seal()) })
	holds(t, openCopy(t, dir), entries, root)

	behind := open(t, filled(t, entries[:3000]), dir)
	peer := Copies{Peers: []Peer{func(ctx context.Context) Source { return closing{l.Local(), ctx} }}}
	bounded("catching up with most of", func() error { return behind.CatchUpFrom(t.Context(), peer, Goal{Size: cut, Root: cutRoot}) })
	holds(t, behind, entries[:cut], cutRoot)
	bounded("cutting", func() error { return behind.Truncate(cut - 1) })
	bounded("catching up with", func() error {
		return errors.Join(behind.CatchUpFrom(t.Context(), peer, Goal{Size: chunk + 5, Root: root}), behind.Seal())
	})
	must(t, os.Remove(filepath.Join(behind.dir, segment.Name(0))))
	visited := 0
	bounded("fetching", func() error {
		return behind.Check(t.Context(), 0, func(_ uint64, entries [][]byte) { visited += len(entries) })
	})
	holds(t, openCopy(t, behind.dir), entries, root)
	if visited != len(entries) {
		t.Errorf("the check showed %d entries of %d", visited, len(entries))
	}

	hole := merkle.Subtree{Level: 12, N: 1, Hash: merkle.RootOf(entries[4096:8192], 4096, nil)}
	holed := open(t, t.TempDir())
	bounded("catching up around a hole in", func() error { return holed.CatchUp(l.Local(), cut, cutRoot, merkle.Holes{hole}) })
	around := slices.Clone(entries[:cut])
	clear(around[4096:8192])
	holds(t, holed, around, cutRoot)
}

// It is not parallel, since it sets maxHeld.
func TestTheRepairOfAHugeChunkWaitsForNoPeerThatItDoesNotNeed(t *testing.T) {
	defer func(was int) { maxHeld = was }(maxHeld)
	maxHeld = 1 << 18
	entries := logtest.Tiny(0, 0, chunk+5)
	whole := filled(t, entries)
	must(t, open(t, whole).Seal())
	l := open(t, clone(t, whole), whole)
	var asked atomic.Int32
	l.opts.Peers = func() []Peer {
		return []Peer{func(context.Context) Source {
			asked.Add(1)
			return openCopy(t, whole)
		}}
	}
	must(t, os.Remove(filepath.Join(l.dir, segment.Name(0))))
	must(t, l.Check(t.Context(), 0, nil))
	holds(t, openCopy(t, l.dir), entries, logtest.Root(entries))
	if asked.Load() > 0 {
		t.Errorf("a peer was asked %d times for what a copy on the disk holds", asked.Load())
	}
}

// A closing source gives nothing once its context has ended, as a peer does.
type closing struct {
	Source
	ctx context.Context
}

func (c closing) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	if err := c.ctx.Err(); err != nil {
		return buf.Reset(count), err
	}
	return c.Source.Read(first, count, buf)
}
