package worker

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// A Log is the proven log that workers replay. A provenlog.Log is one.
type Log interface {
	// Locations are its sources.
	Locations() []string
	// ChunkHash reports false for a chunk that must come through a reader.
	ChunkHash(n uint64) (merkle.Hash, bool)
	// TookElsewhere notes where a worker found a chunk, and Forget drops the notes from the nth chunk on.
	TookElsewhere(ctx context.Context, n uint64, found stored.Found)
	Forget(n uint64)
	KeepsFingerprints() bool
}

// For returns the pool as a replay.Log's Fleet. The pool and the log may be nil.
func (p *Pool) For(log Log) replay.Fleet {
	if p == nil {
		return nil
	}
	if log == nil {
		log = onlyReader{}
	}
	return fleet{p, log}
}

// onlyReader is a log whose every chunk comes through the coordinator.
type onlyReader struct{}

func (onlyReader) Locations() []string                                 { return nil }
func (onlyReader) ChunkHash(uint64) (merkle.Hash, bool)                { return merkle.Hash{}, false }
func (onlyReader) TookElsewhere(context.Context, uint64, stored.Found) {}
func (onlyReader) Forget(uint64)                                       {}
func (onlyReader) KeepsFingerprints() bool                             { return false }

type fleet struct {
	pool *Pool
	log  Log
}

// Shards implements replay.Fleet. Each shard follows all the effects, and gets its own words, so there are no more than it takes.
func (f fleet) Shards(outlastScan bool) int {
	if outlastScan { // the cores then have nothing else to do
		return f.pool.shards(1)
	}
	const scannersEach = 3
	return f.pool.shards(scannersEach)
}

// A coordinator is the coordinator's side of one replay. It is a replay.Coordinator.
type coordinator struct {
	fleet
	replay.Task
	ctx     context.Context
	fail    context.CancelCauseFunc
	running sync.WaitGroup
	// noting is shared by those who tell the log of chunks.
	noting   sync.RWMutex
	id, path string
	began    time.Time
	sources  []source
	keeper   *keeper
	supply   *supply
	traffic  traffic
	spans    []*span
	// reused is nil unless an earlier replay scanned them.
	reused *scans
	// spanSize is how many entries each span has, but the first, the last and those that are heavy.
	spanSize uint64

	// effects are those of the span that the holdings are in, and skips those of the span being judged.
	effects []byte
	skips   []codec.Reader
	// followed counts the spans whose effects are known.
	followed atomic.Int64
	edition  atomic.Pointer[edition]
	// lastChange is set before finishing is closed. finished counts the shards that have put their records.
	lastChange uint64
	finishing  chan struct{}
	finished   chan struct{}

	mu sync.Mutex
	// nodes has each member's, or nil. starting counts those that have yet to open or fail once.
	nodes    []*node
	starting int
	// reopening has the members whose session has ended, until each has been asked for another.
	reopening map[*member]bool
	// firstOpened is when the wait for those began.
	firstOpened time.Time
	cuts        []cut
	shards      []*shard
	// freshCount is how many spans have not been handed out.
	freshCount int
	homes      []*home
	// These are moving averages of how long a core takes for a chunk, from its own disk and from elsewhere.
	ownChunkTime, borrowedChunkTime time.Duration
	// borrowTime is the same for a whole span from elsewhere.
	borrowTime time.Duration
	// lastStep is the delivery of the final records.
	lastStep step
}

// traffic counts bytes: between workers, and to and from the coordinator.
type traffic struct{ batches, ordered, effects, writes, final atomic.Uint64 }

// Start implements replay.Fleet.
func (f fleet) Start(ctx context.Context, task replay.Task) replay.Coordinator {
	id := rand.Text()
	c := &coordinator{
		fleet: f, Task: task, id: id, path: replayPath + id + "/", began: time.Now(), sources: f.pool.sourcesOf(f.log.Locations()),
		keeper: &keeper{dir: task.Scratch, room: int64(min(memory.Allowed()/4, 1<<40))},
		nodes:  make([]*node, len(f.pool.members)), starting: len(f.pool.members), reopening: map[*member]bool{},
		finishing: make(chan struct{}), finished: make(chan struct{}),
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.supply = newSupply(c)
	c.cutSpans()
	if earlier, ok := task.Scans.(*scans); ok {
		c.reuse(earlier)
	}
	if task.Base != nil {
		c.running.Go(func() { _, _ = c.supply.base() }) // which ends the replay if it fails
	}
	c.edition.Store(&edition{news: news{Holders: make([]byte, len(c.spans))}, nodes: slices.Clone(c.nodes), outdated: make(chan struct{})})
	for n := range task.Plan.Shards {
		c.shards = append(c.shards, &shard{number: n, has: map[int]bool{}})
	}
	for _, m := range f.pool.members {
		c.running.Go(func() { c.employ(m) })
	}
	c.running.Go(c.watch)
	return c
}

// watch sends out the news, acts on what only time shows, and reports progress.
func (c *coordinator) watch() {
	const reportEvery = 2 * time.Second
	for reported := time.Now(); sleep.For(c.ctx, newsEvery); {
		c.update(func() {
			c.publishNews()
			if time.Since(reported) >= reportEvery {
				reported = time.Now()
				c.report()
			}
		})
	}
}

// update makes a change to what mu guards, and hands out whatever work that allows.
func (c *coordinator) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	if c.ctx.Err() == nil && c.lastStep.count < len(c.shards) && c.reviewNodes() {
		c.assignShards()
		c.assignSpans()
	}
}

func (c *coordinator) report() {
	var each []string
	for i, n := range c.nodes {
		each = append(each, c.pool.members[i].Addr+" "+n.describe(len(c.spans)))
	}
	c.pool.log.Printf("workers: %s", strings.Join(each, "; "))
}

// await waits for done, unless ctx or the coordinator ends.
func (c *coordinator) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

// giveUp leaves the replay to the coordinator.
func (c *coordinator) giveUp(why error) { c.fail(fmt.Errorf("%w: %w", replay.ErrAlone, why)) }

func (c *coordinator) spanOf(index uint64) *span {
	return c.spans[sort.Search(len(c.spans), func(i int) bool { return index < c.spans[i].end })]
}

// Await implements replay.Coordinator.
func (c *coordinator) Await(ctx context.Context, first uint64) error {
	return c.await(ctx, c.spanOf(first).scanned)
}

// Fill implements replay.Coordinator.
func (c *coordinator) Fill(chunk *stage.Chunk) error {
	s := c.spanOf(chunk.First)
	ordered := &s.ordered[chunk.First/stage.ChunkSize-s.first/stage.ChunkSize]
	defer c.releaseScanned(ordered)
	b, err := ordered.read()
	if err != nil {
		return err
	}
	names, err := s.names.read()
	if err != nil {
		return err
	}
	chunk.Context = c.Plan.ContextAt(chunk.End - 1)
	return wire.ReadOrdered(b, names, chunk)
}

// FollowBase implements replay.Coordinator.
func (c *coordinator) FollowBase(effects stage.Effects) { c.effects = c.appendEffects(nil, effects, 0) }

// Follow implements replay.Coordinator.
func (c *coordinator) Follow(chunk *stage.Chunk, effects stage.Effects) {
	c.effects, c.lastChange = c.appendEffects(c.effects, effects, chunk.End), max(c.lastChange, chunk.LastChange)
	s := c.spanOf(chunk.First)
	if chunk.End < s.end {
		return
	}
	c.releaseScanned(&s.names)
	var err error
	if s.effects, err = c.keeper.keep(c.effects); err != nil {
		c.fail(err)
		return
	}
	c.effects = make([]byte, 0, len(c.effects)*9/8)
	close(s.followed)
	c.followed.Add(1)
	// The quick shards deliver while the slow ones go on, unless what that costs must be counted apart.
	if s.end == c.Plan.Size && !c.Plan.CostLimit.HasAllowance() {
		close(c.finishing)
	}
}

// Skips implements replay.Coordinator.
func (c *coordinator) Skips(ctx context.Context, chunk *stage.Chunk) (skips []stage.Skip, writes []*roots.Writes, err error) {
	if s := c.spanOf(chunk.First); chunk.First == s.first {
		if err := c.await(ctx, s.applied); err != nil {
			return nil, nil, err
		}
		c.skips = c.skips[:0]
		for i := range s.skips {
			b, err := s.skips[i].read()
			if err != nil {
				return nil, nil, err
			}
			c.skips = append(c.skips, codec.NewReader(b))
			c.keeper.release(&s.skips[i])
		}
	}
	for i := 0; i < len(c.skips) && err == nil; i++ {
		if skips, err = wire.ReadSkips(skips, c.skips[i].Bytes()); err == nil && c.Plan.Seals {
			writes = append(writes, nil)
			writes[i], err = c.readWrites(&c.skips[i], chunk)
		}
	}
	return skips, writes, err
}

// Finish implements replay.Coordinator.
func (c *coordinator) Finish(ctx context.Context) error {
	if c.Plan.CostLimit.HasAllowance() {
		close(c.finishing)
	}
	if c.Final != nil {
		if err := c.await(ctx, c.finished); err != nil {
			return err
		}
	}
	c.supply.stopReading()
	c.noting.Lock()
	defer c.noting.Unlock()
	each := func(bytes *atomic.Uint64) float64 { return float64(bytes.Load()) / float64(c.Plan.Size-c.First) }
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report()
	t := &c.traffic
	c.pool.log.Printf("bytes sent for each entry: %.1f between workers, %.1f of ordered entries, %.1f of effects, %.1f of writes, %.1f of final records",
		each(&t.batches), each(&t.ordered), each(&t.effects), each(&t.writes), each(&t.final))
	// This settles the cause. Giving up later would have Close drop the log's tallies of a replay that stands.
	c.fail(errFinished)
	if cause := context.Cause(c.ctx); !errors.Is(cause, errFinished) {
		return cause
	}
	return nil
}

var errFinished = errors.New("the replay has finished")

// Close implements replay.Coordinator.
func (c *coordinator) Close() {
	c.update(func() { c.fail(nil) })
	c.running.Wait()
	c.supply.stopReading()
	if !c.leavesScans() {
		c.keeper.close()
	}
	if cause := context.Cause(c.ctx); errors.Is(cause, replay.ErrAlone) {
		c.pool.log.Printf("%v", cause)
		c.log.Forget(c.First / stage.ChunkSize)
	}
}
