package logstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// sealRetry is the pause after sealing fails. The entries stay in their tails.
const sealRetry = 10 * time.Second

func (l *Log) startSealer() {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	l.stop = func() {
		cancel()
		wg.Wait()
	}
	wg.Go(func() { l.keepLoaded(ctx) })
	wg.Go(func() {
		var retry <-chan time.Time
		for {
			select {
			case <-ctx.Done():
				return
			case <-l.wake:
			case <-retry:
			}
			if err := l.Seal(); err != nil {
				l.opts.Logger.Error("sealing the log failed, and will be retried", "dir", l.dir, "error", err)
				retry = time.After(sealRetry)
			}
		}
	})
}

// Unsealed is how many chunks are in tails. Each takes a descriptor and about
// 5 MB of memory, so whoever appends in bulk should let sealing keep up.
func (l *Log) Unsealed() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.tails)
}

// Seal moves all whole chunks into segments now, rather than in the background.
func (l *Log) Seal() error {
	l.files.Lock()
	defer l.files.Unlock()
	return l.seal()
}

func (l *Log) seal() error {
	for {
		l.mu.RLock()
		first, end := l.sealed, l.size()/segment.ChunkSize
		l.mu.RUnlock()
		if first == end {
			return nil
		}
		if err := l.sealChunks(first, min(end, (first/segment.Chunks+1)*segment.Chunks)); err != nil {
			return err
		}
	}
}

// sealChunks adds chunks [first, end) to their segment.
func (l *Log) sealChunks(first, end uint64) error {
	w, err := segment.Extend(l.dir, first, end == first+1) // more at once is a bulk load, which must keep up
	if err != nil {
		return err
	}
	defer w.Abort()
	var buf segment.Buffer
	var hinter batch.Hinter
	for chunk := first; chunk < end; chunk++ {
		tiles, err := l.tiles(chunk)
		if err != nil {
			return err
		}
		var nonces [][32]byte
		_, err = w.AddBlocks(chunk, tiles, l.Holes(), func(first uint64) ([][]byte, error) {
			entries, err := l.Read(first, segment.BlockSize, &buf)
			nonces = hinter.Nonces(nonces, entries)
			return entries, err
		})
		if err != nil {
			return err
		}
		w.AddHints(chunk, hinter.AppendNonces(nil, nonces))
	}
	if err := w.Commit(); err != nil {
		return err
	}
	// The tails hold the only other copy, so they go only once the segment reads back true.
	for chunk := first; chunk < end; chunk++ {
		if !l.intact(l.segments, chunk, &buf, func(uint64, [][]byte) {}) {
			return errors.New("a new segment does not read back as it was written; check the disk")
		}
	}
	chunks, err := l.Hashes(segment.ChunkLevel, 0, int(end))
	if err != nil {
		return err
	}
	if err := writeTree(l.dir, chunks, l.Holes()); err != nil {
		return err
	}
	l.mu.Lock()
	done := slices.Clone(l.tails[:end-first])
	l.tails = slices.Delete(l.tails, 0, len(done))
	l.sealed = end
	l.mu.Unlock()
	for _, t := range done {
		err = errors.Join(err, t.file.Close(), durable.Remove(t.file.Name()))
		dropSetAside(l.dir, t)
	}
	return err
}

func (l *Log) tiles(chunk uint64) ([]merkle.Hash, error) {
	const count = segment.ChunkSize / segment.TileSize
	return l.Hashes(segment.TileLevel, chunk*count, count)
}

func (l *Log) addChunk(w *segment.Writer, chunk uint64, entries [][]byte) error {
	tiles, err := l.tiles(chunk)
	if err == nil {
		_, err = w.AddHashed(chunk, entries, tiles, l.Holes())
	}
	return err
}

// intact reports whether the segment, read through from, holds a chunk's true entries and
// hashes. It shows visit each block that is true, up to the first that is not.
func (l *Log) intact(from *segment.Dir, chunk uint64, buf *segment.Buffer, visit func(first uint64, entries [][]byte)) bool {
	holes := l.Holes()
	if givenUp(holes, segment.ChunkLevel, chunk) {
		return true
	}
	stored, err := from.Tiles(chunk)
	if err != nil || from.CheckLength(chunk) != nil {
		return false
	}
	if want, err := l.tiles(chunk); err != nil || !slices.Equal(stored, want) {
		return false
	}
	first := chunk * segment.ChunkSize
	for want := range slices.Chunk(stored, segment.BlockSize/segment.TileSize) {
		entries := buf.Reset(segment.BlockSize)
		if from.Read(first, entries, buf) != nil {
			return false
		}
		holes.Clear(entries, first)
		if _, missing := firstMissing(entries, first, holes); missing || !slices.Equal(segment.HashTiles(entries, first, holes), want) {
			return false
		}
		visit(first, entries)
		first += segment.BlockSize
	}
	return true
}
