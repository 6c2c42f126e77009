package replay

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// maxLanes bounds the work that is done once in every lane: following the
// holders and holdings.
const maxLanes = 16

// bulk is the engine for long logs.
type bulk struct {
	*run
	upper *upper
	lanes []*lane
	wait  sync.WaitGroup
	// lastChange is the index as of which tombstones are pruned in the end.
	lastChange uint64
}

// A log of a million entries or more has a heap that is worth huge pages.
var growHeap = sync.OnceFunc(func() { memory.Expect(16 << 30) })

func newBulk(r *run) *bulk {
	if r.Size >= 1<<20 {
		growHeap()
	}
	b := &bulk{run: r, upper: newUpper()}
	// Lanes have up to a quarter of the work, or half where no signature is checked.
	lanes := (r.Workers + 2) / 3
	if r.shares > 0 || r.From != nil {
		lanes = (r.Workers + 1) / 2
	}
	for n := range min(maxLanes, lanes) {
		l := newLane(r, n)
		b.lanes = append(b.lanes, l)
		b.wait.Go(func() { l.serve(b) })
	}
	return b
}

func (b *bulk) laneCount() int { return len(b.lanes) }

func (*bulk) base() *Result { return new(Result) }

func (b *bulk) directory() rules.Directory { return b.upper }

func (b *bulk) expect(lookups []lookup) { b.upper.warm(lookups) }

func (b *bulk) openEpoch(e rules.Epoch) {
	b.upper.index = e.Index
	rules.OpenEpoch(b.upper, e)
}

func (b *bulk) apply(a *rules.Act) rules.Outcome {
	b.upper.index = a.Index
	out := rules.ApplyUpper(b.upper, a)
	e := effect{kind: effectAdded, contact: contactKey{holder: entry.Pool}}
	if op, ok := a.Op.(*entry.Transfer); ok {
		e = effect{kind: effectMoved, contact: contactKey{holder: op.To}, flag: rules.Drops(op, entry.KindAssignment)}
	}
	for _, e.numbers = range out.Moved {
		b.upper.note(e)
	}
	return out
}

func (b *bulk) other(index uint64, raw []byte) rules.Fault {
	if _, seal := entry.ParseSeal(raw); seal {
		return rules.None
	}
	b.upper.index, b.upper.importing = index, true
	defer func() { b.upper.importing = false }()
	return rules.ImportRuns(b.upper, index, raw, func(run []entry.Imported) {
		b.upper.note(effect{kind: effectRecord, records: &run})
	})
}

func (b *bulk) flush(c *chunk, applied chan<- *chunk) {
	if c.changes > 0 {
		b.lastChange = c.lastChange
	}
	c.effects, b.upper.effects = b.upper.effects, c.effects
	c.users.Store(int32(len(b.lanes)))
	for _, l := range b.lanes {
		l.queue <- delivery{c, applied}
	}
}

func (b *bulk) stop() {
	for _, l := range b.lanes {
		close(l.queue)
	}
	b.wait.Wait()
}

func (b *bulk) finish() (*state.State, error) {
	builder := state.NewBuilder()
	for _, l := range b.lanes {
		delete(l.orders, rules.Adoption) // the upper layers have it
		for s, stamp := range l.orders {
			builder.PutOrdered(s, stamp)
		}
		// A lane's pages are shared out, since there are more cores than lanes.
		pages := l.records.all()
		for share := range slices.Chunk(pages, len(pages)*len(b.lanes)/(2*b.Workers)+1) {
			b.wait.Go(func() {
				u := updater{titles: l.titles}
				for _, page := range share {
					u.update(page, b.lastChange)
					for i := range page {
						builder.PutRecord(page[i].key.name(), page[i].value.value)
					}
					clear(page) // the trie takes its place in memory
				}
			})
		}
	}
	if builder.PutMeta(*b.upper.meta); b.share == 0 { // every share has the same
		b.putUpper(builder)
	}
	b.wait.Wait()
	return builder.Build()
}

func (b *bulk) putUpper(builder *state.Builder) {
	for _, page := range b.upper.contacts.all() {
		b.wait.Go(func() {
			for _, c := range page {
				builder.PutContact(c.key.holder, c.key.key, c.value)
			}
		})
	}
	for _, page := range b.upper.removed.all() {
		b.wait.Go(func() {
			for _, c := range page {
				builder.PutContact(c.key.holder, c.key.key, rules.Contact{Floor: c.value})
			}
		})
	}
	for _, family := range number.Families {
		for some := range slices.Chunk(slices.Collect(b.upper.holdings.Overlapping(family.All())), pageSize) {
			b.wait.Go(func() {
				for _, s := range some {
					builder.PutHolding(s.Value)
				}
			})
		}
	}
	for id, h := range b.upper.Holders() {
		builder.PutHolder(id, h)
	}
	for m := range b.upper.marks {
		builder.PutMark(m)
	}
	for s, stamp := range b.upper.orders {
		builder.PutOrdered(s, stamp)
	}
}
