package basekeep

import (
	"context"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A mirror makes from its own log the bare chunks that its bases list, and keeps them in segments of their own. Nobody
// sends those, and no request makes the mirror work. A reader that does not find one reads the chunk whole.

const (
	// lookEvery is how soon the chunks of a new base are begun. All are looked at again every retryEvery, since the log may have been mended.
	lookEvery, retryEvery = 2 * time.Second, time.Hour
	// mostBare is how many chunks before the newest base are kept bare: 2 GB, and seven months of the largest registry.
	mostBare = 1 << 10
	// bareSegmentBytes is well over what an ordinary one takes.
	bareSegmentBytes = 128 << 20
)

// bareHashes are those of one segment's chunks. Zero stands for none.
type bareHashes [segment.Chunks]merkle.Hash

// bareSegments returns by segment what the bases list among the newest chunks, after the oldest base that this mirror has pieces of. No check starts before that.
func (k *Keeper) bareSegments() map[uint64]bareHashes {
	h, all := k.current(), map[uint64]bareHashes{}
	start, kept := uint64(math.MaxUint64), slices.SortedFunc(maps.Values(h.kept), trust.BaseID.Compare)
	for _, id := range kept {
		b := h.described[id.Digest]
		if b == nil {
			continue
		}
		first, end := bases.StretchOf(id.Size)
		newest := kept[len(kept)-1].Size / bases.ChunkSize
		for n := max(first, start, newest-min(newest, mostBare)); n < end; n++ {
			if hash, _ := b.BareHash(n); !hash.IsZero() {
				hashes := all[n/segment.Chunks]
				hashes[n%segment.Chunks] = merkle.Hash(hash)
				all[n/segment.Chunks] = hashes
			}
		}
		if start > end && k.folder.Has(b.Pieces[0]) {
			start = end
		}
	}
	return all
}

func (k *Keeper) followStretches(ctx context.Context) {
	var done map[uint64]bareHashes
	var doneAt time.Time
	for again := true; again; again = sleep.For(ctx, lookEvery) {
		if wanted := k.bareSegments(); !maps.Equal(wanted, done) || time.Since(doneAt) > retryEvery {
			if err := k.keepBare(ctx, wanted); err != nil && ctx.Err() == nil {
				k.warn(err)
			}
			done, doneAt = wanted, time.Now()
		}
	}
}

// keepBare makes the segments that are wanted, the newest first, and deletes all others.
func (k *Keeper) keepBare(ctx context.Context, wanted map[uint64]bareHashes) (err error) {
	dir := k.folder.BareDir()
	files, _ := os.ReadDir(dir) // There is none until a base lists a chunk.
	for _, file := range files {
		n, isSegment := segment.Number(file.Name())
		if _, isWanted := wanted[n]; !isSegment || !isWanted {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
		if held, _, _ := segment.NewDir(dir).Roots(n); held == wanted[n] {
			continue
		}
		if free, unknown := k.mirror.Free(); unknown != nil || free < leaveFree+bareSegmentBytes || ctx.Err() != nil {
			return errors.Join(err, unknown)
		}
		err = errors.Join(err, k.writeBare(ctx, dir, n, wanted[n]))
	}
	return err
}

// writeBare leaves out the chunks that the log lacks, or that are huge.
func (k *Keeper) writeBare(ctx context.Context, dir string, n uint64, wanted bareHashes) error {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	w, err := segment.NewBareWriter(dir, n)
	if err != nil {
		return err
	}
	defer w.Abort()
	var blanker segment.Blanker
	buf := &segment.Buffer{Limit: segment.MaxHeld}
	for i, hash := range wanted {
		chunk := n*segment.Chunks + uint64(i)
		if hash == (merkle.Hash{}) {
			continue
		}
		entries := buf.Reset(segment.ChunkSize)
		if k.mirror.Segments.Read(chunk*segment.ChunkSize, entries, buf) != nil {
			continue
		}
		for _, e := range entries {
			blanker.Blank(e)
		}
		if _, err := w.Add(chunk, entries, nil); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return w.Commit()
}
