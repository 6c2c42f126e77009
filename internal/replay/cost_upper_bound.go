package replay

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A costUpperBound is a Store that charges each change at least what the tables would count for it
// (holdings/cost.go, records/cost.go). If even that fits the allowance, a replay from the ruling's start
// fits too, so resumed and fresh audits agree. A usual change still costs nothing.
type costUpperBound struct {
	rules.Store
	// earlier is what the entries before cost, and costLimit has the rest of the allowance.
	earlier   Cost
	costLimit stage.CostLimit
	titles    titleBound
	// largestUncut is as in count.
	largestUncut int64
	// cost is that of the change in hand.
	cost Cost
}

func newCostUpperBound(earlier *Result, allowance Cost) *costUpperBound {
	spent := earlier.judgingCost
	return &costUpperBound{
		earlier: spent, costLimit: stage.CostLimit{Allowance: new(allowance.Minus(spent))},
		titles: titleBound{starts: earlier.count.titleStarts}, largestUncut: earlier.count.largestUncut,
	}
}

// total bounds the cost of all the entries so far, and gives what the next upper bound starts from.
func (c *costUpperBound) total(from uint64) (Cost, *count) {
	return c.earlier.Plus(c.costLimit.Spent()), &count{from: from, titleStarts: c.titles.all(), largestUncut: c.largestUncut}
}

// apply has m apply a change, and stops m if the tables might have given up.
func (c *costUpperBound) apply(a *rules.Act, m *meter) rules.Outcome {
	c.cost = Cost{}
	out := m.apply(a)
	// The rules read its record last, and only if they judge it by number.
	if op, ok := a.Op.(*entry.RecordOp); ok && m.name == op.Name {
		c.chargeRecord(op, m.rec)
	}
	if op, ok := a.Op.(*entry.SetFields); ok {
		h, _ := c.Holder(op.Holder)
		c.cost.Reads += readsOfLarge(len(h.Fields))
	}
	for _, moved := range out.Moved {
		c.cost.Reads += c.titles.over(moved)
		c.titles.cutAround(moved)
	}
	c.cost.Bytes += stage.BytesPerRange * int64(len(out.Misses)+len(out.Moved))
	if c.costLimit.Spend(c.cost); c.costLimit.Stopped() {
		m.stop()
	}
	return out
}

// chargeRecord takes all of a record in pieces for new, since a shard may have put off every cut until this write.
func (c *costUpperBound) chargeRecord(op *entry.RecordOp, was rules.Record) {
	const timesHeld = 2
	titles, rec := c.titles.over(op.Name.Range), c.Record(op.Name)
	c.costLimit.Allows((titles + piecesOf(op.Name, was)) * (c.largestUncut + int64(len(op.Fields))))
	pieces := piecesOf(op.Name, rec)
	c.cost.Reads += titles + pieces + readsOfLarge(len(rec))
	if pieces > 1 {
		c.cost.Bytes += timesHeld * int64(len(rec))
	}
}

// Record notes the size of each, since the rules read a record before a sale cuts it.
func (c *costUpperBound) Record(name entry.Name) rules.Record {
	rec := c.Store.Record(name)
	c.largestUncut = max(c.largestUncut, int64(len(rec)))
	return rec
}

func (c *costUpperBound) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	all := c.Store.Holdings(r, dst)
	for _, h := range all[len(dst):] {
		c.cost.Reads += 1 + documentBytes*int64(len(h.Evidence))/stage.BytesPerRead
	}
	return all
}

func (c *costUpperBound) PutHolding(h rules.Holding) {
	c.cost.Bytes += holdings.BytesOf(len(h.Evidence))
	c.Store.PutHolding(h)
}

// A titleBound knows each number at which a shard's title may start. It never joins two titles, as a shard may.
type titleBound struct {
	// starts is shared with an earlier result, and added has the rest.
	starts []number.Range
	added  spans.Map[struct{}]
}

// over is at least the number of titles that overlap r.
func (b *titleBound) over(r number.Range) int64 {
	inside, isWide := r.Above(number.Single(r.Family, r.First))
	if !isWide {
		return 1
	}
	first, _ := b.find(number.Single(r.Family, inside.First))
	end, atLast := b.find(number.Single(r.Family, inside.Last))
	titles := int64(1 + end - first)
	if atLast {
		titles++
	}
	for range b.added.Overlapping(inside) {
		titles++
	}
	return titles
}

func (b *titleBound) find(start number.Range) (int, bool) {
	return slices.BinarySearchFunc(b.starts, start, number.Range.Compare)
}

// cutAround lets titles start at r, and just after it.
func (b *titleBound) cutAround(r number.Range) {
	b.add(number.Single(r.Family, r.First))
	if after, ok := r.Family.All().Above(r); ok {
		b.add(number.Single(r.Family, after.First))
	}
}

func (b *titleBound) add(start number.Range) {
	if _, known := b.find(start); !known {
		b.added.Set(start, struct{}{})
	}
}

func (b *titleBound) all() (merged []number.Range) {
	taken := 0
	for _, family := range number.Families {
		for start := range b.added.Overlapping(family.All()) {
			at, _ := b.find(start.Range)
			merged, taken = append(append(merged, b.starts[taken:at]...), start.Range), at
		}
	}
	if merged == nil {
		return b.starts
	}
	return append(merged, b.starts[taken:]...)
}
