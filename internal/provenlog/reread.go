package provenlog

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A replay that goes on from saved progress does not read the entries before it. Its
// result stands only if the sources still lack exactly what that progress went without.

// ProveRest proves every chunk that no reader of l has read, and notes its holes.
// It checks no signature.
func (l *Log) ProveRest(ctx context.Context) error {
	return l.proveBut(ctx, func(uint64) bool { return false })
}

// ProveUnkept is ProveRest without the chunks that are Kept, or that a node shows to be as they were when there was no room to keep them.
func (l *Log) ProveUnkept(ctx context.Context) error {
	answered := l.answered(ctx)
	return l.proveBut(ctx, func(n uint64) bool { return answered[n] || l.Kept(n) })
}

func (l *Log) proveBut(ctx context.Context, skip func(chunk uint64) bool) error {
	var rest []uint64
	for n := range l.Tree.Chunks() {
		if !l.read[n] && !skip(n) {
			rest = append(rest, n)
		}
	}
	if l.ProveElsewhere != nil {
		l.ProveElsewhere(ctx, rest)
	}
	return l.prove(ctx, l.slowestFirst(slices.DeleteFunc(rest, func(n uint64) bool { return l.read[n] })))
}

// slowestFirst brings forward the chunks that have no fingerprint. Those must be mended or parsed
// again, and lie mostly near the end, where all else would wait for them.
func (l *Log) slowestFirst(chunks []uint64) []uint64 {
	if l.Fingerprints == nil {
		return chunks
	}
	var slow, quick []uint64
	for _, n := range chunks {
		if root, whole := l.ChunkHash(n); whole && l.Fingerprints.Has(root) {
			quick = append(quick, n)
		} else {
			slow = append(slow, n)
		}
	}
	return append(slow, quick...)
}

// Probe is a quick ProveRest for a monitor, which certifies nothing. It proves the chunks
// that had gaps, and those in which either end of a segment is gone. So it finds files
// that were lost or cut short, and no other damage.
func (l *Log) Probe(ctx context.Context, size uint64, gaps replay.Gaps) error {
	suspect := make([][]uint64, (size+segment.Size-1)/segment.Size)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range suspect {
		group.Go(func() error {
			suspect[n] = l.goneEnds(uint64(n)*segment.Size, min(uint64(n+1)*segment.Size, size))
			return nil
		})
	}
	_ = group.Wait() // no probe fails
	return l.proveWithGaps(ctx, slices.Concat(suspect...), gaps)
}

// ProbeGaps proves only the chunks that had gaps, for a trustee, who vouches for roots and not for copies.
func (l *Log) ProbeGaps(ctx context.Context, gaps replay.Gaps) error {
	return l.proveWithGaps(ctx, nil, gaps)
}

// StillLacks reports whether the holes among the first entries are just these gaps, as far as ProbeGaps shows of some suspect ones. It leaves the tallies alone.
func (l *Log) StillLacks(ctx context.Context, size uint64, gaps, suspect replay.Gaps) bool {
	again := l.Again()
	return again.ProbeGaps(ctx, suspect) == nil && slices.Equal(gapsOf(again.Skipped()).Within(0, size), gaps)
}

// proveWithGaps proves these chunks, and those of the gaps that no trustees have given up.
func (l *Log) proveWithGaps(ctx context.Context, chunks []uint64, gaps replay.Gaps) error {
	givenUp := gapsOf(l.lost)
	for _, gap := range gaps {
		for n := gap.First / stitch.ChunkSize; n*stitch.ChunkSize < gap.End && !givenUp.Cover(gap); n++ {
			chunks = append(chunks, n)
		}
	}
	slices.Sort(chunks)
	return l.prove(ctx, slices.Compact(chunks))
}

// goneEnds returns the chunks at the ends of part of a segment whose outermost entry is in no source.
func (l *Log) goneEnds(first, end uint64) (chunks []uint64) {
	reader := l.Tree.NewReader()
	lastSealed := max(first+1, end-end%stitch.ChunkSize) - 1
	for _, index := range []uint64{first, lastSealed, end - 1} {
		if reader.Entry(index) == nil {
			chunks = append(chunks, index/stitch.ChunkSize)
		}
	}
	return chunks
}

// expectedAhead is more chunks than a fetcher reads ahead, so that it is the fetcher which bounds them.
const expectedAhead = 256

// provingCores is how many chunks the cores and the memory allow to be proven at once.
func provingCores() int {
	return max(1, min(runtime.GOMAXPROCS(0), int(min(memory.Allowed(), 1<<40)/4/cappedBytes)))
}

// prove reads these chunks as a replay would: as stored, or else with a reader.
func (l *Log) prove(ctx context.Context, chunks []uint64) error {
	meter := l.meter(ctx, "hashing", progress.Work{End: uint64(len(chunks)) * stitch.ChunkSize}, chunks)
	defer meter.Stop()
	group, ctx := errgroup.WithContext(ctx)
	stored, waiting := l.Stored(), make(chan uint64, expectedAhead)
	group.Go(func() error {
		defer close(waiting)
		for _, n := range chunks {
			if l.isWhole(n) {
				stored.Expect(ctx, n, n+1)
			}
			select {
			case waiting <- n:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	for range min(provingCores(), len(chunks)) {
		group.Go(func() error {
			walker := new(segment.Walker)
			isTrue := func(p *segment.Packed, want entry.Hash) bool { return l.Fingerprints.Prove(walker, p, want) }
			for n := range waiting {
				meter.Add(stitch.ChunkSize)
				if stored.Offer(ctx, n, isTrue) {
					continue
				}
				span := l.Tree.ChunkSpan(n)
				if _, err := l.NewReader()(ctx, span.First, span.Len()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Lacks reports whether the log's holes, given up or not, are exactly these gaps.
func (l *Log) Lacks(gaps replay.Gaps) bool {
	return slices.Equal(gapsOf(l.Skipped()).Within(0, l.Tree.Size()), gaps)
}

func gapsOf(holes merkle.Holes) (gaps replay.Gaps) {
	for _, s := range SpansOf(holes) {
		gaps = append(gaps, replay.Gap(s))
	}
	return gaps
}

// ErrSourceChanged ends an audit that read some entries twice, and got them only once.
var ErrSourceChanged = errors.New("a source changed while the log was replayed: run again")

// MissingOrUnread names the unread sources in the error of a second reading that could not get an entry.
func (c *Copies) MissingOrUnread(err error) error {
	if _, missing := errors.AsType[*MissingEntry](err); missing {
		return c.OrUnread(err)
	}
	return err
}
