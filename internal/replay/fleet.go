package replay

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A Fleet is other machines, which can take over the scan and the shards of records.
type Fleet interface {
	// Shards is how many the plan should have, given whether they will go on for long after the scan.
	Shards(outlastScan bool) int
	Start(ctx context.Context, task Task) Coordinator
}

// A Task is what a Fleet needs of a replay.
type Task struct {
	Plan      *stage.Plan
	Checked   stage.Checked
	NewReader func() Reader
	Scratch   string
	// First is the index at which it begins. Base is the state there, or nil before the founding.
	First uint64
	Base  *state.State
	// Final takes the records as they are after the last change. It is nil if only seals are checked.
	Final *stage.Final
	// KeepScans says that a replay of the same entries may follow, with the same seed and shards. That one has Scans.
	KeepScans bool
	Scans     Scans
}

// Scans are what a Fleet has kept of a replay. They serve once, and only with the same workers.
type Scans any

// keptScans are those of the entries after a result, under a draft ruling.
type keptScans struct {
	plan  *stage.Plan
	scans Scans
	// upper is the result's *loadedUpper, for the replay that reuses them. Named here, its B-trees would be compiled again by every importer.
	upper any
}

// A loadedUpper is tables with the upper layers of a state, and the effects that lead to those.
type loadedUpper struct {
	tables  *holdings.Tables
	effects stage.Effects
}

func loadUpper(from *Result) *loadedUpper {
	tables := holdings.NewTables()
	return &loadedUpper{tables, tables.Load(from.State, from.Opened)}
}

// A Coordinator is a Fleet at work on one replay. It is asked about each chunk in order,
// except that Fill runs on many at once. It may hold back a chunk's skips until it has
// the effects of the rest of the segment.
type Coordinator interface {
	// Await waits until the chunk that begins at first is scanned.
	Await(ctx context.Context, first uint64) error
	// Fill completes such a chunk, whose First and End are set, but for its records.
	Fill(c *stage.Chunk) error
	// FollowBase takes the effects that lead to any Task.Base, before those of a chunk.
	FollowBase(effects stage.Effects)
	// Follow takes a chunk's effects, and Skips returns what all shards skipped of it. If the plan
	// checks seals, Skips also returns each shard's writes, which are whole unless the plan's SealLimit is then passed.
	Follow(c *stage.Chunk, effects stage.Effects)
	Skips(ctx context.Context, c *stage.Chunk) ([]stage.Skip, []*roots.Writes, error)
	// Finish waits until Task.Final is complete.
	Finish(ctx context.Context) error
	// Close must be called in any case.
	Close()
	// Scans may be called after that, if the task has KeepScans and was finished.
	Scans() Scans
}

// ErrAlone is how a Coordinator leaves its replay to this machine.
var ErrAlone = errors.New("replaying on this machine alone")

// fleetPays reports whether the run has a fleet, which would be quicker for the entries from base up to end.
func (r *run) fleetPays(base *Result, end uint64) bool {
	if r.Fleet == nil || r.onlyAuthority || end <= base.Size {
		return false
	}
	if base.Size == 0 || r.Shards > 0 {
		return true
	}
	// To send a record to a worker and take it back costs this machine as much as to replay so many entries.
	const entriesEach, every = 8, 128
	cost := uint64(2 * ChunkSize)
	base.State.SampleRecords(every, func(number.Range) { cost += every * entriesEach })
	return end-base.Size > cost
}

// spread is bulk with a fleet's help, for as long as that lasts.
func (r *run) spread(ctx context.Context, base *Result) (*Result, error) {
	r.reportOnce()
	keepScans := r.Second != nil && r.forksAfter(base.Size) && base.Size == forkSize(r.Pending.Reach())
	// The shards wait for the holdings of an import, while the scan goes on. A replay that reuses scans has none.
	imports := base.Size == 0 && !r.Epochs[0].Import.IsZero()
	plan := r.newPlan(cmp.Or(r.Shards, r.Fleet.Shards(imports || keepScans)))
	task := Task{Plan: plan, KeepScans: keepScans, Final: stage.NewFinal(r.newStorage())}
	var loaded *loadedUpper
	if kept := r.takeScans(base); kept != nil {
		plan.Seed, plan.Shards, task.Scans = kept.plan.Seed, kept.plan.Shards, kept.scans
		loaded, _ = kept.upper.(*loadedUpper)
	}
	p, err := r.startFleet(ctx, base, task, r.sealsOnTheWay(base), loaded)
	if err != nil {
		return nil, err
	}
	next := &keptScans{plan: plan}
	var loading sync.WaitGroup
	if keepScans {
		loading.Go(func() { next.upper = loadUpper(base) })
	}
	result, err := p.withSealed(p.completeRemotely(ctx, p.playRemotely(ctx), task.Final))
	if loading.Wait(); err == nil && keepScans {
		result.rulingStart, next.scans = new(*base), p.coordinator.Scans()
		result.rulingStart.scans = next
	}
	if !errors.Is(err, ErrAlone) {
		return result, err
	}
	// A gap may have been filled since, and its signatures were never checked.
	checked := p.counted
	if gaps := p.result.Gaps; len(gaps) > 0 {
		checked = gaps[0].First / ChunkSize * ChunkSize
	}
	if checked > p.knownBad.Size && !p.result.forgot {
		r.From = &Result{Size: checked, Origin: base.Origin, bad: p.result.bad}
	}
	return r.bulk(ctx, base)
}

// startFleet completes a task that goes on from base, and returns its pipeline, whose coordinator must be closed.
// That compares the seals in some stretches, if there are any. loaded may be nil.
func (r *run) startFleet(ctx context.Context, base *Result, task Task, stretches []rules.Stretch, loaded *loadedUpper) (*pipeline, error) {
	check := r.planSealCheck(task.Plan, base.Size, stretches)
	task.Checked, task.NewReader, task.Scratch, task.First = r.checked(base), r.NewReader, r.Scratch, base.Size
	if base.Opened > 0 {
		task.Base = base.State
	}
	coordinator := r.Fleet.Start(ctx, task) // which scans while the tables are loaded
	if loaded == nil {
		loaded = loadUpper(base)
	}
	effects := loaded.effects
	if check != nil {
		if err := check.load(base.State); err != nil {
			coordinator.Close()
			return nil, err
		}
		effects = records.AppendHeld(effects, base.State)
	}
	if task.Base != nil {
		coordinator.FollowBase(effects)
	}
	p := r.newPipeline(base, task.Plan, loaded.tables.NewSequence(task.Plan, base.Tally))
	p.tables, p.sealCheck, p.coordinator = loaded.tables, check, coordinator
	p.counter = nil // the workers keep most of each chunk to themselves
	return p, nil
}

// completeRemotely is completeTables for shards on a fleet. It closes the coordinator.
func (p *pipeline) completeRemotely(ctx context.Context, played error, final *stage.Final) (*Result, error) {
	p.sealCheck.end()
	result, err := p.complete(ctx, played)
	costLimit := p.plan.CostLimit
	if result.judgingCost = costLimit.Spent(); err == nil {
		err = p.coordinator.Finish(ctx)
	}
	p.coordinator.Close()
	if err != nil {
		return nil, err
	}
	if result.cost = costLimit.Spent(); p.allowance != nil {
		result.count = &count{from: p.countFrom, titleStarts: final.TitleStarts, largestUncut: costLimit.LargestCut()}
	}
	if errors.Is(costLimit.Err(), ErrTooWide) { // the verdicts are complete
		return result, nil
	}
	final.EachOrder(p.tables.PutOrdered)
	if err := p.buildState(result, p.end-p.start, p.tables, final, p.Building); err != nil {
		return nil, err
	}
	return result, nil
}

// canSpreadUpTo reports whether the fleet pays, and there is no recovery's ruling that a log of that size would not know.
func (r *run) canSpreadUpTo(base *Result, size uint64) bool {
	return r.fleetPays(base, size) && !slices.ContainsFunc(r.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index >= size })
}

// spreadUpTo is spread for the entries up to size, which the draft ruling does not reach.
func (r *run) spreadUpTo(ctx context.Context, base *Result, size uint64) (*Result, error) {
	first := *r
	first.Log = r.EndingAt(size)
	first.Pending, first.Second, first.KeepWaypoint, first.Building = rules.Ruling{}, nil, nil, nil
	if r.From != nil {
		first.From = r.From.signaturesUpTo(size)
	}
	first.ruled = first.withDraft()
	return first.spread(ctx, base)
}

// spreadAroundFork stops the fleet where the draft ruling begins, since its shards give their records only when it
// stops. Both replays go on from the state there: here from one scan if the rest is short, or else on the fleet in turn.
func (r *run) spreadAroundFork(ctx context.Context, base *Result) (*Result, error) {
	start, err := r.spreadUpTo(ctx, base, forkSize(r.Pending.Reach()))
	if err != nil {
		return nil, err
	}
	if r.KeepWaypoint != nil && !start.isSwollen() { // as in pipeline.keepWaypoint
		r.KeepWaypoint(new(*start))
	}
	rest := r.bulk
	if r.fleetPays(start, r.Size) {
		rest = r.spread
	}
	result, err := rest(ctx, start)
	if err == nil {
		result.Sealed = start.Sealed // none is checked on the way from there on
	}
	return result, err
}

// takeScans returns the scans of the entries after base, if the run is the one without their ruling, or else nil.
func (r *run) takeScans(base *Result) *keptScans {
	if r.Fallback == nil || r.Fallback.scans == nil || r.Fallback.Size != base.Size {
		return nil
	}
	kept := r.Fallback.scans
	r.Fallback.scans = nil
	unruled := slices.Clone(kept.plan.Ruled)
	unruled[len(unruled)-1].Ruling = rules.Ruling{}
	if !reflect.DeepEqual(unruled, r.ruled) {
		return nil
	}
	return kept
}

// TakeRulingStart returns, once, the result up to the chunk in which the draft ruling begins, if
// a fleet left that in place of a Fork. As a Prior.Fallback it spares WithoutRuling the entries before, and the scan of the rest.
func (r *Result) TakeRulingStart() *Result {
	start := r.rulingStart
	r.rulingStart = nil
	return start
}

// reportOnce keeps Documents from hearing of a chunk again if the replay starts over.
func (r *run) reportOnce() {
	report := r.Documents
	if report == nil {
		return
	}
	var reported sync.Map
	r.Documents = func(first uint64, needed []Document) {
		if _, again := reported.LoadOrStore(first, true); !again {
			report(first, needed)
		}
	}
}

func (p *pipeline) playRemotely(ctx context.Context) error {
	// The chunks between the holdings and the judge cover the time that shards take to answer.
	const mostRemote = 1 << 30
	q := newChunkQueue(p.plan, p.start, int(min(memory.Allowed()/4, mostRemote)), p.reportDocuments)
	q.least, q.replaced = segment.Size, p.start
	taken := make(chan *stage.Chunk)
	fillers := []filler{func(ctx context.Context) error { return p.admit(ctx, q, taken) }}
	for range p.Workers {
		fillers = append(fillers, func(context.Context) error { return p.receive(q, taken) })
	}
	skips := func(ctx context.Context, c *pendingChunk) (skips []stage.Skip, err error) {
		skips, c.writes, err = p.coordinator.Skips(ctx, &c.Chunk)
		return skips, err
	}
	return p.drive(ctx, q, int(p.Size/ChunkSize)+1, fillers, []applier{skips})
}

// toFleet sends a chunk's effects to the shards, and returns a stand-in, so that the holdings need not wait for the slowest.
func (p *pipeline) toFleet(q *chunkQueue, c *pendingChunk) *pendingChunk {
	if p.sealCheck == nil {
		p.coordinator.Follow(&c.Chunk, c.Effects)
		return q.standIn(c, nil)
	}
	followed, wrote := c.Effects.Without(stage.Wrote)
	p.coordinator.Follow(&c.Chunk, followed)
	c = q.standIn(c, wrote)
	// Shards make writes faster than the tree takes them, and only the want of effects holds them back.
	const usualWrites = 96 * ChunkSize
	q.chargeMore(c, usualWrites)
	return c
}

// admit takes memory for each chunk in turn, once a worker has scanned it.
func (p *pipeline) admit(ctx context.Context, q *chunkQueue, taken chan<- *stage.Chunk) error {
	defer close(taken)
	for first, end := range stage.Cut(p.start, p.Size, ChunkSize) {
		if err := p.coordinator.Await(ctx, first); err != nil {
			return err
		}
		q.awaitStandIns(first)
		c, err := q.Take(ctx, first)
		if err != nil {
			return err
		}
		c.First, c.End = first, end
		select {
		case taken <- c:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// receive takes the place of a scanner.
func (p *pipeline) receive(q *chunkQueue, taken <-chan *stage.Chunk) error {
	for c := range taken {
		if err := p.coordinator.Fill(c); err != nil {
			return err
		}
		q.Filled(c)
		q.Put(c)
	}
	return nil
}
