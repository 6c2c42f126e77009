package replay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
)

// A pendingChunk is one chunk on its way through the stages. It is used again afterwards.
type pendingChunk struct {
	stage.Chunk
	holdings.Work
	// shardSkips has those of each shard, and waiting counts the shards still at work on it.
	shardSkips [][]stage.Skip
	waiting    atomic.Int32
	// If seals are checked in bulk, writes has those of each shard, and upperWrites those of the holdings.
	writes      []*roots.Writes
	upperWrites *roots.Writes
	// charged is the memory that the queue has counted for it.
	charged int
	// huge says that it was read without a limit.
	huge bool
	// documents are those that the earlier pieces of a huge chunk name.
	documents []Document
	// standsIn says that it has only what the judge and the check of seals need of a chunk whose memory was taken back.
	standsIn bool
	// second shares the chunk's memory, and has the Work of a second replay.
	second *pendingChunk
}

// A chunkQueue is the chunks between the scan and the judge. It puts them in order, and
// holds the scanners back when they take too much memory. It is a scan.Sink, Splitter and MemoryLimiter.
type chunkQueue struct {
	plan   *stage.Plan
	budget int
	large  largeRoom
	// least is how many of the oldest entries are admitted whatever they take.
	least uint64
	// inspect sees each chunk, or its last piece, and the documents of all of it, on its scanner's goroutine.
	inspect    func(*stage.Chunk, []Document)
	pieceBytes int
	// secondPlan, if set, is that of a second replay of each chunk from the entry at secondFrom on.
	secondPlan *stage.Plan
	secondFrom uint64
	// passOn, if set, is given each finished chunk, and sees to its release.
	passOn func(*pendingChunk)
	// endScan, if set, ends the scanners' context before a wait of theirs fails. Or a source would be blamed for the chunk.
	endScan context.CancelCauseFunc

	mu      sync.Mutex
	changed *sync.Cond
	// used is the memory of the chunks in flight, and of the skips that they gave.
	used int
	// excess is the part of that by which chunks pass largeChunk.
	excess int
	// importing says that the chunks are taken to be large before any is seen, until one with a change has passed.
	importing bool
	// Entries before ordered have gone on to the holdings, and those before done have passed every stage.
	ordered, done uint64
	// Entries before replaced are in stand-ins, or done.
	replaced uint64
	taken    map[uint64]*pendingChunk
	scanned  map[uint64]*pendingChunk
	free     []*pendingChunk
	stopped  bool
}

// usualChunk is about the memory of a chunk of ordinary changes.
const usualChunk = 6 << 20

// The budget goes by the cores, and a chunk is admitted before its size is known. So what an
// import's or an intruder's chunks take beyond largeChunk has an allowance of its own, which goes by the memory.
const largeChunk = 2 * usualChunk

func excessOf(size int) int { return max(0, size-largeChunk) }

// newChunkQueue returns a chunkQueue from the entry at start, which lasts until stop is called.
func newChunkQueue(plan *stage.Plan, start uint64, budget int, inspect func(*stage.Chunk, []Document)) *chunkQueue {
	q := &chunkQueue{plan: plan, budget: budget, large: Machine{}.largeRoom(), least: 1, inspect: inspect, ordered: start, done: start, taken: map[uint64]*pendingChunk{}, scanned: map[uint64]*pendingChunk{}}
	q.changed = sync.NewCond(&q.mu)
	return q
}

func (q *chunkQueue) update(change func()) {
	q.mu.Lock()
	change()
	q.mu.Unlock()
	q.changed.Broadcast()
}

// stop ends every wait.
func (q *chunkQueue) stop() {
	if q.endScan != nil {
		q.endScan(nil)
	}
	q.update(func() { q.stopped = true })
}

// await waits, with q.mu held, until ready. It reports false if the queue was stopped.
func (q *chunkQueue) await(ready func() bool) bool {
	for !q.stopped && !ready() {
		q.changed.Wait()
	}
	return !q.stopped
}

// hasRoom always admits the oldest chunk, or nothing would ever make room.
func (q *chunkQueue) hasRoom(first uint64) bool {
	return q.used+usualChunk <= q.budget || first < q.done+q.least
}

// HasRoom implements scan.Sink. It reserves the room, or another scanner could take
// it, and leave the caller waiting with the oldest chunk in its hands.
func (q *chunkQueue) HasRoom(first uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.hasRoom(first) || q.excess > q.large.mostExcess/2 {
		return false
	}
	q.reserve(first)
	return true
}

func (q *chunkQueue) reserve(first uint64) {
	if q.taken[first] != nil {
		return
	}
	p := new(pendingChunk)
	if n := len(q.free) - 1; n >= 0 {
		p, q.free = q.free[n], q.free[:n]
	}
	p.charged, p.huge = usualChunk, false
	q.used += p.charged
	q.taken[first] = p
}

// awaitBacklog waits until no more than so many chunks are in the later stages. Those have
// no priority over the scanners, and would otherwise run late, in memory and in time.
func (q *chunkQueue) awaitBacklog(chunks int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.await(func() bool { return q.ordered-q.done <= uint64(chunks)*ChunkSize })
}

// Take implements scan.Sink.
func (q *chunkQueue) Take(_ context.Context, first uint64) (*stage.Chunk, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.await(func() bool { return q.taken[first] != nil || q.hasRoom(first) }) {
		return nil, context.Canceled
	}
	q.reserve(first)
	return &q.taken[first].Chunk, nil
}

// AwaitTurn implements scan.Sink.
func (q *chunkQueue) AwaitTurn(_ context.Context, c *stage.Chunk) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken[c.First].huge = true
	q.await(func() bool { return q.done == c.First })
}

// AwaitRoom implements scan.MemoryLimiter.
func (q *chunkQueue) AwaitRoom(c *stage.Chunk, oldest uint64, size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	p := q.taken[c.First]
	ok := q.await(func() bool {
		more := excessOf(size) - excessOf(p.charged)
		return more <= 0 || q.excess+more <= q.large.mostExcess || oldest < q.done+q.large.oldest*ChunkSize
	})
	q.charge(p, max(size, usualChunk))
	return ok
}

// hasLarge reports whether large chunks take much of their allowance, or are about to.
func (q *chunkQueue) hasLarge() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.importing || q.excess > q.large.mostExcess/4
}

// Filled implements scan.Sink.
func (q *chunkQueue) Filled(c *stage.Chunk) {
	q.mu.Lock()
	defer q.mu.Unlock()
	size := c.MemoryInFlight()
	if q.isReplayedTwice(c) {
		size += size - c.Memory()
	}
	q.charge(q.taken[c.First], size)
}

func (q *chunkQueue) isReplayedTwice(c *stage.Chunk) bool {
	return q.secondPlan != nil && c.First >= q.secondFrom
}

func (q *chunkQueue) charge(p *pendingChunk, size int) {
	if excessOf(size) < excessOf(p.charged) {
		q.changed.Broadcast()
	}
	q.used += size - p.charged
	q.excess += excessOf(size) - excessOf(p.charged)
	p.charged = size
}

// chargeSkips counts the skips that a stage made of p, which a flood makes larger than the chunk.
func (q *chunkQueue) chargeSkips(p *pendingChunk, count int) {
	const skipSize = int(unsafe.Sizeof(stage.Skip{})) + 512
	q.chargeMore(p, count*skipSize)
}

func (q *chunkQueue) chargeMore(p *pendingChunk, size int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.charge(p, p.charged+size)
}

// Put implements scan.Sink.
func (q *chunkQueue) Put(c *stage.Chunk) {
	q.mu.Lock()
	p := q.taken[c.First]
	delete(q.taken, c.First)
	q.mu.Unlock()
	documents := c.Documents
	if len(p.documents) > 0 {
		documents = append(p.documents, documents...)
	}
	q.inspect(c, documents)
	q.prepare(p)
	q.update(func() { q.scanned[c.First] = p })
}

// prepare readies a scanned chunk for the holdings, on its scanner's goroutine.
func (q *chunkQueue) prepare(p *pendingChunk) {
	p.Prepare(q.plan, &p.Chunk)
	if !q.isReplayedTwice(&p.Chunk) {
		return
	}
	if p.second == nil {
		p.second = new(pendingChunk)
	}
	p.second.Chunk = p.Chunk
	p.second.Prepare(q.secondPlan, &p.second.Chunk)
}

// usualPiece is the bytes of entries in one piece of a huge chunk.
const usualPiece = 16 << 20

// PieceBytes implements scan.Splitter.
func (q *chunkQueue) PieceBytes() int { return cmp.Or(q.pieceBytes, usualPiece) }

// PutPiece implements scan.Splitter. A huge chunk's memory is never given to another, so it serves the next piece.
func (q *chunkQueue) PutPiece(_ context.Context, c *stage.Chunk) error {
	q.mu.Lock()
	p := q.taken[c.First]
	delete(q.taken, c.First)
	q.mu.Unlock()
	p.documents = append(p.documents, c.Documents...)
	q.prepare(p)
	end := c.End
	q.update(func() { q.scanned[c.First] = p })

	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.await(func() bool { return q.done == end }) {
		return context.Canceled
	}
	c.First, p.charged = end, 0
	q.taken[end] = p
	return nil
}

// next returns the next chunk in order, or nil if the queue was stopped.
func (q *chunkQueue) next() *pendingChunk {
	q.mu.Lock()
	defer q.mu.Unlock()
	// A flood's skips take far more than its chunks did, so no more are made until the judge catches up.
	hasRoom := func() bool { return q.used <= 2*q.budget || q.ordered < q.done+q.least }
	if !q.await(func() bool { return q.scanned[q.ordered] != nil && hasRoom() }) {
		return nil
	}
	p := q.scanned[q.ordered]
	delete(q.scanned, q.ordered)
	q.ordered = p.End
	return p
}

// finish is given the oldest chunk, which has passed every stage.
func (q *chunkQueue) finish(p *pendingChunk) {
	if q.passOn != nil {
		q.passOn(p)
	} else {
		q.release(p)
	}
}

// release takes back the oldest chunk.
func (q *chunkQueue) release(p *pendingChunk) {
	q.update(func() {
		q.done, q.importing = p.End, q.importing && p.Changes == 0
		q.takeBack(p)
	})
}

// standIn takes back p ahead of its turn, and returns a chunk with only its First, End, Seals, Skips and Review, and these effects.
func (q *chunkQueue) standIn(p *pendingChunk, effects stage.Effects) *pendingChunk {
	other := &pendingChunk{Chunk: stage.Chunk{First: p.First, End: p.End, Seals: slices.Clone(p.Seals)}, standsIn: true}
	other.Effects = effects
	other.Skips, p.Skips = p.Skips, nil
	other.Review, p.Review = p.Review, nil
	q.update(func() {
		q.replaced = p.End
		q.takeBack(p)
	})
	return other
}

// awaitStandIns waits until the chunk that begins at first is among the next few to get a stand-in.
// The same few chunks' memory then serves a whole log, and stays in the cache.
func (q *chunkQueue) awaitStandIns(first uint64) {
	const few = 48
	q.mu.Lock()
	defer q.mu.Unlock()
	q.await(func() bool { return first < q.replaced+few*ChunkSize })
}

func (q *chunkQueue) takeBack(p *pendingChunk) {
	q.used -= p.charged
	q.excess -= excessOf(p.charged)
	if !p.huge && !p.standsIn && p.charged < 4*usualChunk {
		p.Words = nil
		q.free = append(q.free, p)
	}
}
