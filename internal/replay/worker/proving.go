package worker

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// An audit that goes on from saved progress must show that the sources still hold the earlier entries. Each
// worker hashes those on its own disks, so that they need not cross the network. That takes no session.

// A proofOrder asks a worker which of some chunks its disks hold. The reply is a scanReport, by places in Disks.
type proofOrder struct {
	Hashes map[uint64]merkle.Hash
	Disks  []int
}

// chunksPerProof divides a segment.
const chunksPerProof = 8

// A proofJob is the chunks of one order.
type proofJob struct {
	// first is the index of an entry in their segment.
	first  uint64
	hashes map[uint64]merkle.Hash
	// quickest is the *member that has their fingerprints, or nil.
	quickest any
	// triedBy are the workers that it was given to.
	triedBy []*member
}

// A proving is one call of Pool.Prove.
type proving struct {
	pool    *Pool
	log     Log
	sources []source

	mu   sync.Mutex
	left []*proofJob
}

// Prove has the workers hash those of some ascending chunks that are on their disks, and tells the log where each
// was found. The caller must read the others itself, such as those of a worker that fails. The pool may be nil.
func (p *Pool) Prove(ctx context.Context, log Log, chunks []uint64) {
	if p == nil {
		return
	}
	work := &proving{pool: p, log: log, sources: p.sourcesOf(log.Locations())}
	work.cut(chunks)
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	var calling sync.WaitGroup
	for _, m := range p.members {
		to := link{m.base, direct.Client(&watchedTransport{member: m})}
		for range m.Cores {
			calling.Go(func() {
				if work.employ(ctx, m, to) {
					finish()
				}
			})
		}
	}
	calling.Wait()
}

// cut makes jobs of the chunks that some worker may have.
func (p *proving) cut(chunks []uint64) {
	for _, n := range chunks {
		hash, known := p.log.ChunkHash(n)
		if !known {
			continue
		}
		first := n / chunksPerProof * chunksPerProof * stage.ChunkSize
		if len(p.left) == 0 || p.left[len(p.left)-1].first != first {
			quickest, _ := p.pool.fingerprinted.Load(first)
			p.left = append(p.left, &proofJob{first: first, quickest: quickest, hashes: map[uint64]merkle.Hash{}})
		}
		p.left[len(p.left)-1].hashes[n] = hash
	}
	p.left = slices.DeleteFunc(p.left, func(job *proofJob) bool {
		return !slices.ContainsFunc(p.pool.members, func(m *member) bool { return p.suits(m, job) })
	})
}

// employ gives a worker one job after another, until it fails or none is left for it. It reports whether all are done.
func (p *proving) employ(ctx context.Context, m *member, to link) (allDone bool) {
	for job := p.take(m); job != nil; job = p.take(m) {
		disks, sources := p.disksOf(m, job)
		calling, cancel := context.WithTimeout(ctx, deadTime)
		b, err := to.call(calling, provePath, encode(proofOrder{job.hashes, disks}))
		cancel()
		var report scanReport
		if err != nil || decode(bytes.NewReader(b), &report) != nil {
			return false
		}
		first, last := p.finish(job)
		for n, found := range report.Found {
			if first {
				p.log.TookElsewhere(ctx, n, renumbered(found, sources))
			}
		}
		if last {
			return true
		}
	}
	return false
}

// disksOf returns a worker's disks that have a job's segment, and the source that each is.
func (p *proving) disksOf(m *member, job *proofJob) (disks, sources []int) {
	for i, src := range p.sources {
		for _, d := range src.Disks {
			if d.Worker == m.number && p.pool.holds(d, job.first) {
				disks, sources = append(disks, d.Disk), append(sources, i)
			}
		}
	}
	return disks, sources
}

func (p *proving) suits(m *member, job *proofJob) bool {
	disks, _ := p.disksOf(m, job)
	return len(disks) > 0
}

// take returns a worker's next job, or nil. When none is fresh it is another worker's, which may be slow or lost.
func (p *proving) take(m *member) *proofJob {
	const mostTries = 3
	p.mu.Lock()
	defer p.mu.Unlock()
	rank := func(job *proofJob) int {
		if job.quickest == m {
			return 2 * len(job.triedBy)
		}
		return 2*len(job.triedBy) + 1
	}
	var best *proofJob
	for _, job := range p.left {
		if (best == nil || rank(job) < rank(best)) && len(job.triedBy) < mostTries && !slices.Contains(job.triedBy, m) && p.suits(m, job) {
			best = job
		}
	}
	if best != nil {
		best.triedBy = append(best.triedBy, m)
	}
	return best
}

// finish reports whether a job's result is its first, and whether no other job is left.
func (p *proving) finish(job *proofJob) (first, last bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.left, job)
	if i >= 0 {
		p.left = slices.Delete(p.left, i, i+1)
	}
	return i >= 0, len(p.left) == 0
}

var spareWalkers = sync.Pool{New: func() any { return new(segment.Walker) }}

// prove answers a proofOrder. It opens the disks anew, since what they held before says nothing.
func (s *Server) prove(w http.ResponseWriter, r *http.Request) error {
	var order proofOrder
	if err := decode(r.Body, &order); err != nil {
		return err
	}
	var disks []*stored.Source
	for _, n := range order.Disks {
		if n < 0 || n >= len(s.Sources) {
			return &statusError{http.StatusBadRequest, fmt.Sprintf("there is no disk %d", n)}
		}
		disks = append(disks, archive.StoredSource(s.Sources[n]))
	}
	fetcher := stored.NewFetcher(disks, func(n uint64) (merkle.Hash, bool) {
		hash, known := order.Hashes[n]
		return hash, known
	})
	walker := spareWalkers.Get().(*segment.Walker)
	defer spareWalkers.Put(walker)
	isTrue := func(p *segment.Packed, want entry.Hash) bool { return s.fingerprints.Prove(walker, p, want) }
	report := scanReport{Found: map[uint64]stored.Found{}}
	for _, n := range slices.Sorted(maps.Keys(order.Hashes)) {
		fetcher.Expect(r.Context(), n+1, n+2)
		fetcher.Find(r.Context(), n, isTrue, func(found stored.Found) { report.Found[n] = lasting(found) })
	}
	return reply(w, encode(report))
}
