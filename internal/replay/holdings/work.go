package holdings

import (
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Work is one chunk's ordered entries, and what applying them gives. It aliases the
// chunk until it is applied. Reuse it for a later chunk.
type Work struct {
	// Effects, Skips and Review are set once it is applied. The last two alias nothing.
	Effects stage.Effects
	Skips   []stage.Skip
	// Review is the changes that its Tally counted as Reviewable.
	Review []*rules.Act

	chunk *stage.Chunk
	// items are the entries that are not applied as routines.
	items []item
	// steps has one for each entry, in order.
	steps []step
	notes stage.Notes

	// together says that the entries must be applied one after another.
	together bool
	// parts are the holder shards' and then the families'.
	parts [holderShards + families]part
	// waiting counts the goroutines that have yet to do their parts in the present step.
	waiting atomic.Int32
	done    func()
}

// item is a change, or else raw bytes and an Act with no Op.
type item struct {
	*rules.Act
	raw []byte
	// imported is raw as an import chunk, if it is one and the state is in tables.
	imported *rules.UpperImport
}

// A ref is the place of one of a chunk's routines, or else the complement of an item's.
type ref int32

// routine returns nil for an item.
func (w *Work) routine(at ref) *stage.Routine {
	if at < 0 {
		return nil
	}
	return &w.chunk.Routines.List[at]
}

// act returns a change in memory of its own.
func (w *Work) act(at ref) *rules.Act {
	if at < 0 {
		return w.items[^at].Act
	}
	return w.chunk.Act(w.routine(at))
}

func (w *Work) indexOf(at ref) uint64 {
	if at < 0 {
		return w.items[^at].Index
	}
	return w.chunk.Index(w.routine(at).Place)
}

// A step is an entry, as the join needs it.
type step struct {
	ref
	// owner is the part that applies it.
	owner uint8
	// contact is the hash of the contact that a holder shard's step is about.
	contact uint32
}

// A part is what one goroutine does of a Work. Another core prepared the tasks, and the
// rest is written here alone, so no two goroutines write one cache line.
type part struct {
	tasks []task
	// asked counts the tasks that ask for a consent.
	asked int32
	// consents has one for each task that asks for one. For each other, ends has where the effects end after it.
	consents []consent
	ends     []int32
	effects  stage.Effects
	results  []result
	_        [64]byte
}

// A task is to apply an entry, or to write down a party's consent to it.
type task struct {
	ref
	// names and lastName are those of a routine, to be fetched ahead.
	names, lastName uint32
	// A holder shard's task will look up the hashes of a holder, and maybe of a contact.
	holder, contact uint32
	// party is 1 or 2 for the consent of the first or the second.
	party uint8
	// A family's task needs the consents at these shards and places. The pool gives none.
	shards [2]uint8
	places [2]int32
}

// Prepare parses c's ordered entries, and shares them out. It needs no state, so any core may call it.
func (w *Work) Prepare(plan *stage.Plan, c *stage.Chunk) {
	w.reset(c)
	w.together = plan.Shards == 0 || plan.RulesWithin(c.First, c.End)
	var decoder entry.Decoder
	var change entry.Change
	var e stage.Entry
	routines, next := c.Routines.List, ref(0)
	for rest := c.Ordered; len(rest) > 0; {
		rest = rest.Cut(&e)
		for ; int(next) < len(routines) && routines[next].Place < e.Place; next++ {
			w.addRoutine(plan, next)
		}
		index := c.Index(e.Place)
		if !e.IsChange {
			w.addItem(plan, otherItem(plan, index, &e))
			continue
		}
		if _, err := decoder.Decode(e.Bytes, &change); err != nil {
			panic("holdings: the scan passed on a change that does not parse: " + err.Error())
		}
		signers := c.AppendSigners(make([]sig.PublicKey, 0, len(e.Keys)/len(sig.PublicKey{})), index, e.Keys)
		w.addItem(plan, item{Act: &rules.Act{
			Index:   index,
			ID:      e.ID,
			Context: change.Context,
			Stamp:   change.Stamp,
			Op:      stage.Detach(change.Op),
			Signers: signers,
		}})
	}
	for ; int(next) < len(routines); next++ {
		w.addRoutine(plan, next)
	}
}

// otherItem is for an entry that is no well-formed change.
func otherItem(plan *stage.Plan, index uint64, e *stage.Entry) item {
	if e.IsImportLink {
		return item{Act: &rules.Act{Index: index, ID: e.ID}, imported: rules.ImportOfRecords(e.ImportLink())}
	}
	it := item{Act: &rules.Act{Index: index, ID: verdict.MalformedID(e.Bytes)}, raw: e.Bytes}
	if plan.Shards > 0 {
		it.imported = rules.ReadUpperImport(e.Bytes)
	}
	return it
}

func (w *Work) reset(c *stage.Chunk) {
	clear(w.items)
	clear(w.Skips)
	w.Review = nil
	w.Effects = w.Effects[:0]
	w.Skips = w.Skips[:0]
	w.chunk = c
	w.items = w.items[:0]
	w.steps = slices.Grow(w.steps[:0], len(c.Routines.List)*9/8)
	for i := range w.parts {
		p := &w.parts[i]
		clear(p.results)
		// This is about a part's share when half of the routines are transfers.
		tasks := slices.Grow(p.tasks[:0], len(c.Routines.List)/5)
		*p = part{tasks: tasks, consents: p.consents[:0], ends: p.ends[:0], effects: p.effects[:0], results: p.results[:0]}
	}
}

func (w *Work) addRoutine(plan *stage.Plan, at ref) {
	c, r := w.chunk, w.routine(at)
	switch rs := &c.Routines; {
	case c.HasBad(c.Index(r.Place)):
		w.addItem(plan, item{Act: c.Act(r)})
	case r.Code == entry.CodeTransfer:
		w.toFamily(at, familyOf(r.Shape.Family()), rs.Party(r, 0), rs.Party(r, 1))
	default:
		w.toHolder(at, rs.Party(r, 0), rs.Contact(r))
	}
}

func (w *Work) addItem(plan *stage.Plan, it item) {
	at := ^ref(len(w.items))
	w.items = append(w.items, it)
	if w.together || slices.ContainsFunc(it.Signers, plan.IsTrustee) || !w.share(at, it.Act) {
		w.together = true
		w.steps = append(w.steps, step{ref: at})
	}
}

// share gives out the tasks for an item. It reports false for one that may write what several goroutines read.
func (w *Work) share(at ref, a *rules.Act) bool {
	switch op := a.Op.(type) {
	case *entry.Transfer:
		w.toFamily(at, familyOf(op.Range.Family), &op.From, &op.To)
	case *entry.AddEvidence:
		w.toFamily(at, familyOf(op.Range.Family), &op.Holder, &entry.Pool)
	case *entry.AddNumbers:
		w.toFamily(at, familyOf(op.Range.Family), &entry.Pool, &entry.Pool)
	case *entry.Enrol:
		return w.toHolder(at, &a.ID, nil)
	case *entry.SetFields: // this is common, and Parties allocates
		return w.toHolder(at, &op.Holder, nil)
	case *entry.AddContact, *entry.RemoveContact, *entry.SetRole, *entry.SetDetails, *entry.SetThreshold, *entry.Erase, *entry.Withdraw:
		return w.toHolder(at, &op.Parties()[0], nil)
	default:
		return false
	}
	return true
}

// partyOf returns the nth party to a change to holdings.
func partyOf(op entry.Op, n int) *entry.HolderID {
	transfer, ok := op.(*entry.Transfer)
	switch {
	case !ok:
		return &op.(*entry.AddEvidence).Holder
	case n == 0:
		return &transfer.From
	}
	return &transfer.To
}

// addTask returns a new task of a part. It is filled in place, since a processor stalls
// when it copies a struct that it has just written.
func (w *Work) addTask(part int, at ref) *task {
	p := &w.parts[part]
	p.tasks = append(p.tasks, task{})
	t := &p.tasks[len(p.tasks)-1]
	t.ref = at
	if r := w.routine(at); r != nil {
		t.names, t.lastName = r.At, r.At+uint32(r.NameCount())-1
	}
	return t
}

func (w *Work) toHolder(at ref, id *entry.HolderID, key *sig.PublicKey) bool {
	hash := hashHolder(id)
	shard := shardOf(id, hash)
	if shard == poolShard {
		return false
	}
	t := w.addTask(shard, at)
	t.holder = hash
	if key != nil {
		t.contact = hashContact(hash, key)
	}
	w.steps = append(w.steps, step{at, uint8(shard), t.contact})
	return true
}

func (w *Work) toFamily(at ref, family int, first, second *entry.HolderID) {
	own := w.addTask(holderShards+family, at)
	for n, party := range [...]*entry.HolderID{first, second} {
		hash := hashHolder(party)
		shard := shardOf(party, hash)
		own.shards[n] = uint8(shard)
		if shard == poolShard {
			continue // it does not change meanwhile
		}
		t := w.addTask(shard, at)
		t.holder, t.party = hash, uint8(1+n)
		own.places[n] = w.parts[shard].asked
		w.parts[shard].asked++
	}
	w.steps = append(w.steps, step{ref: at, owner: uint8(holderShards + family)})
}
