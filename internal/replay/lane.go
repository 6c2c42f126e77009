package replay

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// groupSize is how many records a lane fetches from memory at once.
const groupSize = 64

// lane replays the records whose names fall to it. It follows the effects of
// the upper layers itself, so it sees them as of each change without a lock.
type lane struct {
	*run
	number int
	queue  chan delivery

	meta       rules.Meta
	lastResort map[entry.HolderID]bool
	editors    shelf[contactKey, bool]
	records    shelf[recordKey, record]
	crowds     crowds
	orders
	// sweepAt is how many records call for a sweep of the dead ones.
	sweepAt  int
	hearings docket
	earlier  verdict.Finder

	updater
	// era counts the effects and the changes of context, which end all permits.
	era     uint64
	desks   [deskCount]desk
	fetched [groupSize]fetched
	// signer is the editor that the change in hand most likely needs, or nil.
	signer  *cell[contactKey, bool]
	op      entry.RecordOp
	act     rules.Act
	signers []sig.PublicKey
}

type fetched struct {
	record *cell[recordKey, record]
	signer *cell[contactKey, bool]
}

type delivery struct {
	chunk   *chunk
	applied chan<- *chunk
}

func newLane(r *run, n int) *lane {
	titles := new(spans.Map[title])
	return &lane{
		run: r, number: n, queue: make(chan delivery, r.depth()),
		earlier: r.earlier.Finder(), orders: orders{},
		lastResort: map[entry.HolderID]bool{}, updater: updater{titles: titles},
		crowds: crowds{map[recordKey][]recordKey{}, updater{titles: titles}},
	}
}

func (l *lane) serve(b *bulk) {
	// Small arrays would share their cache lines with those of other lanes.
	l.near, l.signers = make([]*spans.Span[title], 0, 32), make([]sig.PublicKey, 0, 8)
	for d := range l.queue {
		c := d.chunk
		effects, mine := c.effects, c.lanes[l.number]
		for group := range slices.Chunk(mine.changes, groupSize) {
			l.fetch(group)
			for i := range group {
				change := &group[i]
				for ; len(effects) > 0 && effects[0].index <= change.index; effects = effects[1:] {
					l.follow(b, &effects[0])
				}
				f, desk := &l.fetched[i], &l.desks[change.nameHash%deskCount]
				if desk.open != f.record || !l.repeat(desk, c, change, &mine) {
					l.signer = f.signer
					l.apply(c, change, &mine, f.record, desk)
				}
			}
		}
		for i := range effects {
			l.follow(b, &effects[i])
		}
		l.clearDesks()
		c.lanes[l.number].hearings = l.hearings.take()
		if l.records.count > l.sweepAt && c.changes > 0 {
			l.sweep(c.lastChange)
		}
		if c.users.Add(-1) == 0 {
			d.applied <- c
		}
	}
}

// fetch finds what a group of changes needs and reads each of its cache lines.
// In these short loops the processor waits for many misses at once.
func (l *lane) fetch(group []recordChange) {
	var sum uint64
	for i := range group {
		sum += uint64(l.records.warm(group[i].nameHash) + l.editors.warm(group[i].signerHash))
	}
	fetched := l.fetched[:len(group)]
	for i := range fetched {
		fetched[i].record, fetched[i].signer = l.records.guess(group[i].nameHash), l.editors.guess(group[i].signerHash)
	}
	for _, f := range fetched {
		if f.record != nil {
			sum += f.record.key[0] + f.record.value.settled
		}
		if f.signer != nil && f.signer.value {
			sum += uint64(f.signer.key.holder[0])
		}
	}
	for i := range fetched {
		if f := &fetched[i]; f.record == nil || f.record.key != group[i].name {
			f.record = l.records.get(group[i].nameHash, &group[i].name)
		}
	}
	for _, f := range fetched {
		sum += f.record.value.warm()
	}
	l.warmed += sum
}

func (l *lane) follow(b *bulk, e *effect) {
	l.era++
	switch e.kind {
	case effectMeta:
		l.meta = *e.meta
	case effectAdoption:
		l.orders[rules.Adoption] = *e.adopted
	case effectHolder:
		l.lastResort[e.contact.holder] = e.flag
	case effectEditor:
		if e.flag {
			l.editors.get(e.hash, &e.contact).value = true
		} else {
			l.editors.remove(e.hash, &e.contact)
		}
	case effectAdded:
		l.titles.Insert(e.numbers, title{holder: e.contact.holder})
	case effectMoved:
		l.move(e)
	case effectRecord:
		for _, item := range *e.records {
			if prefix := prefixOf(&item.Name); laneOf(hashOf(&prefix), len(b.lanes)) == l.number && l.owns(&prefix) {
				key := keyOf(item.Name)
				hash := hashOf(&key)
				l.desks[hash%deskCount].close(&l.editor)
				r := &l.records.get(uint32(hash), &key).value
				if len(r.value) == 0 {
					l.crowds.add(&item.Name)
				}
				r.set(l.editor.Import(item, r.value, e.index))
			}
		}
	}
}

func (l *lane) apply(c *chunk, change *recordChange, batch *recordBatch, cell *cell[recordKey, record], desk *desk) {
	op, a, r := &l.op, &l.act, &cell.value
	if change.newContext {
		l.era++
	}
	keys := batch.take(change, op, &a.Context)
	l.signers = l.signers[:0]
	for n := range int(change.keys) {
		key := &change.signer.key
		if n > 0 {
			key = (*sig.PublicKey)(keys[(n-1)*len(key):])
		}
		if c.valid(change.index, n) {
			l.signers = rules.AddSigner(l.signers, *key)
		}
	}
	a.Index, a.Stamp, a.Op, a.Signers, a.Voided, a.Discounted, a.Barred = change.index, change.stamp, op, l.signers, false, nil, nil
	if l.rulings.MayVoid(a.Index) {
		a.ID = identify(a)
	}
	held := l.settle(a, l.earlier)
	behind := l.locate(op.Name.Kind, r, &op.Addresses)
	if desk.open == cell {
		if !held && !behind && l.amend(desk, c, change) {
			return
		}
		desk.close(&l.editor)
	}
	if behind {
		l.catchUp(&op.Name, r, &op.Addresses)
	}
	value, out := l.editor.Write(l, a, op, r.value)
	var why Reasons
	if rules.MayBeIrregular(op, value) {
		why.Irregular = rules.RecordWrite{Act: a, Op: op, Was: r.value, Is: value, Outcome: &out}.Irregular(l.crowd(&op.Name))
		why.Voided = why.Irregular != rules.Regular && l.voidsIrregular(a.Index)
	}
	if why.Voided {
		out = rules.Outcome{Fault: rules.Voided}
	}
	if out.Effect {
		if len(r.value) == 0 {
			l.crowds.add(&op.Name)
		}
		r.set(value)
		desk.watch(change.nameHash, cell)
	}
	if skipped, irregular := held || !out.Clean(), why.Irregular != rules.Regular; skipped || irregular {
		kept := *a // its signers include any that a ruling took away
		kept.ID, kept.Op, kept.Signers = identify(a), detach(op), slices.Clone(l.signers)
		if skipped {
			h := hearing{act: &kept, outcome: out}
			if out.Fault == rules.Voided && !why.Voided {
				h.unruled = new(l.editor.Try(l, unruled(&kept), op, r.value))
			}
			l.hearings = append(l.hearings, h)
		}
		if irregular {
			l.hearings = append(l.hearings, hearing{act: &kept, remark: new(why)})
		}
	}
}

// identify computes a change's ID again. So few need it that this is cheaper
// than passing it along.
func identify(a *rules.Act) entry.ID {
	var stack [256]byte
	return entry.BodyID((&entry.Change{Context: a.Context, Stamp: a.Stamp, Op: a.Op}).AppendBody(stack[:0]))
}

// sweep drops the records that are dead as of the change at index, which keeps
// the lane's memory in step with the state.
func (l *lane) sweep(index uint64) {
	for _, page := range l.records.all() {
		l.update(page, index)
	}
	l.records.sweep(func(r *record) bool { return len(r.value) == 0 })
	l.sweepCrowds()
	l.sweepAt = l.records.count * 3 / 2
}

// Meta implements rules.Upper.
func (l *lane) Meta() *rules.Meta { return &l.meta }

// Holder implements rules.Upper, as far as the edit role reads a holder.
func (l *lane) Holder(id entry.HolderID) (rules.Holder, bool) {
	lastResort, ok := l.lastResort[id]
	return rules.Holder{LastResort: lastResort}, ok
}

// Roles implements rules.Upper for the edit role.
func (l *lane) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	if c := l.signer; c != nil && c.value && c.key.holder == id && c.key.key == key {
		return entry.RoleEdit
	}
	if k := (contactKey{id, key}); l.editors.find(uint32(hashOf(&k)), &k) != nil {
		return entry.RoleEdit
	}
	return 0
}

// Held implements rules.Upper for the addresses that locate was last given.
func (l *lane) Held(id entry.HolderID, _ number.Range, dst []number.Range) []number.Range {
	if dst == nil {
		dst = make([]number.Range, 0, 8) // whole cache lines, as in serve
	}
	for _, s := range l.near {
		if s.Value.holder == id {
			dst = number.Extend(dst, s.Range)
		}
	}
	return dst
}
