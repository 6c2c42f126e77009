package logindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// backlog is how many absent filters make a node hurry. Fewer come with ordinary traffic.
	backlog = segment.Chunks
	// soon is the wait while the log is not served yet, or is still arriving.
	soon = time.Second
	// wordSize is that of a holder and a signer in a segment's dictionary.
	wordSize = 64
	// spareDisk is what a Gentle build leaves free for the log, without which a mirror cosigns nothing.
	spareDisk = 1 << 30
)

// A Pace is how much of the machine building filters may take.
type Pace int

// The paces.
const (
	// Eager is half a core, or half of all cores with a backlog. It is for a node whose readers wait.
	Eager Pace = iota
	// Gentle is a quarter of a core, and never the last of the disk. It is for a mirror, for which writes wait.
	Gentle
)

// share returns how many workers build so many absent filters, and how many times as long as they work they rest.
func (p Pace) share(absent int) (workers, restFactor int) {
	switch {
	case p == Gentle:
		return 1, 3
	case absent > backlog:
		return max(1, runtime.GOMAXPROCS(0)/2), 0
	}
	return 1, 1
}

// Maintain builds the filters that are absent, until ctx ends. Size is that of the
// saved log, or 0 until it is served. It looks once a period, and sooner while a new
// replica fills up, but never in its first second of serving.
func (x *Index) Maintain(ctx context.Context, pace Pace, period time.Duration, size func() uint64, failed func(error)) {
	rest := func(d time.Duration) bool { return ctx.Err() == nil && (d == 0 || sleep.For(ctx, d)) }
	for size() == 0 && rest(soon/10) {
	}
	for wait, warned := min(soon, period), false; rest(wait); {
		built, err := x.buildAbsent(size(), pace, rest)
		if err != nil && !warned {
			failed(err)
		}
		warned = err != nil && built == 0
		switch {
		case err == nil:
			wait = period
		case built > 0:
			wait = min(soon, period)
		default:
			wait = min(wait+wait/4, period)
		}
	}
}

// Build builds the absent filters of the first size entries, the newest first. After
// each it calls rest with the time taken, and stops if that is false. With a backlog
// it works on half the cores, and calls rest from each of them with no time.
func (x *Index) Build(size uint64, rest func(time.Duration) bool) error {
	_, err := x.buildAbsent(size, Eager, rest)
	return err
}

func (x *Index) buildAbsent(size uint64, pace Pace, rest func(time.Duration) bool) (int64, error) {
	absent := make(chan uint64, size/segment.ChunkSize)
	for chunk := size / segment.ChunkSize; chunk > 0; {
		chunk--
		_, listed := x.ids(chunk)
		if (!listed || !exists(x.path(chunk)) || !exists(x.finePath(chunk))) && !x.lost(chunk) {
			absent <- chunk
		}
	}
	close(absent)
	if len(absent) == 0 {
		return 0, nil
	}
	if err := durable.MkdirAll(x.dir, 0o755); err != nil {
		return 0, err
	}
	count, restFactor := pace.share(len(absent))
	errs := make([]error, count)
	var built atomic.Int64
	var workers sync.WaitGroup
	for worker := range errs {
		workers.Go(func() {
			b := &builder{Index: x}
			for chunk := range absent {
				if err := x.checkRoom(pace); err != nil {
					errs[worker] = err
					return
				}
				began := time.Now()
				if err := b.build(chunk); err != nil {
					errs[worker] = cmp.Or(errs[worker], fmt.Errorf("indexing chunk %d for history: %w", chunk, err))
				} else {
					built.Add(1)
				}
				if !rest(time.Duration(restFactor) * time.Since(began)) {
					return
				}
			}
		})
	}
	workers.Wait()
	return built.Load(), cmp.Or(errs...)
}

func (x *Index) checkRoom(pace Pace) error {
	if free, err := x.free(x.dir); pace == Gentle && err == nil && free < spareDisk {
		return fmt.Errorf("the disk of %s has under %d MiB free, which is left for the log; make room", x.dir, spareDisk>>20)
	}
	return nil
}

// A builder makes one chunk's filters at a time, and reuses its memory.
type builder struct {
	*Index
	buf     segment.Buffer
	packed  segment.Packed
	walker  segment.Walker
	scanner history.Scanner
	sorter  sorter

	// spans[:done] are the unions of the blocks that have ended.
	spans, hulls, fine []span
	done               int
	changes            idList
}

func (b *builder) build(chunk uint64) error {
	hash, err := b.log.Hash(segment.ChunkLevel, chunk)
	if err != nil {
		return err
	}
	if !b.walk(chunk, hash) {
		if err := b.read(chunk); err != nil {
			return err
		}
	}
	coarse := b.sorter.union(append(b.spans, b.hulls...))
	return errors.Join(replace(b.idsPath(chunk), b.changes.encode(hash)),
		replace(b.finePath(chunk), encodeFilter(owner(b.finePath(chunk), hash), b.fine, fineBytes)),
		replace(b.path(chunk), encodeFilter(hash, coarse, filterBytes)))
}

// replace does not wait for the disk: a file that a crash spoils fails its checksum.
func replace(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (b *builder) reset() {
	b.spans = b.spans[:0]
	b.hulls = b.hulls[:0]
	b.fine = b.fine[:0]
	b.changes = b.changes[:0]
	b.done = 0
}

// read gathers what a chunk names by parsing each entry.
func (b *builder) read(chunk uint64) error {
	b.reset()
	for first := chunk * segment.ChunkSize; first < (chunk+1)*segment.ChunkSize; first += segment.BlockSize {
		entries, err := b.log.Read(first, segment.BlockSize, &b.buf)
		if err != nil {
			return err
		}
		for _, e := range entries {
			b.add(e)
		}
		b.endBlock(first)
	}
	return nil
}

// walk is read for a chunk that is stored whole on this disk, and reports whether it is.
// The columns show what a change to a record names, so nearly nothing is parsed.
func (b *builder) walk(chunk uint64, hash merkle.Hash) bool {
	b.reset()
	if b.segments.Pack(chunk, hash, &b.packed) != nil {
		return false
	}
	got, err := b.walker.Walk(&b.packed, func(run *segment.Run) error {
		for i := range run.Records {
			switch r := &run.Records[i]; {
			case r.Action != 0:
				holder := holderSpan(b.packed.Words[int(r.Word)*wordSize:])
				b.spans = append(b.spans, spanOf(history.Subject{Range: r.Range}), holder)
			case !r.IsSeal:
				b.add(run.Entry(i))
			}
		}
		if (run.Place+segment.RunSize)%segment.BlockSize == 0 {
			b.endBlock(uint64(run.Place))
		}
		return nil
	})
	return err == nil && got == hash
}

func (b *builder) add(logged []byte) {
	b.changes = b.changes.add(logged)
	for s := range b.scanner.Subjects(logged) {
		b.spans = append(b.spans, spanOf(s))
	}
}

// endBlock takes the index of any of the block's entries.
func (b *builder) endBlock(index uint64) {
	block := b.sorter.union(b.spans[b.done:]) // an import names a great many
	b.hulls = appendHulls(b.hulls, block, index)
	for _, s := range block {
		b.fine = append(b.fine, s.inBlock(index))
	}
	b.done += len(block)
	b.spans = b.spans[:b.done]
	runtime.Gosched() // a lookup that waits for a core goes first
}
