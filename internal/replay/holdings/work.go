package holdings

import (
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Work is one chunk's ordered entries, and what applying them gives. It aliases the
// chunk, and so do its Skips. Reuse it for a later chunk.
type Work struct {
	// Effects and Skips are set once it is applied.
	Effects stage.Effects
	Skips   []stage.Skip

	end   uint64
	items []item
	// leading and lastChange are as in the chunk.
	leading    int
	lastChange uint64
	// keys backs the items' Signers.
	keys []sig.PublicKey

	// together says that the items must be applied one after another.
	together bool
	// owners has the part that applies each item.
	owners []uint8
	// parts are the holder shards' and then the families'.
	parts [holderShards + families]part
	// waiting counts the goroutines that have yet to do their parts in the present step.
	waiting atomic.Int32
	done    func()
}

// item is a change, or else raw bytes and no Op.
type item struct {
	rules.Act
	raw []byte
}

// A part is what one goroutine does of a Work. Another core prepared the tasks, and the
// rest is written here alone, so no two goroutines write one cache line.
type part struct {
	tasks []task
	// consents has one for each task that asks for one, and results one for each other.
	consents []consent
	results  []result
	effects  stage.Effects
	skips    []stage.Skip
	_        [64]byte
}

// A task is to apply an item, or to write down a party's consent to it.
type task struct {
	item *item
	// party is set for a consent.
	party *entry.HolderID
	// A holder shard's task will look up these hashes: a holder's, and its contacts'.
	holder   uint32
	contacts [4]uint32
	count    uint8
	// A family's task needs the consents at these places, of the first count parties.
	shards [2]uint8
	places [2]int32
}

// Prepare parses c's ordered entries, and shares them out. It needs no state, so any core may call it.
func (w *Work) Prepare(plan *stage.Plan, c *stage.Chunk) {
	w.reset(c)
	var decoder entry.Decoder
	var change entry.Change
	var e stage.Entry
	for rest := c.Ordered; len(rest) > 0; {
		rest = rest.Cut(&e)
		if n := len(w.items); n == cap(w.items) && n >= 256 {
			// Room for the rest at this rate, since growing by appends would touch five times the memory.
			w.items = slices.Grow(w.items, n*len(rest)/(len(c.Ordered)-len(rest))+n/8)
		}
		index := c.Index(e.Place)
		if !e.IsChange {
			w.items = append(w.items, item{Act: rules.Act{Index: index, ID: verdict.MalformedID(e.Bytes)}, raw: e.Bytes})
			continue
		}
		if _, err := decoder.Decode(e.Bytes, &change); err != nil {
			panic("holdings: the scan passed on a change that does not parse: " + err.Error())
		}
		w.keys = slices.Grow(w.keys, len(e.Keys)/len(sig.PublicKey{}))
		signers := slices.Clip(c.AppendSigners(w.keys[len(w.keys):], index, e.Keys))
		w.keys = w.keys[:len(w.keys)+len(signers)]
		a := rules.Act{Index: index, ID: e.ID, Context: change.Context, Stamp: change.Stamp, Op: stage.Detach(change.Op), Signers: signers}
		w.items = append(w.items, item{Act: a})
	}
	w.together = plan.Shards == 0 || plan.RulesWithin(c.First, c.End)
	var asked [holderShards]int32
	for i := 0; i < len(w.items) && !w.together; i++ {
		it := &w.items[i]
		w.together = slices.ContainsFunc(it.Signers, plan.IsTrustee) || !w.share(it, &asked)
	}
}

func (w *Work) reset(c *stage.Chunk) {
	clear(w.items)
	clear(w.Skips)
	w.Effects, w.Skips, w.end = w.Effects[:0], w.Skips[:0], c.End
	w.leading, w.lastChange = c.Leading, c.LastChange
	w.items, w.keys, w.owners = w.items[:0], w.keys[:0], w.owners[:0]
	for i := range w.parts {
		p := &w.parts[i]
		clear(p.skips)
		p.tasks, p.consents, p.results, p.effects, p.skips = p.tasks[:0], p.consents[:0], p.results[:0], p.effects[:0], p.skips[:0]
	}
}

// share gives out the tasks for an item. It reports false for one that may write what
// several goroutines read. asked counts the consents asked of each shard.
func (w *Work) share(it *item, asked *[holderShards]int32) bool {
	switch op := it.Op.(type) {
	case *entry.Transfer:
		w.toFamily(it, familyOf(op.Range.Family), asked, &op.From, &op.To)
	case *entry.AddEvidence:
		w.toFamily(it, familyOf(op.Range.Family), asked, &op.Holder)
	case *entry.AddNumbers:
		w.toFamily(it, familyOf(op.Range.Family), asked)
	case *entry.Enrol:
		return w.toHolder(it, &it.ID, nil)
	case *entry.AddContact:
		return w.toHolder(it, &op.Holder, &op.Contact.Key)
	case *entry.RemoveContact:
		return w.toHolder(it, &op.Holder, &op.Key)
	case *entry.SetRole:
		return w.toHolder(it, &op.Holder, &op.Key)
	case *entry.SetDetails:
		return w.toHolder(it, &op.Holder, &op.Key)
	case *entry.SetFields, *entry.SetThreshold, *entry.Erase, *entry.Withdraw:
		return w.toHolder(it, &op.Parties()[0], nil)
	default:
		return false
	}
	return true
}

// holderTask returns a task that looks up a holder, the item's signers as its contacts, and maybe one more.
func holderTask(it *item, id *entry.HolderID, contact *sig.PublicKey) (t task, shard int) {
	t = task{item: it, holder: table.Hash(id)}
	if contact != nil {
		t.contacts[0], t.count = table.Hash(&contactKey{*id, *contact}), 1
	}
	for _, key := range it.Signers[:min(len(it.Signers), len(t.contacts)-1)] {
		t.contacts[t.count] = table.Hash(&contactKey{*id, key})
		t.count++
	}
	return t, shardOf(id, t.holder)
}

func (w *Work) toHolder(it *item, id *entry.HolderID, contact *sig.PublicKey) bool {
	t, shard := holderTask(it, id, contact)
	if shard == poolShard {
		return false
	}
	w.parts[shard].tasks = append(w.parts[shard].tasks, t)
	w.owners = append(w.owners, uint8(shard))
	return true
}

func (w *Work) toFamily(it *item, family int, asked *[holderShards]int32, parties ...*entry.HolderID) {
	own := task{item: it}
	for _, party := range parties {
		t, shard := holderTask(it, party, nil)
		if shard == poolShard {
			continue // it does not change meanwhile
		}
		t.party = party
		w.parts[shard].tasks = append(w.parts[shard].tasks, t)
		own.shards[own.count], own.places[own.count] = uint8(shard), asked[shard]
		own.count++
		asked[shard]++
	}
	p := &w.parts[holderShards+family]
	p.tasks = append(p.tasks, own)
	w.owners = append(w.owners, uint8(holderShards+family))
}
