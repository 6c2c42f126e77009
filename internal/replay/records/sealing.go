package records

import (
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A sealer has a shard give all its writes to the trie, batch by batch, for a plan that checks seals.
// A seal shows every record as it is just then, so the shard may put off no cut and no pruning (sealing_cuts.go).
type sealer struct {
	shard *Shard
	state.Writer
	writes *roots.Writes
	// lastWrites counts those of the chunk before.
	lastWrites int
	// seals are those of the chunk in hand that it has yet to pass.
	seals []stage.Seal
	// due is the first index at which reach has anything to do.
	due uint64
	// work is the bytes of records and buckets that it has read for the chunk in hand.
	work int64
	prompt

	// sets is the AS sets as its writes so far leave them.
	sets *state.State
	// holdings has the one in each of the shard's buckets that has any.
	holdings map[number.Range]state.Item
	// heldLengths are those of the prefixes that have had one, which spares most records a search.
	heldLengths [129]bool
	// The batch in hand has written the records alone, which shared no bucket with another then, and the buckets in shared.
	alone  []entry.Name
	shared []number.Range
	items  []state.Item
	// crowds has the members of the crowded buckets that were written since the table's records last moved.
	crowds map[number.Range][]member
	few    []member
}

// A member is a record of a bucket.
type member struct {
	name entry.Name
	*record
}

func (m member) compare(other member) int { return m.name.Compare(other.name) }

func (s *Shard) startSealing() *sealer {
	s.sealer = &sealer{shard: s, prompt: newPrompt(), holdings: map[number.Range]state.Item{}, crowds: map[number.Range][]member{}}
	s.upper.pairs = &s.sealer.Writer
	return s.sealer
}

// startSealing gives each shard a sealer.
func (all *Set) startSealing() {
	holdings := slices.Collect(all.base.AllHoldings())
	all.each(func(s *Shard) {
		z := s.startSealing()
		for _, h := range holdings {
			if s.plan.ShardOfRange(h.Range) == s.number {
				z.holdings[rules.CoveringPrefix(h.Range)] = state.HoldingItem(h.Range, state.AppendHoldingBody(nil, h))
				z.heldLengths[h.Range.CommonBits()] = true
			}
		}
		s.noteBaseErr(all.base.Skimmer().Expiries(func(period uint64, name entry.Name) {
			if s.plan.ShardOfRange(name.Range) == s.number {
				z.expiring[period] = append(z.expiring[period], name)
			}
		}))
	})
}

// beginSealing readies the sealer for the next chunk, or goes on without it past the plan's limit.
func (s *Shard) beginSealing(c *stage.Chunk) {
	if s.plan.SealLimit().PassedBy(c.End) {
		s.sealer, s.upper.pairs = nil, nil
		return
	}
	z := s.sealer
	z.work, z.sets = 0, s.sets.Commit()
	z.writes, z.seals, z.due, z.pruneAt = roots.NewWrites(), c.Seals, 0, math.MaxUint64
	z.writes.Expect(min(z.lastWrites, stage.ChunkSize))
	if z.To = z.writes; c.Changes > 0 {
		z.pruneAt = c.FirstChange
	}
}

// end completes the chunk's writes. Those after its last seal are in one batch more.
func (z *sealer) end() {
	z.reach(math.MaxUint64 - 1)
	z.writeBuckets()
	z.writeSets()
	z.writes.Flush()
	z.lastWrites = z.writes.Len()
}

// Writes returns those of the last chunk, once, if the plan checks seals. Past the plan's limit they are nil, or incomplete.
func (s *Shard) Writes() *roots.Writes {
	if s.sealer == nil {
		return nil
	}
	return s.sealer.writes
}

// spend counts work. A small change can have a record or a bucket of any size read.
func (z *sealer) spend(bytes int) {
	if z.work += int64(bytes); z.isSpent() {
		z.shard.plan.SealLimit().Lower(z.shard.chunk.End)
	}
}

func (z *sealer) isSpent() bool { return z.work > z.shard.plan.SealLimit().Work }

// hasGivenUp reports whether no seal of the chunk in hand will be compared. What it then leaves uncut is cut when it is next read.
func (z *sealer) hasGivenUp() bool { return z.isSpent() || z.shard.plan.CostLimit.Stopped() }

// reach does all that comes before the entry at index, and before any epoch that begins there.
func (z *sealer) reach(index uint64) {
	if index < z.due {
		return
	}
	z.cutSold(index)
	for len(z.seals) > 0 && z.seals[0].Index < index {
		z.prune(z.seals[0].Index)
		z.writeBuckets()
		z.writeSets()
		z.seals = z.seals[1:]
		z.writes.Batch++
	}
	z.prune(index)
	if z.due = z.pruneAt; len(z.seals) > 0 {
		z.due = min(z.due, z.seals[0].Index+1)
	}
}

// follow takes an effect that is stage.Wrote or stage.Held.
func (z *sealer) follow(e *stage.Effect) {
	if e.Kind != stage.Held {
		return
	}
	var r number.Range
	if body := e.Bytes[number.DecodeInto(&r, e.Bytes):]; z.shard.plan.ShardOfRange(r) == z.shard.number {
		z.putHolding(r, body)
	}
}

// putHolding removes the holding if its body is empty.
func (z *sealer) putHolding(r number.Range, body []byte) {
	prefix := rules.CoveringPrefix(r)
	z.shard.adoptBucket(&prefix)
	was, had := z.holdings[prefix]
	if len(body) > 0 {
		z.holdings[prefix] = state.HoldingItem(r, append(was.Body[:0], body...))
	} else {
		delete(z.holdings, prefix)
	}
	if !had {
		z.markOther(&prefix, nil, besideHolding)
		z.heldLengths[prefix.CommonBits()] = true
	}
	z.shared = append(z.shared, prefix)
}

// markOther reports whether a bucket has any record but one, and marks the first. Two or more are shared already.
func (z *sealer) markOther(prefix *number.Range, but *record, mark flags) bool {
	for r := range z.shard.bucket(prefix) {
		if r != but {
			r.flags |= mark
			return true
		}
	}
	return false
}

// noteClaim is told of each new name.
func (z *sealer) noteClaim(r *record, name *entry.Name) {
	prefix := rules.CoveringPrefix(name.Range)
	if z.markOther(&prefix, r, shared) {
		r.flags |= shared
	}
	if _, held := z.holdingAt(&prefix); held {
		r.flags |= besideHolding
	}
	if crowd, listed := z.crowds[prefix]; listed && !z.hasGivenUp() {
		at, _ := slices.BinarySearchFunc(crowd, member{name: *name}, member.compare)
		z.crowds[prefix] = slices.Insert(crowd, at, member{*name, r})
		z.spend(len(crowd) - at)
	}
	z.index(name)
}

// noteStore is told of each value before it replaces r's.
func (z *sealer) noteStore(r *record, value rules.Record) {
	var name entry.Name
	z.shard.nameOf(r, &name)
	before, expired := z.shard.packedOf(r).Expiry(name)
	period, expires := value.Expiry(name)
	if expired && period != before {
		z.ListExpiry(before, name, false)
	}
	if expires && period != before {
		z.expiring[period] = append(z.expiring[period], name)
		z.ListExpiry(period, name, true)
	}
	if r.is(shared) {
		z.shared = append(z.shared, rules.CoveringPrefix(name.Range))
	} else if !slices.Contains(z.alone[max(0, len(z.alone)-2):], name) {
		z.alone = append(z.alone, name)
	}
}

// writeBuckets ends a batch. A bucket can be of any size, so a shared one is written only once. That comes
// last, and so replaces the write of a record that was alone in it earlier in the batch.
func (z *sealer) writeBuckets() {
	s := z.shard
	s.addImported()
	for i := range z.alone {
		if z.isSpent() {
			break
		}
		name := &z.alone[i]
		z.items = z.items[:0]
		r := s.seek(s.keyOf(name))
		if z.addItem(r); r.is(besideHolding) {
			z.addHolding(new(rules.CoveringPrefix(name.Range)))
		}
		z.spend(z.PutBucket(name.Range, z.items))
	}
	z.alone = z.alone[:0]
	if len(z.shared) == 0 {
		return
	}
	slices.SortFunc(z.shared, number.Range.Compare)
	for _, prefix := range slices.Compact(z.shared) {
		if z.hasGivenUp() {
			break
		}
		z.items = z.items[:0]
		for _, m := range z.members(&prefix) {
			if m.size > 0 {
				z.items = append(z.items, state.Item{Name: m.name, Body: s.packedOf(m.record)})
			}
		}
		z.addHolding(&prefix)
		z.spend(z.PutBucket(prefix, z.items))
	}
	z.shared = z.shared[:0]
}

// members lists a bucket's records in order. To find and sort a crowd's costs more than to hash them, so it keeps those.
func (z *sealer) members(prefix *number.Range) []member {
	if crowd, listed := z.crowds[*prefix]; listed {
		return crowd
	}
	z.few = z.few[:0]
	for r := range z.shard.bucket(prefix) {
		z.few = append(z.few, member{record: r})
		z.shard.nameOf(r, &z.few[len(z.few)-1].name)
	}
	slices.SortFunc(z.few, member.compare)
	const smallestCrowd = 16
	if len(z.few) >= smallestCrowd {
		z.crowds[*prefix] = slices.Clone(z.few)
	}
	return z.few
}

func (z *sealer) addItem(r *record) {
	if r.size > 0 {
		z.items = append(z.items, state.Item{Body: z.shard.packedOf(r)})
		z.shard.nameOf(r, &z.items[len(z.items)-1].Name)
	}
}

func (z *sealer) holdingAt(prefix *number.Range) (holding state.Item, held bool) {
	if z.heldLengths[prefix.CommonBits()] {
		holding, held = z.holdings[*prefix]
	}
	return holding, held
}

func (z *sealer) addHolding(prefix *number.Range) {
	if holding, held := z.holdingAt(prefix); held {
		at, _ := slices.BinarySearchFunc(z.items, holding, func(a, b state.Item) int { return a.Name.Compare(b.Name) })
		z.items = slices.Insert(z.items, at, holding)
	}
}
