package replay

import (
	"context"
	"sync"
	"sync/atomic"
	"unsafe"

	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/stage"
)

// A passage is one chunk on its way through the stages. It is used again afterwards.
type passage struct {
	stage.Chunk
	holdings.Work
	// shardSkips has those of each shard, and waiting counts the shards still at work on it.
	shardSkips [][]stage.Skip
	waiting    atomic.Int32
	// charged is the memory that the flight has counted for it.
	charged int
	// huge says that it was read without a limit.
	huge bool
}

// A flight is the chunks between the scan and the judge. It puts them in order, and
// holds the scanners back when they take too much memory. It is a scan.Sink.
type flight struct {
	plan   *stage.Plan
	budget int
	// least is how many of the oldest entries are admitted whatever they take.
	least uint64
	// inspect sees each chunk on its scanner's goroutine.
	inspect func(*stage.Chunk)

	mu      sync.Mutex
	changed *sync.Cond
	// used is the memory of the chunks in flight, and of the skips that they gave.
	used int
	// Entries before ordered have gone on to the holdings, and those before done have passed every stage.
	ordered, done uint64
	taken         map[uint64]*passage
	scanned       map[uint64]*passage
	free          []*passage
	stopped       bool
}

// usualChunk is about the memory of a chunk of ordinary changes.
const usualChunk = 6 << 20

// newFlight returns a flight from the entry at start, which lasts until stop is called.
func newFlight(plan *stage.Plan, start uint64, budget int, inspect func(*stage.Chunk)) *flight {
	f := &flight{plan: plan, budget: budget, least: 1, inspect: inspect, ordered: start, done: start, taken: map[uint64]*passage{}, scanned: map[uint64]*passage{}}
	f.changed = sync.NewCond(&f.mu)
	return f
}

func (f *flight) update(change func()) {
	f.mu.Lock()
	change()
	f.mu.Unlock()
	f.changed.Broadcast()
}

// stop ends every wait.
func (f *flight) stop() { f.update(func() { f.stopped = true }) }

// await waits, with f.mu held, until ready. It reports false if the flight was stopped.
func (f *flight) await(ready func() bool) bool {
	for !f.stopped && !ready() {
		f.changed.Wait()
	}
	return !f.stopped
}

// hasRoom always admits the oldest chunk, or nothing would ever make room.
func (f *flight) hasRoom(first uint64) bool {
	return f.used+usualChunk <= f.budget || first < f.done+f.least
}

// HasRoom implements scan.Sink. It reserves the room, or another scanner could take
// it, and leave the caller waiting with the oldest chunk in its hands.
func (f *flight) HasRoom(first uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.hasRoom(first) {
		return false
	}
	f.reserve(first)
	return true
}

func (f *flight) reserve(first uint64) {
	if f.taken[first] != nil {
		return
	}
	p := new(passage)
	if n := len(f.free) - 1; n >= 0 {
		p, f.free = f.free[n], f.free[:n]
	}
	p.charged, p.huge = usualChunk, false
	f.used += p.charged
	f.taken[first] = p
}

// Take implements scan.Sink.
func (f *flight) Take(_ context.Context, first uint64) (*stage.Chunk, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.await(func() bool { return f.taken[first] != nil || f.hasRoom(first) }) {
		return nil, context.Canceled
	}
	f.reserve(first)
	return &f.taken[first].Chunk, nil
}

// AwaitTurn implements scan.Sink.
func (f *flight) AwaitTurn(_ context.Context, c *stage.Chunk) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.taken[c.First].huge = true
	f.await(func() bool { return f.done == c.First })
}

// Filled implements scan.Sink.
func (f *flight) Filled(c *stage.Chunk) {
	f.mu.Lock()
	defer f.mu.Unlock()
	// Ordered entries are parsed, and any change may become a skip.
	const parsed = 3
	f.charge(f.taken[c.First], c.Memory()+parsed*len(c.Ordered))
}

func (f *flight) charge(p *passage, size int) {
	f.used += size - p.charged
	p.charged = size
}

// chargeSkips counts the skips that a shard made of p, which a flood makes larger than the chunk.
func (f *flight) chargeSkips(p *passage, count int) {
	const skipSize = int(unsafe.Sizeof(stage.Skip{})) + 512
	f.mu.Lock()
	defer f.mu.Unlock()
	f.charge(p, p.charged+count*skipSize)
}

// Put implements scan.Sink.
func (f *flight) Put(c *stage.Chunk) {
	f.mu.Lock()
	p := f.taken[c.First]
	delete(f.taken, c.First)
	f.mu.Unlock()
	f.inspect(c)
	p.Prepare(f.plan, c)
	f.update(func() { f.scanned[c.First] = p })
}

// next returns the next chunk in order, or nil if the flight was stopped.
func (f *flight) next() *passage {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.await(func() bool { return f.scanned[f.ordered] != nil }) {
		return nil
	}
	p := f.scanned[f.ordered]
	delete(f.scanned, f.ordered)
	f.ordered = p.End
	return p
}

// finish takes back the oldest chunk, which has passed every stage.
func (f *flight) finish(p *passage) {
	f.update(func() {
		f.used, f.done = f.used-p.charged, p.End
		if !p.huge && p.charged < 4*usualChunk {
			p.Words = nil
			f.free = append(f.free, p)
		}
	})
}
