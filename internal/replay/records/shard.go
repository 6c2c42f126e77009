// Package records is the stage of a replay that applies record changes.
//
// Records never depend on one another, so they are split into shards by name. A shard
// takes its changes a group at a time, and first reads the memory that they will need,
// so that the processor waits for many cache misses at once. A change that is plainly
// permitted then takes a short way (quick.go). Every other goes through all the rules (write.go).
package records

import (
	"math"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

const groupSize = 64

// A Shard replays the records whose names fall to it, on one goroutine.
type Shard struct {
	plan   *stage.Plan
	number int
	upper  upper

	table recordTable
	arena arena
	// odd has the ranges that have no shape, and oddNumbers their places in it.
	odd        []number.Range
	oddNumbers map[number.Range]uint64
	ragged     raggedNames
	// base, unless nil, has the records that the table lacks. After baseErr, nothing of the shard is right.
	base    *state.Skimmer
	baseErr error
	// lastAdopted is the title of the record that was last taken from there.
	lastAdopted *title
	lacked      []number.Range

	// sets has the AS sets, and nothing else. committing lets several goroutines read those of a finished shard.
	sets       *state.Txn
	committing sync.Mutex
	// sealer is nil unless the plan checks seals.
	sealer *sealer
	// lastChange is the index of the shard's latest. Only a change prunes, and no import.
	lastChange uint64

	// The chunk in hand.
	chunk   *stage.Chunk
	effects effectsAhead
	whole   stage.Entries
	skips   []stage.Skip
	notes   stage.Notes
	// imported are yet to be added, and lastImport is the latest effect of that kind.
	imported   []imported
	lastImport stage.Effect
	// ordinaryUntil is an index before which tuples need no look at the effects, the
	// bad signatures, the context or the earlier quarantine.
	ordinaryUntil uint64
	earlier       verdict.Finder

	reader  reader
	editor  rules.Editor
	decoder entry.Decoder
	change  entry.Change
	op      entry.RecordOp
	act     rules.Act
	outcome rules.Outcome
	keys    []sig.PublicKey
	held    []number.Range
	// warmed only keeps the compiler from dropping the reads that warm the cache.
	warmed uint64
}

// New returns the plan's nth shard, with no records.
func New(plan *stage.Plan, n int) *Shard {
	s := &Shard{plan: plan, number: n, earlier: plan.Earlier.Finder(), sets: state.Empty().Begin()}
	s.upper = upper{plan: plan, numbers: map[entry.HolderID]uint32{}, orders: map[rules.Subject]entry.Stamp{}, limits: map[word]number.Range{}}
	s.upper.titles.KeepsPlaces = true
	// Small arrays would share their cache lines with those of other shards.
	s.reader = reader{shard: s, near: make([]*title, 0, 32)}
	s.keys = make([]sig.PublicKey, 0, 8)
	s.reserve(0, 0)
	return s
}

// Apply replays batch, which is the shard's part of the next chunk, under the effects of
// that chunk. It reads only First, Bad, Context and Words of c, and its skips alias nothing.
func (s *Shard) Apply(c *stage.Chunk, batch *stage.Batch, effects stage.Effects) []stage.Skip {
	s.chunk, s.whole, s.ordinaryUntil = c, batch.Whole, 0
	s.effects.begin(effects, &s.upper)
	s.upper.editors.use(c.Words)
	if s.sealer != nil {
		s.beginSealing(c)
	}
	if s.base != nil {
		s.adoptAhead(batch.Tuples)
	}
	fields := batch.Fields
	for group := range slices.Chunk(batch.Tuples, groupSize) {
		fields = s.applyGroup(group, fields)
	}
	s.followUpTo(math.MaxUint64 - 1)
	if s.sealer != nil {
		s.sealer.end()
	}
	s.upper.recycleTitles(s.table.records)
	if s.arena.isWasteful() {
		s.arena.compact(s.table.records)
	}
	skips := stage.AppendNotes(s.skips, c.First, s.notes)
	s.chunk, s.whole, s.skips, s.notes = nil, nil, nil, nil
	return skips
}

func (s *Shard) followUpTo(index uint64) {
	for ; s.effects.first().Index <= index; s.effects.advance(&s.upper) {
		e := s.effects.first()
		if s.sealer != nil {
			s.sealer.reach(e.Index)
		}
		switch e.Kind {
		case stage.Imported:
			s.lastImport = stage.Effect{Index: e.Index, Kind: e.Kind, Holder: e.Holder}
		case stage.Wrote, stage.Held:
			if s.sealer != nil {
				s.sealer.follow(&e.Effect)
			}
		case stage.Moved:
			s.addImported()
			s.followMove(e)
		case stage.ImportedList:
			s.followInSets(&e.Effect)
		default:
			s.addImported()
			s.upper.follow(e)
		}
	}
}

func (s *Shard) followMove(e *effect) {
	if s.plan.CostLimit.Stopped() { // one holding can have any number of titles
		return
	}
	if s.sealer != nil {
		s.sealer.noteMove(&e.Effect)
	}
	s.upper.follow(e)
	s.followInSets(&e.Effect)
	if s.number == 0 && s.plan.CostLimit.Counts(e.Index) { // every shard does the same work
		s.plan.CostLimit.Spend(stage.Cost{Reads: int64(len(s.upper.near))})
	}
}

// isOrdinary follows the effects up to the change at index. It reports whether its
// signature holds, its context is right, and no earlier recovery skipped it.
func (s *Shard) isOrdinary(index uint64) bool {
	s.followUpTo(index)
	special := uint64(math.MaxUint64)
	if s.chunk.Context != s.upper.meta.Context {
		special = index
	}
	if bad := (stage.Checked{Size: math.MaxUint64, Bad: s.chunk.Bad}).Within(index, math.MaxUint64); len(bad) > 0 {
		special = min(special, bad[0].Index)
	}
	special = min(special, s.earlier.Next(index))
	s.ordinaryUntil = min(special, s.effects.first().Index)
	return index < special
}

// applyGroup returns the fields that are left for the next group.
func (s *Shard) applyGroup(group []stage.Tuple, fields []byte) []byte {
	base := s.chunk.Index(0)
	s.reserve(len(group), s.lastChange)
	var found [groupSize]*record
	s.fetch(group, &found)
	first := &s.table.records[0]
	for i := range group {
		t, r := &group[i], found[i]
		index := base + uint64(t.Place)
		ordinary := index < s.ordinaryUntil || s.isOrdinary(index)
		if s.sealer != nil {
			s.sealer.reach(index)
		}
		if t.Shape == stage.NoShape {
			s.writeWhole(index)
			continue
		}
		if len(s.imported) > 0 {
			s.addImported()
		}
		if first != &s.table.records[0] { // an import or the base has moved the records
			r = nil
		}
		s.lastChange = index
		own := entry.Fields(fields[:t.Length])
		fields = fields[t.Length:]
		if r == nil {
			r = s.seek(key{t.Name, tagOf(t.Shape, t.Kind)})
		}
		if !ordinary || !s.tryQuick(t, index, r, own) {
			s.writeTuple(t, index, r, own)
		}
	}
	s.addImported()
	return fields
}

// EachOrder gives visit the stamp of the latest order on each of the shard's records.
func (s *Shard) EachOrder(visit func(rules.Subject, entry.Stamp)) {
	for subject, stamp := range s.upper.orders {
		if subject != rules.Adoption { // the upper layers have that one
			visit(subject, stamp)
		}
	}
}
