package history

import "slices"

// A planner decides the everyday traffic, one move at a time, with no hashing,
// signing or text. That makes it about a hundred times faster than writing the
// changes, so one planner runs ahead and leaves a copy of itself wherever a
// worker is to start.
type planner struct {
	*world
	cadence
	dice random

	slots     []slot  // one for each place that has appeared
	vacant    []int32 // slots that a create may fill
	unlisted  []int32 // holdings' own slots, emptied by a transfer
	busy, any lookahead

	members     []member
	memberMoves []movesOfMember
	removals    []removal

	owners []int32 // the holder of each block allocated so far
	deeds  []move  // how each came to that holder
	lent   []int32 // blocks that are away from home, oldest first

	keys      uint32 // contact keys used so far
	steps     int    // steps of the plot so far
	spoilLeft int    // bad signatures left in this bunch
	spoilNext int    // the first of world.spoilFrom that is still to come
	last      moment // the latest change
}

// fieldNames are the fields of an everyday record, in the order of the wire.
var fieldNames = [...]string{"descr", "netname", "remarks"}

// A fieldSet has a bit for each of fieldNames.
type fieldSet uint8

const createdFields fieldSet = 0b011

// A slot is enough to rebuild a record: when it was created or removed, and when
// each field was last edited. The values follow from those moments.
type slot struct {
	floor   moment
	edited  [len(fieldNames)]moment
	signer  uint32 // key of the last write; 0 if the record is not live
	deleter uint32 // key that deleted it; 0 if it is live, or a transfer dropped it
	block   int32
}

// latest is the last write to the slot, which also has its highest stamp.
func (s *slot) latest() moment { return max(s.floor, s.edited[0], s.edited[1], s.edited[2]) }

func newPlanner(w *world) *planner {
	p := &planner{world: w, cadence: w.start, dice: newRandom(w.Seed, streamPlan, 0), keys: 1, busy: lookahead{skewed: true}}
	if w.imports() {
		p.adoptImport()
	}
	return p
}

func (p *planner) clone() *planner {
	c := *p
	c.slots = slices.Clone(p.slots)
	c.vacant = slices.Clone(p.vacant)
	c.unlisted = slices.Clone(p.unlisted)
	c.members = slices.Clone(p.members)
	c.owners = slices.Clone(p.owners)
	c.lent = slices.Clone(p.lent)
	c.memberMoves = slices.Clone(p.memberMoves)
	c.deeds = slices.Clone(p.deeds)
	c.removals = slices.Clip(p.removals)
	return &c
}

// next decides the next change. No seal may be due.
func (p *planner) next(m *move) {
	*m = move{at: p.change()}
	p.last = m.at
	if p.steps < len(p.plot.steps) && p.plot.steps[p.steps].at == m.at {
		m.kind, m.subject = movePlot, int32(p.steps)
		p.steps++
		return
	}
	if len(p.memberMoves) < len(p.members) {
		p.bind(m)
		return
	}
	// Places appear at an even pace, the last of them just before the end.
	if n := uint64(len(p.slots)); n < uint64(len(p.layout.places)) && n*p.growUntil < p.changes*uint64(len(p.layout.places)) {
		p.grow(m)
		return
	}
	switch roll := p.dice.below(p.mix.total); {
	case p.shape.keyLife > 0 && p.dice.below(p.shape.keyLife+2) < 2:
		p.rotate(m, p.owners[p.slots[p.pick(&p.busy)].block])
	case roll < p.mix.edits:
		p.edit(m)
	case roll < p.mix.edits+p.mix.churn:
		p.churn(m)
	case roll < p.mix.edits+p.mix.churn+p.mix.contacts:
		p.contact(m)
	default:
		p.trade(m)
	}
}

// grow takes one step towards the next place: enrol its holder, allocate its
// block, create its record.
func (p *planner) grow(m *move) {
	next := p.layout.places[len(p.slots)]
	switch home := p.layout.blocks[next.block].home; {
	case int(home) == len(p.members):
		m.kind, m.holder = moveEnrol, home
		p.members = append(p.members, member{owner: p.keys, staff: p.keys + 1})
		p.memberMoves = append(p.memberMoves, movesOfMember{enrolment: *m})
		p.keys += 2
	case int(next.block) == len(p.owners):
		m.kind = moveAllocate
		m.subject = next.block
		m.buyer = home
		p.owners, p.deeds = append(p.owners, home), append(p.deeds, *m)
	default:
		p.slots = append(p.slots, slot{block: next.block})
		p.create(m, int32(len(p.slots)-1))
	}
}

// write fills in who makes a record change.
func (p *planner) write(m *move, kind moveKind, n int32) *slot {
	s := &p.slots[n]
	m.kind, m.subject, m.holder = kind, n, p.owners[s.block]
	m.at = p.lag(m.at, s)
	m.key = p.members[m.holder].staff
	if p.shape.keyLife == 0 && p.dice.oneIn(4) {
		m.key = p.members[m.holder].owner
	}
	return s
}

func (p *planner) create(m *move, n int32) {
	s := p.write(m, moveCreate, n)
	m.fields = createdFields
	*s = slot{floor: m.at, signer: m.key, block: s.block}
}

func (p *planner) edit(m *move) {
	n, ok := p.busySlot()
	if !ok {
		p.contact(m)
		return
	}
	s := p.write(m, moveEdit, n)
	field := p.dice.below(len(fieldNames))
	m.fields = 1 << field
	if p.spoils() {
		m.kind = moveSpoiled
		return
	}
	s.edited[field], s.signer = m.at, m.key
}

// busySlot picks a live record, older ones more often.
func (p *planner) busySlot() (int32, bool) {
	if p.shape.oneRecord && p.slots[0].signer != 0 {
		return 0, true
	}
	for range 64 {
		n := p.pick(&p.busy)
		if s := &p.slots[n]; s.signer != 0 && (!p.shape.oneHolder || p.layout.blocks[s.block].count > 1) {
			return n, true
		}
	}
	return 0, false
}

// A lookahead is slots drawn before they are needed. Fetching many from memory
// at once costs little more than fetching one.
type lookahead struct {
	skewed  bool
	slots   [64]int32
	left    int
	touched uint64 // keeps the fetches from being compiled away
}

func (p *planner) pick(l *lookahead) int32 {
	if l.left == 0 {
		for i := range l.slots {
			l.slots[i] = int32(p.dice.below(len(p.slots)))
			if l.skewed {
				l.slots[i] = int32(p.dice.skewed(len(p.slots)))
			}
		}
		for _, n := range l.slots {
			l.touched += uint64(p.slots[n].floor) + uint64(p.slots[n].block)
		}
		for _, n := range l.slots {
			l.touched += uint64(p.members[p.owners[p.slots[n].block]].staff)
		}
		l.left = len(l.slots)
	}
	l.left--
	return l.slots[l.left]
}

// spoils reports whether this edit gets a bad signature.
func (p *planner) spoils() bool {
	if p.spoilNext < len(p.spoilFrom) && p.changes > p.spoilFrom[p.spoilNext] {
		p.spoilNext++
		return true
	}
	if p.shape.bunch > 0 && p.spoilLeft == 0 && p.dice.oneIn(p.shape.bunch*editsPerBadSignature) {
		p.spoilLeft = p.shape.bunch
	}
	if p.spoilLeft == 0 {
		return false
	}
	p.spoilLeft--
	return true
}

// churn creates or deletes a record, keeping the share of vacant places steady.
func (p *planner) churn(m *move) {
	switch {
	case len(p.unlisted) > 0:
		p.create(m, takeAt(&p.unlisted, 0))
	case len(p.vacant) > p.spare():
		p.create(m, takeAt(&p.vacant, p.dice.below(len(p.vacant))))
	default:
		for range 16 {
			if n := p.pick(&p.any); p.slots[n].signer != 0 && p.layout.places[n].position != 0 {
				s := p.write(m, moveDelete, n)
				*s = slot{floor: m.at, deleter: m.key, block: s.block}
				p.vacant = append(p.vacant, n)
				return
			}
		}
		p.edit(m)
	}
}

// spare is how many places are kept vacant. An import fills them all, and its records should stay about as many.
func (p *planner) spare() int {
	if p.imports() {
		return len(p.slots) / 1000
	}
	return len(p.slots) / spareShare
}

// takeAt removes an item from a list whose order does not matter.
func takeAt[T any](list *[]T, i int) T {
	l := *list
	n := l[i]
	l[i] = l[len(l)-1]
	*list = l[:len(l)-1]
	return n
}
