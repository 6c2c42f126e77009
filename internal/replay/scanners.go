package replay

import (
	"cmp"
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/replay/scan"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// scannerMemory is the most that a scanner takes for one hostile chunk, unless it awaits its turn.
const scannerMemory = 256 << 20

// mostInFlight bounds the memory of ordinary chunks, however many the cores.
const mostInFlight = 2560 << 20

// usualSpan is how many chunks' signatures are settled together. A longer span sums each
// key's term less often, and holds more memory, so only a few scanners take longer ones:
// up to fewChunks between them.
const (
	usualSpan = 8
	fewChunks = 64
)

// scanLimits say how many scanners there are, and how many chunks a span has at most.
type scanLimits struct{ scanners, longest int }

func (r *run) scanLimits() scanLimits {
	allowed := int(r.allowed())
	scanners := max(1, min(r.Workers, allowed/2/scannerMemory))
	fitting := min(allowed/12, mostInFlight) / usualChunk * 2 / 3 / scanners
	return scanLimits{scanners, max(1, min(segment.Chunks, cmp.Or(r.longestSpan, max(usualSpan, fewChunks/scanners)), fitting))}
}

// inFlight counts chunks. Each scanner holds a span until its signatures are settled. The spare
// half keeps them busy while one slow span holds up the rest.
func (l scanLimits) inFlight() int { return l.scanners*l.longest*3/2 + 4 }

// memoryOfMany is about what the scanners beyond the first few take, with their chunks. That
// comes with the cores and not with the registry, so it is no reason to collect more often.
func (l scanLimits) memoryOfMany() uint64 {
	const few, each = fewChunks / usualSpan, 128 << 20
	return uint64(max(0, l.scanners-few)) * each
}

// play passes the entries from p.start up to p.end through every stage.
func (p *pipeline) play(ctx context.Context) error {
	if p.scanned == nil {
		return p.whileScanning(ctx, p.end, p.play)
	}
	defer memory.Frugal()()
	p.second.borrowFrom(p.scanned)
	return p.drive(ctx, p.scanned, p.scanLimits().inFlight(), nil, p.shardAppliers())
}

// whileScanning has scanners fill p.scanned with the entries from p.counted up to end, which plays must take.
func (p *pipeline) whileScanning(ctx context.Context, end uint64, plays func(context.Context) error) error {
	limits := p.scanLimits()
	q := newChunkQueue(p.plan, p.counted, limits.inFlight()*usualChunk, p.reportDocuments)
	q.pieceBytes, q.large = p.pieceBytes, p.largeRoom()
	q.importing = q.large.isTight() && p.counted == 0 && !p.Epochs[0].Import.IsZero()
	q.secondPlan, q.secondFrom = p.secondPlan, forkSize(p.Pending.Reach())
	p.scanned = q
	if limits.memoryOfMany() > 0 && end-p.counted >= 1<<20 {
		// They take gigabytes as they start, and each collection on the way would stop them all and free nothing.
		resume := memory.Growing()
		defer resume()
		defer time.AfterFunc(time.Second, resume).Stop()
	}

	ctx, fail := context.WithCancelCause(ctx)
	q.endScan = fail
	var scanning sync.WaitGroup
	defer func() {
		q.stop()
		scanning.Wait()
		p.scanned = nil
	}()
	// The spans that wait here are being read ahead, which takes a distant source three round trips.
	spans, cutter := make(chan span, 2+limits.scanners/2), &spanCutter{scanLimits: limits, first: p.counted, end: end}
	scanning.Go(func() { p.sendSpans(ctx, q, cutter, spans) })
	var verifiers *batch.Group
	if end-p.counted > 2*ChunkSize { // a monitor's short tail has no use for a group's memory
		verifiers = new(batch.Group)
	}
	for n := range limits.scanners {
		// One scanner for each shard gives way to it. If all did, the other cores would stand idle.
		givesWay := n < p.plan.Shards
		scanning.Go(func() {
			if err := p.scan(ctx, spans, q, verifiers, givesWay); err != nil {
				fail(err)
			}
		})
	}
	return plays(ctx)
}

func (p *pipeline) sendSpans(ctx context.Context, q *chunkQueue, cutter *spanCutter, spans chan<- span) {
	defer close(spans)
	for cutter.first < cutter.end {
		// Only the oldest few of large chunks have room. Those should not all be one scanner's, and the rest need not be read ahead.
		large := q.hasLarge()
		s := cutter.next(large)
		if p.Stored != nil && !large {
			// A chunk that the span begins inside goes to a reader, and would cross the link twice.
			p.Stored.Expect(ctx, (s.first+ChunkSize-1)/ChunkSize, s.end/ChunkSize)
		}
		select {
		case spans <- s:
		case <-ctx.Done():
			return
		}
	}
}

func (p *pipeline) scan(ctx context.Context, spans <-chan span, q *chunkQueue, verifiers *batch.Group, givesWay bool) error {
	scanner := &scan.Scanner{Plan: p.plan, Checked: p.knownBad, Names: p.counter != nil, Stored: p.Stored, NewReader: p.NewReader, Verifiers: verifiers}
	for s := range spans {
		if err := scanner.Span(ctx, s.first, s.end, q); err != nil {
			return err
		}
		if givesWay {
			// What is left of the backlog when the scan ends has only the shards' cores.
			q.awaitBacklog(min(p.Workers+2*usualSpan, usualSpan+int((p.Size-s.end)/ChunkSize)/8))
		}
	}
	return nil
}
