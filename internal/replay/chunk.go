package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/batch"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// chunk is a run of entries, parsed, with their signatures checked. It shares
// no memory with the reader, and is reused once the court is done with it.
type chunk struct {
	end uint64
	// huge is set by AwaitTurn.
	huge bool
	// ordered is the entries that are applied in order; lanes is the rest.
	ordered []item
	lanes   []recordBatch
	bad     []BadSignature
	// keys backs the Signers of ordered.
	keys []sig.PublicKey
	// lookups are those that ordered will probably need.
	lookups []lookup

	changes    uint64
	lastChange uint64

	// effects is what ordered did that the lanes must know, set by the engine.
	effects []effect
	// hearings are those of ordered.
	hearings []hearing
	users    atomic.Int32
}

// item is an entry for in-order handling: a change, or else raw bytes and no Op.
// Workers do all that they can for it, since one core applies them all.
type item struct {
	rules.Act
	raw []byte
	// forPool is set if the change acts for the pool, and not on a record.
	forPool bool
	// lookups is how many of the chunk's lookups belong to it and those before.
	lookups int
}

// warm reads what another core wrote for these items, so that the misses overlap.
func warm(items []item) (sum byte) {
	for i := range items {
		it := &items[i]
		if sum += it.ID[0] + it.Context[31] + byte(len(it.Barred)); len(it.Signers) > 0 {
			sum += it.Signers[0][0]
		}
		switch op := it.Op.(type) {
		case *entry.AddContact:
			sum += op.Holder[0] + op.Contact.Details[31]
		case *entry.RemoveContact:
			sum += op.Holder[0]
		case *entry.SetRole:
			sum += op.Holder[0] + byte(op.Role)
		case *entry.Transfer:
			sum += op.From[0] + op.To[31] + byte(len(op.Evidence))
		}
	}
	return sum
}

func compareBad(a, b BadSignature) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.N, b.N))
}

// within is the part of a sorted list from index first up to end.
func within(bad []BadSignature, first, end uint64) []BadSignature {
	from, _ := slices.BinarySearchFunc(bad, BadSignature{Index: first}, compareBad)
	to, _ := slices.BinarySearchFunc(bad, BadSignature{Index: end}, compareBad)
	return bad[from:to:to]
}

// valid reports whether the n'th signature of the change at index holds.
func (c *chunk) valid(index uint64, n int) bool {
	if len(c.bad) == 0 {
		return true
	}
	_, bad := slices.BinarySearchFunc(c.bad, BadSignature{index, n}, compareBad)
	return !bad
}

// addOrdered adds a change. Its Signers are all of its keys, until sift.
func (c *chunk) addOrdered(index uint64, id entry.ID, change *entry.Change) {
	start := len(c.keys)
	for i := range change.Signatures {
		c.keys = append(c.keys, change.Signatures[i].Key)
	}
	keys := c.keys[start:len(c.keys):len(c.keys)]
	expect := func(holder entry.HolderID, key sig.PublicKey) {
		c.lookups = append(c.lookups, lookup{uint32(hashOf(&holder)), uint32(hashOf(&contactKey{holder, key}))})
	}
	parties := change.Op.Parties()
	for _, holder := range parties {
		for _, key := range keys[:min(4, len(keys))] {
			expect(holder, key)
		}
	}
	forPool := len(parties) > 0 && parties[0] == entry.Pool
	switch op := change.Op.(type) {
	case *entry.RecordOp:
		forPool = false
	case *entry.SetRole:
		expect(op.Holder, op.Key)
	case *entry.AddContact:
		expect(op.Holder, op.Contact.Key)
	case *entry.RemoveContact:
		expect(op.Holder, op.Key)
	}
	if n := len(c.ordered); n == cap(c.ordered) && n >= 256 {
		// Room for the rest at this rate, since growing by appends would touch five times the memory.
		c.ordered = slices.Grow(c.ordered, n*int(c.end-index)/int(index-c.ordered[0].Index)+n/8)
	}
	a := rules.Act{Index: index, ID: id, Context: change.Context, Stamp: change.Stamp, Op: detach(change.Op), Signers: keys}
	c.ordered = append(c.ordered, item{Act: a, forPool: forPool, lookups: len(c.lookups)})
}

// sift leaves as Signers the distinct keys whose signatures hold.
func (c *chunk) sift() {
	for i := range c.ordered {
		a := &c.ordered[i].Act
		keys := a.Signers
		a.Signers = keys[:0]
		for n, key := range keys {
			if c.valid(a.Index, n) {
				a.Signers = rules.AddSigner(a.Signers, key)
			}
		}
	}
}

// checker parses changes and finds their bad signatures.
type checker struct {
	verifier *batch.Verifier
	// queued are the signatures in the verifier, and found the bad ones before those.
	queued, found []BadSignature
	decoder       entry.Decoder
	change        entry.Change
}

// decode parses b into k.change, and queues its signatures if check is set. It
// may leave out the ID of a record change, unless identify is set.
func (k *checker) decode(index uint64, b []byte, check, identify bool) (id entry.ID, ok bool) {
	if entry.TypeOf(b) != entry.TypeChange {
		return id, false
	}
	body, err := k.decoder.Decode(b, &k.change)
	if err != nil {
		return id, false
	}
	// The verifier hashes many bodies at once, but once for each signature.
	_, record := k.change.Op.(*entry.RecordOp)
	if identify = identify || !record || check && len(k.change.Signatures) > 1; identify {
		id = entry.BodyID(body)
	}
	if !check {
		return id, true
	}
	if k.verifier == nil {
		k.verifier = batch.New()
	}
	// A larger batch would be hardly quicker, and every worker would keep the memory for it.
	if len(k.queued)+len(k.change.Signatures) > ChunkSize {
		k.found = k.finish(nil)
	}
	for n := range k.change.Signatures {
		if s := &k.change.Signatures[n]; identify {
			k.verifier.Add(&s.Key, (*[32]byte)(&id), &s.Value)
		} else {
			k.verifier.AddMessage(&s.Key, entry.ChangeDomain, body, &s.Value)
		}
		k.queued = append(k.queued, BadSignature{index, n})
	}
	return id, true
}

// finish appends the bad ones among the signatures queued since it was last called.
func (k *checker) finish(bad []BadSignature) []BadSignature {
	bad, k.found = append(bad, k.found...), nil
	if len(k.queued) > 0 {
		for _, position := range k.verifier.Verify() {
			bad = append(bad, k.queued[position])
		}
	}
	k.queued = k.queued[:0]
	return bad
}

// worker turns the log's bytes into chunks.
type worker struct {
	*run
	checker
	read   Reader
	engine engine
	needed []Document
}

// fill makes c the entries from start to the end of their chunk.
func (w *worker) fill(ctx context.Context, c *chunk, start uint64) error {
	first := start &^ (ChunkSize - 1)
	c.reset(start, min(first+ChunkSize, w.Size), w.engine.laneCount())
	entries, err := w.read(ctx, first, c.end-first)
	if err != nil {
		return err
	}
	if uint64(len(entries)) != c.end-first {
		return fmt.Errorf("asked for entries %d to %d of the log, and got %d", first, c.end, len(entries))
	}
	unchecked := start
	if w.From != nil && w.From.Size > start {
		unchecked = min(w.From.Size, c.end)
		c.bad = append(c.bad, within(w.From.bad, start, unchecked)...)
	}
	w.needed = w.needed[:0]
	for index := start; index < c.end; index++ {
		if b := entries[index-first]; b != nil {
			w.add(c, index, b, index >= unchecked)
		}
	}
	if unchecked < c.end && w.Documents != nil {
		w.Documents(first, slices.Clone(w.needed))
	}
	c.bad = w.finish(c.bad)
	c.sift()
	c.effects = slices.Grow(c.effects, len(c.ordered))
	return nil
}

func (c *chunk) reset(start, end uint64, lanes int) {
	clear(c.ordered)
	clear(c.effects)
	c.end, c.ordered, c.effects, c.bad, c.changes = end, c.ordered[:0], c.effects[:0], c.bad[:0], 0
	c.keys, c.lookups = c.keys[:0], c.lookups[:0]
	c.lanes = slices.Grow(c.lanes[:0], lanes)[:lanes]
	for i, l := range c.lanes {
		// Growing by appends would touch five times the memory, on every core at once.
		share := int(end-start) / lanes
		c.lanes[i] = recordBatch{changes: slices.Grow(l.changes[:0], share), extras: slices.Grow(l.extras[:0], 48*share)}
	}
}

func (w *worker) add(c *chunk, index uint64, b []byte, fresh bool) {
	id, ok := w.decode(index, b, fresh && w.shares == 0, len(c.lanes) == 0)
	if !ok {
		_, _, part := entry.ParseEpochPart(b)
		if _, seal := entry.ParseSeal(b); !part && (!seal || w.CheckSeals) {
			c.ordered = append(c.ordered, item{Act: rules.Act{Index: index, ID: verdict.MalformedID(b)}, raw: bytes.Clone(b), lookups: len(c.lookups)})
		}
		return
	}
	c.changes, c.lastChange = c.changes+1, index
	change := &w.change
	if op, ok := change.Op.(*entry.RecordOp); ok && len(c.lanes) > 0 {
		put(c.lanes, index, change, op)
		return
	}
	c.addOrdered(index, id, change)
	if fresh {
		w.needed = appendNeeded(w.needed, index, change)
	}
}

func appendNeeded(needed []Document, index uint64, c *entry.Change) []Document {
	for _, document := range c.Documents() {
		needed = append(needed, Document{index, document})
	}
	return needed
}

// detach copies an operation out of the decoder's and the reader's memory.
func detach(op entry.Op) entry.Op {
	switch op := op.(type) {
	case *entry.RecordOp:
		record := *op
		record.Fields = slices.Clone(op.Fields)
		return &record
	case *entry.Enrol:
		op.Fields = slices.Clone(op.Fields)
	case *entry.SetFields:
		op.Fields = slices.Clone(op.Fields)
	}
	return op
}
