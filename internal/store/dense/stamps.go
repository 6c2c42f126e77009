package dense

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
)

// A stamp's Seen is the size of a checkpoint, and its Seq is mostly the signer's clock in
// microseconds. In a chunk, the first goes as a count of seals, and the second as the error of a pace.

// seen writes how many seals ago the log had that size. If it was at none of this chunk's, it writes 0 and the distance.
func (e *chunkEncoder) seen(index, seen uint64) {
	back := 0
	if i, ok := slices.BinarySearch(e.sealed, seen); ok {
		back = len(e.sealed) - i
	}
	if e.number(partSeen, 1+min(e.lastBack, 7), uint64(back)); back == 0 {
		e.near(partSeen, 0, seen, index)
	}
	e.lastBack = back
}

func (d *chunkDecoder) seen(index uint64) uint64 {
	if d.lastBack = d.upTo(partSeen, 1+min(d.lastBack, 7), len(d.sealed)); d.lastBack == 0 {
		return d.near(partSeen, 0, index)
	}
	return d.sealed[len(d.sealed)-d.lastBack]
}

// A pace guesses each change's Seq. A change is drafted after the checkpoint that it saw and before its
// own place in the log, so its clock rises with both. What they leave unexplained is the level.
type pace struct {
	perEntry, perSeen uint64
	// With an inertia of n, the level takes up one part in 2^n of each error. Bursts want 0, and steady traffic more.
	inertia uint64
	level   uint64
}

// A timed is a change's stamp and its index.
type timed struct {
	entry.Stamp
	index uint64
}

func (p *pace) guess(index, seen uint64) uint64 { return p.level + index*p.perEntry + seen*p.perSeen }

func (p *pace) learn(seq, guess uint64) { p.level += uint64(int64(seq-guess) >> p.inertia) }

// bestPace tries a few on a chunk's stamps.
func bestPace(stamps []timed) (best pace) {
	if len(stamps) == 0 {
		return best
	}
	first, last := stamps[0], stamps[len(stamps)-1]
	rate, least := (last.Seq-first.Seq)/max(1, last.index-first.index), math.MaxInt
	for _, p := range []pace{{}, {perEntry: rate}, {perEntry: rate / 2, perSeen: rate / 2}} {
		p.level = first.Seq - p.guess(first.index, first.Seen)
		for _, p.inertia = range []uint64{0, 2, 5} {
			if cost := p.cost(stamps); cost < least {
				best, least = p, cost
			}
		}
	}
	return best
}

// cost is about how many bits the errors take.
func (p pace) cost(stamps []timed) (cost int) {
	for _, s := range stamps {
		guess := p.guess(s.index, s.Seen)
		cost += bits.Len64(zigzag(s.Seq - guess))
		p.learn(s.Seq, guess)
	}
	return cost
}

// seqs writes those of a whole chunk. They have their part to themselves, so they can wait until the pace is known.
func (w *writer) seqs(stamps []timed) {
	p := bestPace(stamps)
	for _, v := range []uint64{p.perEntry, p.perSeen, p.inertia, p.level} {
		w.number(partSeq, 0, v)
	}
	for _, s := range stamps {
		guess := p.guess(s.index, s.Seen)
		w.near(partSeq, 1, s.Seq, guess)
		p.learn(s.Seq, guess)
	}
}

func (r *reader) pace() pace {
	return pace{r.number(partSeq, 0), r.number(partSeq, 0), r.number(partSeq, 0), r.number(partSeq, 0)}
}

func (r *reader) seq(p *pace, index, seen uint64) uint64 {
	guess := p.guess(index, seen)
	seq := r.near(partSeq, 1, guess)
	p.learn(seq, guess)
	return seq
}

// A state's stamps come in no order, so its prelude has a clock: one stamp from each period of the
// log, in ascending order. Any other Seq is guessed from the two around it.
type clock []entry.Stamp

const (
	periodBits = 16
	maxPeriods = 1 << 17
)

// A clockSurvey has the lowest stamp of each period.
type clockSurvey map[uint64]entry.Stamp

func (c *clockSurvey) add(s entry.Stamp) {
	if *c == nil {
		*c = clockSurvey{}
	}
	period := s.Seen >> periodBits
	if old, ok := (*c)[period]; s.Seen > 0 && period < maxPeriods && (!ok || s.Less(old)) {
		(*c)[period] = s
	}
}

func (c *clockSurvey) clock() clock { return slices.SortedFunc(maps.Values(*c), entry.Stamp.Compare) }

func (w *writer) clockStamps(c clock) {
	w.number(partHeader, 0, uint64(len(c)))
	var last entry.Stamp
	for _, s := range c {
		w.number(partSeen, 0, s.Seen-last.Seen)
		w.near(partSeq, 0, s.Seq, last.Seq)
		last = s
	}
}

func (r *reader) clockStamps() (c clock) {
	var s entry.Stamp
	for n := r.upTo(partHeader, 0, maxPeriods); n > 0 && r.err == nil; n-- {
		s = entry.Stamp{Seen: s.Seen + r.number(partSeen, 0), Seq: r.near(partSeq, 0, s.Seq)}
		c = append(c, s)
	}
	return c
}

// now is just past the size of the log. Stamps go by their age, since most are recent.
func (c clock) now() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Seen + 1<<periodBits
}

func (c clock) guess(seen uint64) uint64 {
	switch len(c) {
	case 0:
		return 0
	case 1:
		return c[0].Seq
	}
	i, _ := slices.BinarySearchFunc(c[1:len(c)-1], seen, func(s entry.Stamp, seen uint64) int { return cmp.Compare(s.Seen, seen) })
	before, after := c[i], c[i+1]
	return before.Seq + (after.Seq-before.Seq)/max(1, after.Seen-before.Seen)*(seen-before.Seen)
}

// stamp writes one of a state's.
func (e *encoder) stamp(context int, s entry.Stamp) {
	e.number(partSeen, context, e.clock.now()-s.Seen)
	e.near(partSeq, 0, s.Seq, e.clock.guess(s.Seen))
}

func (d *decoder) stamp(context int) entry.Stamp {
	seen := d.clock.now() - d.number(partSeen, context)
	return entry.Stamp{Seen: seen, Seq: d.near(partSeq, 0, d.clock.guess(seen))}
}
