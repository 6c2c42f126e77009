package replay_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	subjects "meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A board makes bases while a history goes on: at sittings, and at the head of each recovery.
type board struct {
	*history
	t *testing.T
	// reaches has that of each recovery so far, by its position among the epochs.
	reaches map[int]uint64
	made    []*bases.Base
	pieces  sync.Map
}

func newBoard(t *testing.T, seed uint64) *board {
	b := &board{history: unfounded(seed), t: t, reaches: map[int]uint64{}}
	b.found(1 + seed%rules.Version)
	b.firstLost = math.MaxUint64
	b.beforeRecovery = func(job replay.Job) {
		b.made = append(b.made, b.make(job, b.records(&job.Pending), job.Size)...)
		b.reaches[len(b.epochs)], b.firstLost = min(job.Pending.Reach(), b.firstLost), math.MaxUint64
	}
	return b
}

// records are those of the epochs so far, and of a draft with this ruling, unless that is nil.
func (b *board) records(draft *rules.Ruling) (r bases.Records) {
	for i, e := range b.epochs {
		reach, isRecovery := b.reaches[i]
		if !isRecovery {
			reach = math.MaxUint64
		}
		r.Epochs = append(r.Epochs, bases.Bearing{Head: e.Index, Reach: reach, IsRecovery: isRecovery})
	}
	if draft != nil {
		r.Epochs = append(r.Epochs, bases.Bearing{Head: b.log.size, Reach: min(draft.Reach(), b.firstLost), IsRecovery: true})
	}
	// Which record lists a hole shows only in its reach.
	for n, chunk := range b.log.chunks {
		first := uint64(n) * replay.ChunkSize
		if chunk == nil {
			r.Epochs[0].Lost = append(r.Epochs[0].Lost, trust.Hole{First: first, End: first + replay.ChunkSize})
		}
		for i, e := range chunk {
			if e == nil {
				r.Epochs[0].Lost = append(r.Epochs[0].Lost, trust.Hole{First: first + uint64(i), End: first + uint64(i) + 1})
			}
		}
	}
	return r
}

// making keeps the pieces of each base, and adds it to a list.
func (b *board) making(records bases.Records, sizes []uint64, list *[]*bases.Base) *replay.Bases {
	keep := func(p bases.Piece, plain []byte) error {
		b.pieces.Store(p, bytes.Clone(plain))
		return nil
	}
	return &replay.Bases{
		Records: records, Sizes: sizes,
		RootAt: func(uint64) (checkpoint.Hash, error) { return checkpoint.Hash{}, nil },
		Keep:   func(uint64) bases.Keep { return keep },
		Made:   func(made *bases.Base) error { *list = append(*list, made); return nil },
	}
}

func (b *board) fetch(_ context.Context, p bases.Piece) ([]byte, error) {
	plain, _ := b.pieces.Load(p)
	return plain.([]byte), nil
}

// make replays a job on a machine of its own.
func (b *board) make(job replay.Job, records bases.Records, sizes ...uint64) (made []*bases.Base) {
	job.Workers, job.Shards, job.Bases = 1+b.IntN(4), pick(b.dice, 0, 1, 3), b.making(records, sizes, &made)
	must(job.Replay(b.t.Context()))
	return made
}

// sit makes the bases at the head, at an epoch, at the edge of a chunk, and after some change.
func (b *board) sit() {
	size := b.log.size
	sizes := []uint64{size, pick(b.dice, b.epochs...).Index, size / replay.ChunkSize * replay.ChunkSize, pick(b.dice, b.logged...) + 1}
	sizes = slices.DeleteFunc(sizes, func(size uint64) bool { return size == 0 })
	b.made = append(b.made, b.make(b.job(), b.records(nil), sizes...)...)
}

// strayImport logs an import chunk that is not due, and names holders.
func (b *board) strayImport() {
	var m entry.Manifest
	for _, id := range []entry.HolderID{pick(b.dice, b.holders...), {1, byte(b.IntN(256))}} {
		must(0, m.Add(entry.Imported{What: entry.ImportHolder, Holder: id, Fields: b.handle()}))
	}
	_, chunks := m.Finish()
	b.add(chunks[0])
}

func TestAReplayFromEveryBaseAgreesWithOneFromEntryZero(t *testing.T) {
	var used, reached, ofRecoveries atomic.Int32
	t.Cleanup(func() {
		t.Logf("%d bases were used, %d of them a recovery's head, and %d were reached", used.Load(), ofRecoveries.Load(), reached.Load())
		if !testing.Short() && (used.Load() == 0 || reached.Load() == 0 || ofRecoveries.Load() == 0) {
			t.Error("the histories lack a kind of base")
		}
	})
	for seed := range max(*histories/3, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := newBoard(t, seed)
			b.run(1000)
			for i := range 3 {
				b.strayImport()
				if b.sit(); b.oneIn(3) {
					b.recover()
				}
				skipped := 0
				if i == 1 && seed%4 == 3 { // until the first stamps and tombstones expire
					skipped = rules.Window / replay.ChunkSize
				}
				b.episode(skipped, 700)
			}
			b.sit()
			b.run(b.log.size + 300)
			// A ruling seldom reaches far back.
			b.logged = b.logged[len(b.logged)-pick(b.dice, 300, 300, 1500):]
			job := b.job()
			job.Pending, job.Certified = b.ruling(), nil
			if job.Earlier != nil {
				job.Earlier, job.Certified = nil, job.Earlier.Store()
			}
			c := b.newCheck(job)
			for _, base := range b.made {
				if replay.CheckBase(job.Log, c.records, job.Pending, base) == nil {
					c.from(base)
					used.Add(1)
					if e := c.records.Epochs[base.Epoch-1]; e.IsRecovery && e.Head == base.Tree.Size {
						ofRecoveries.Add(1)
					}
				} else if c.reaching(base) {
					reached.Add(1)
				}
			}
		})
	}
}

// A check is the replay of a draft from entry 0, with all that is compared.
type check struct {
	*board
	job     replay.Job
	records bases.Records
	// ruled and unruled are as from describe, and remade has the base of each size that was ever made.
	ruled, unruled []string
	remade         map[uint64]*bases.Base
}

func (b *board) newCheck(job replay.Job) *check {
	c := &check{board: b, job: job, records: b.records(&job.Pending), remade: map[uint64]*bases.Base{}}
	sizes := []uint64{job.Size}
	for _, base := range b.made {
		sizes = append(sizes, base.Tree.Size)
	}
	var made []*bases.Base
	job.Bases, job.Stored, job.Shards = b.making(c.records, sizes, &made), b.log.store(b.t), 2
	ruled := must(job.Replay(b.t.Context()))
	for _, base := range made {
		c.remade[base.Tree.Size] = base
	}
	c.ruled, c.unruled = c.describe(ruled), c.describe(c.withoutRuling(c.job, ruled, nil))
	c.compareCounts(c.remade[job.Size])
	c.compareCounts(pick(b.dice, made...))
	return c
}

// withoutRuling gives what revived forgeries are found by, as an audit asks for it.
func (c *check) withoutRuling(job replay.Job, ruled, start *replay.Result) *replay.Result {
	prior := replay.Prior{From: ruled.OnlySignatures(), Fallback: start}
	plenty := replay.Cost{Reads: 1 << 40, Bytes: 1 << 40}
	return must(replay.WithoutRuling(c.t.Context(), job.Log, replay.UnruledOptions{Allowance: plenty, CountFrom: job.Pending.Reach(), Prior: prior}))
}

// describe lists the roots, all that the verdicts' index is made of, and the irregular changes since the last recovery.
func (c *check) describe(r *replay.Result) (facts []string) {
	for line := range r.Ledger.Lines(0) {
		facts = append(facts, fmt.Sprintf("%+v, caused by %v: %s", line.Verdict, line.Causes, describeAction(line.Action())))
	}
	var since uint64
	for _, e := range c.job.Epochs {
		if e.IsRecovery() {
			since = e.Index
		}
	}
	isLate := r.LateOrders()
	for remark := range r.Remarks(0) {
		why := replay.Reasons{Stolen: remark.Stolen}
		if remark.Index >= since {
			why = remark.Reasons
			why.Expires, why.Swells, why.LacksKeys, why.Displaced, why.Stated, why.RecordOrder = false, false, false, "", rules.Statement{}, isLate(remark)
		}
		if remark.Index < c.job.Pending.Reach() { // or else the draft has voided it
			why.Forged = rules.None
		}
		if why != (replay.Reasons{}) {
			facts = append(facts, fmt.Sprintf("remark on %d: %+v: %s", remark.Index, why, describeAction(remark.Action())))
		}
	}
	return append(facts, fmt.Sprintf("state %x, verdicts %x, gaps %v, %d changes, %d to review", r.State.Root(), r.Ledger.Root(), r.Gaps, r.Changes, r.Reviewable))
}

func describeAction(a replay.Action) string {
	if a.Change == nil {
		return "no change"
	}
	signers := make([]string, len(a.Signers))
	for i, key := range a.Signers {
		signers[i] = key.String()
	}
	slices.Sort(signers)
	return fmt.Sprint(a.Change.ID(), signers)
}

func (c *check) compare(how string, got, want []string) {
	c.t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			c.t.Fatalf("%s:\n%s\nand not\n%s", how, got[i], want[i])
		}
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("%s: %d facts differ from the %d from entry 0", how, len(got), len(want))
	}
}

// compareBases says how two differ, if they do.
func (c *check) compareBases(how string, got, want *bases.Base) {
	c.t.Helper()
	items := func(b *bases.Base) (all []string) {
		must(b.ReadCarry(c.t.Context(), c.fetch, func(it *bases.Item) error {
			all = append(all, fmt.Sprintf("%d: %+v %v %v %+v %v", it.Index, it.Verdict, it.Names, it.Repairs, it.Remark, it.Signers))
			return nil
		}))
		return append(all, string(b.Text()))
	}
	if got.ID() != want.ID() {
		c.compare(how, items(got), items(want))
	}
}

// from starts at a base that the draft does not reach.
func (c *check) from(base *bases.Base) {
	size, job := base.Tree.Size, c.job
	how := fmt.Sprintf("from the base of %d entries in epoch %d", size, base.Epoch)
	c.compareBases(how+", made again after later records", c.remade[size], base)

	job.NewReader = func() replay.Reader {
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			if first+replay.ChunkSize <= size {
				return nil, fmt.Errorf("%s, entry %d is read", how, first)
			}
			return c.log.newReader()(ctx, first, count)
		}
	}
	start := must(replay.FromBase(c.t.Context(), job.Log, c.records, base, c.fetch))
	if c.oneIn(2) {
		var saved bytes.Buffer
		must(0, start.Save(&saved))
		start = must(replay.Load(&saved))
	}
	var next []*bases.Base
	job.From, job.Shards, job.Bases = start, pick(c.dice, 0, 1, 3), c.making(c.records, []uint64{job.Size}, &next)
	ruled := must(job.Replay(c.t.Context()))
	if ruled.Origin != base.ID() {
		c.t.Errorf("%s, the result goes back to %v", how, ruled.Origin)
	}
	c.compare(how, c.describe(ruled), c.ruled)
	c.compareBases(how+", the next base", next[0], c.remade[job.Size])
	c.compare(how+", without the ruling", c.describe(c.withoutRuling(job, ruled, start)), c.unruled)
}

// reaching gives the replay a base that only the draft reaches, if this is one. It must then check every signature.
func (c *check) reaching(base *bases.Base) bool {
	job := c.job
	start, err := replay.FromBase(c.t.Context(), job.Log, c.board.records(nil), base, c.fetch)
	if err != nil {
		return false
	}
	job.From = start
	ruled := must(job.Replay(c.t.Context()))
	if ruled.Origin != (trust.BaseID{}) {
		c.t.Errorf("the ruling reaches into the base of %d entries, and the result goes back to it", base.Tree.Size)
	}
	c.compare(fmt.Sprintf("past the base of %d entries", base.Tree.Size), c.describe(ruled), c.ruled)
	return true
}

// compareCounts goes by the entries that a history of each holder has.
func (c *check) compareCounts(base *bases.Base) {
	want := map[entry.HolderID]uint64{entry.Pool: 0}
	for id := range must(base.ReadState(c.t.Context(), c.fetch)).Holders() {
		want[id] = 0
	}
	var scanner subjects.Scanner
	for index := range base.Tree.Size {
		logged := c.log.at(index)
		if logged == nil {
			continue
		}
		for _, id := range bases.Names(logged, rules.VersionAt(c.epochs, index)) {
			if !scanner.Concerns(logged, subjects.Subject{Holder: id}) {
				c.t.Fatalf("entry %d counts for %s, whose history lacks it", index, id)
			}
			if _, exists := want[id]; exists {
				want[id]++
			}
		}
	}
	got := map[entry.HolderID]uint64{}
	for _, row := range must(base.ReadCounts(c.t.Context(), c.fetch)) {
		got[row.Holder] = row.Entries
	}
	if !maps.Equal(got, want) {
		c.t.Fatalf("the base of %d entries counts\n%v, and not\n%v", base.Tree.Size, got, want)
	}
}
