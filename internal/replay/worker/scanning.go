package worker

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay/scan"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// A scanJob is a span that a worker is scanning. It is its scanners' stage.Stored and scan.Sink.
type scanJob struct {
	scanOrder
	plan    *stage.Plan
	fetcher *stored.Fetcher
	chunks  []*stage.Chunk
	// fingerprints is nil unless the order asks for them.
	fingerprints *stored.Fingerprints

	mu     sync.Mutex
	report scanReport
	// size is the bytes of entries that came through the coordinator.
	size int
}

// A part is the entries of a job that one core scans.
type part struct {
	*scanJob
	ctx        context.Context
	first, end uint64
	done       chan<- error
}

var (
	spareChunks  = sync.Pool{New: func() any { return new(stage.Chunk) }}
	sparePackers = sync.Pool{New: func() any { return new(packer) }}
)

type packer struct {
	wire.Packer
	buf []byte
}

func (p *packer) pack(k *keeper, job *scanJob, shard int) (kept, error) {
	p.buf = p.Append(p.buf[:0], job.plan, job.chunks, shard)
	return k.keep(bytes.Clone(p.buf))
}

func (s *session) scan(w http.ResponseWriter, r *http.Request) (err error) {
	job := &scanJob{report: scanReport{Found: map[uint64]stored.Found{}}}
	if err := decode(r.Body, &job.scanOrder); err != nil {
		return err
	}
	if job.First >= job.End || job.End-job.First > segment.Size || job.Part == 0 {
		return &statusError{http.StatusBadRequest, fmt.Sprintf("entries %d to %d are no span", job.First, job.End)}
	}
	if job.plan, err = s.scanPlan(); err != nil {
		return err
	}
	if job.Fingerprint {
		job.fingerprints = s.server.fingerprints
	}
	job.fetcher = s.fetcherFor(&job.scanOrder)
	for range stage.Cut(job.First, job.End, stage.ChunkSize) {
		job.chunks = append(job.chunks, spareChunks.Get().(*stage.Chunk))
	}
	defer job.release()
	if err := s.scanAll(r.Context(), job); err != nil {
		return err
	}
	if err := s.keepBatches(job); err != nil {
		return err
	}
	return reply(w, job.answer()...)
}

// fetcherFor returns one that asks only the order's sources, since most of a fleet's
// disks may lack the span.
func (s *session) fetcherFor(order *scanOrder) *stored.Fetcher {
	s.mu.Lock()
	defer s.mu.Unlock()
	for chunk, hash := range order.Hashes {
		s.hashes[chunk] = hash
	}
	key := fmt.Sprint(order.Sources)
	if s.fetchers[key] == nil {
		var sources []*stored.Source
		for _, i := range order.Sources {
			sources = append(sources, s.sources[i])
		}
		s.fetchers[key] = stored.NewFetcher(sources, s.hashOf)
	}
	return s.fetchers[key]
}

func (s *session) hashOf(chunk uint64) (merkle.Hash, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hash, known := s.hashes[chunk]
	return hash, known
}

// scanAll returns once no scanner has any part of the job.
func (s *session) scanAll(ctx context.Context, job *scanJob) (err error) {
	var parts []part
	done := make(chan error, len(job.chunks))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for first, end := range stage.Cut(job.First, job.End, job.Part*stage.ChunkSize) {
		p := part{job, ctx, first, end, done}
		job.Expect(ctx, p.first/stage.ChunkSize, p.end/stage.ChunkSize)
		parts = append(parts, p)
	}
	for _, p := range parts {
		select {
		case s.parts <- p:
		case <-ctx.Done():
			done <- ctx.Err()
		}
	}
	for range parts {
		err = errors.Join(err, <-done)
	}
	return err
}

func (s *session) scanParts() {
	if s.server.release != nil { // it has the process to itself
		giveWay()
	}
	var p part
	scanner := &scan.Scanner{Verifiers: &s.verifiers, NewReader: func() stage.Reader {
		return func(ctx context.Context, first, _ uint64) ([][]byte, error) {
			return s.readEntries(ctx, p.scanJob, first)
		}
	}}
	for {
		select {
		case p = <-s.parts:
			scanner.Plan, scanner.Checked, scanner.Stored = p.plan, p.Checked, p.scanJob
			p.done <- scanner.Span(p.ctx, p.first, p.end, p.scanJob)
		case <-s.ctx.Done():
			return
		}
	}
}

// readEntries has the coordinator prove a chunk that no source gave whole.
func (s *session) readEntries(ctx context.Context, job *scanJob, first uint64) ([][]byte, error) {
	b, err := s.coordinator.call(ctx, fmt.Sprint(entriesPath, first/stage.ChunkSize), nil)
	if err != nil {
		return nil, err
	}
	job.mu.Lock()
	job.size += len(b)
	size := job.size
	job.mu.Unlock()
	if size > maxBody {
		return nil, errTooLarge
	}
	return codec.ReadEntries(b)
}

func (s *session) keepBatches(job *scanJob) error {
	batches := make([]kept, job.plan.Shards)
	errs := make([]error, len(batches))
	var packing sync.WaitGroup
	cores := min(len(batches), s.server.Cores)
	for core := range cores {
		packing.Go(func() {
			p := sparePackers.Get().(*packer)
			defer sparePackers.Put(p)
			for shard := core; shard < len(batches); shard += cores {
				batches[shard], errs[shard] = p.pack(s.keeper, job, shard)
			}
		})
	}
	packing.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scanned[job.Span] = batches
	return nil
}

func (j *scanJob) answer() [][]byte {
	parts := [][]byte{codec.AppendBytes(nil, encode(j.report))}
	if j.Again {
		return parts
	}
	names, ordered := wire.PackOrdered(j.chunks)
	for _, part := range append(ordered, names) {
		parts = append(parts, binary.AppendUvarint(nil, uint64(len(part))), part)
	}
	return parts
}

func (j *scanJob) release() {
	const usual = 24 << 20
	for _, c := range j.chunks {
		c.Words = nil
		if c.Memory() < usual {
			spareChunks.Put(c)
		}
	}
}

// Expect implements stage.Stored.
func (j *scanJob) Expect(ctx context.Context, first, end uint64) { j.fetcher.Expect(ctx, first, end) }

// Offer implements stage.Stored.
func (j *scanJob) Offer(ctx context.Context, chunk uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	return j.fetcher.Find(ctx, chunk, prove, func(found stored.Found) {
		j.fingerprints.Add(j.Hashes[chunk], found.Packed)
		noted := renumbered(lasting(found), j.Sources)
		j.mu.Lock()
		defer j.mu.Unlock()
		j.report.Found[chunk] = noted
	})
}

// lasting returns what a scanReport has of a find. Only a chunk that no one source holds keeps its bytes, which the seed needs.
func lasting(found stored.Found) stored.Found {
	if found.Source >= 0 {
		found.Packed = nil
	} else {
		found.Packed = &segment.Packed{Words: found.Words, Blocks: slices.Clone(found.Blocks), Tiles: slices.Clone(found.Tiles), Hints: slices.Clone(found.Hints)}
	}
	return found
}

// renumbered turns places among a fetcher's sources into the numbers of those sources.
func renumbered(found stored.Found, sources []int) stored.Found {
	numbers := func(places []int) (list []int) {
		for _, place := range places {
			list = append(list, sources[place])
		}
		return list
	}
	found.Damaged, found.Doubted = numbers(found.Damaged), numbers(found.Doubted)
	if found.Source >= 0 {
		found.Source = sources[found.Source]
	}
	return found
}

// HasRoom implements scan.Sink. A job has memory for all its chunks.
func (j *scanJob) HasRoom(uint64) bool { return true }

// Take implements scan.Sink.
func (j *scanJob) Take(ctx context.Context, first uint64) (*stage.Chunk, error) {
	return j.chunks[first/stage.ChunkSize-j.First/stage.ChunkSize], ctx.Err()
}

// AwaitTurn implements scan.Sink. A huge chunk never reaches a worker.
func (j *scanJob) AwaitTurn(context.Context, *stage.Chunk) {}

// Filled implements scan.Sink.
func (j *scanJob) Filled(*stage.Chunk) {}

// Put implements scan.Sink.
func (j *scanJob) Put(*stage.Chunk) {}
