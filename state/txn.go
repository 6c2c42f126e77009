package state

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
)

// A Txn is a state being changed, by one goroutine. It is a rules.Store and a
// rules.Directory. To abandon it, drop it. What it returns stays valid after
// later writes.
type Txn struct {
	view
	txn *trie.Txn
	// earliest is at most the earliest expiry of any record.
	earliest uint64
	// earliestOfSets is the same for the heads and pages of sets.
	earliestOfSets uint64
	buf            []byte
	// heldBack has records that are not yet in their crowded buckets, in name order.
	// An empty one is to be removed.
	heldBack []item
	work     int64
}

var _ rules.Store = (*Txn)(nil)

// Begin starts a transaction. It costs nothing, and s stays as it is.
func (s *State) Begin() *Txn { return &Txn{view: s.view, txn: s.tree.Begin()} }

// Root hashes what changed since it was last called, and returns the root.
func (x *Txn) Root() [32]byte {
	x.writeHeldBack()
	return x.txn.Root()
}

// Work counts the bytes that it has hashed, or searched in a crowded bucket. A small change can make for any number.
func (x *Txn) Work() int64 { return x.work }

// Commit returns the state as it is now. The transaction can go on from there.
func (x *Txn) Commit() *State {
	x.writeHeldBack()
	tree := x.txn.Commit()
	x.reader = tree.Reader()
	return &State{view{tree.Reader(), x.meta}, tree}
}

// Store moves nearly all of the state so far out of memory. It suits a long run of writes in key order: see trie.Builder.Storage.
func (x *Txn) Store(storage trie.Storage) error {
	return x.goOnFrom(x.Commit().tree.Stored(storage))
}

// Move is trie.Tree.Moved for the state so far.
func (x *Txn) Move(from, to trie.Storage) error { return x.goOnFrom(x.Commit().tree.Moved(from, to)) }

func (x *Txn) goOnFrom(tree trie.Tree, err error) error {
	if err == nil {
		x.txn, x.reader = tree.Begin(), tree.Reader()
	}
	return err
}

func (x *Txn) put(k trie.Key, parts ...[]byte) {
	for _, part := range parts {
		x.work += int64(len(part))
	}
	x.txn.Put(k, parts...)
	x.reader = x.txn.Reader()
}

func (x *Txn) delete(k trie.Key) {
	x.txn.Delete(k)
	x.reader = x.txn.Reader()
}

// Expired implements rules.Reader.
func (x *Txn) Expired(period uint64) (names []entry.Name) {
	if period >= x.earliest {
		names, x.earliest = x.expired(period)
	}
	return names
}

// PutMeta implements rules.Store.
func (x *Txn) PutMeta(m rules.Meta) {
	var key keyBuffer
	x.meta = &m
	x.put(key.space(spaceMeta), appendMeta(nil, m))
}

// PutHolder implements rules.Store.
func (x *Txn) PutHolder(id entry.HolderID, h rules.Holder) {
	var key keyBuffer
	old, _ := x.Holder(id)
	if was, is := old.Handle(), h.Handle(); was != is {
		x.delete(key.handle(was, id[:]))
		if is != "" {
			x.put(key.handle(is, id[:]))
		}
	}
	x.buf = appendHolder(x.buf[:0], h)
	x.put(key.holder(id), x.buf)
}

// PutContact implements rules.Store.
func (x *Txn) PutContact(id entry.HolderID, public sig.PublicKey, c rules.Contact) {
	var key keyBuffer
	x.delete(key.contact(id, public, !c.Live))
	if c == (rules.Contact{}) {
		x.delete(key.contact(id, public, false))
		return
	}
	x.buf = appendContact(x.buf[:0], c)
	x.put(key.contact(id, public, c.Live), x.buf)
}

// PutMark implements rules.Store.
func (x *Txn) PutMark(m rules.Mark) {
	var key keyBuffer
	x.buf = appendMark(x.buf[:0], m)
	x.put(key.mark(x.buf), x.buf)
}

// PutOrdered implements rules.Store.
func (x *Txn) PutOrdered(s rules.Subject, stamp entry.Stamp) {
	var key keyBuffer
	x.buf = stamp.Append(x.buf[:0])
	x.put(key.ordered(s), x.buf)
}

// PutHolding implements rules.Store.
func (x *Txn) PutHolding(h rules.Holding) {
	var key keyBuffer
	x.buf = appendHolding(x.buf[:0], h)
	if old := x.putItem(item{heldName(h.Range), x.buf}); len(old.body) > 0 {
		x.delete(key.held(holderOf(old), h.Range))
	}
	x.put(key.held(h.Holder, h.Range))
}

// DeleteHolding implements rules.Store.
func (x *Txn) DeleteHolding(h rules.Holding) {
	var key keyBuffer
	x.delete(key.held(holderOf(x.putItem(item{Name: heldName(h.Range)})), h.Range))
}

// PutRecord implements rules.Store.
func (x *Txn) PutRecord(name entry.Name, rec rules.Record) {
	var key keyBuffer
	old := x.putRecord(name, rec)
	if period, ok := old.Expiry(name); ok {
		x.delete(key.expiry(period, name))
	}
	if period, ok := rec.Expiry(name); ok {
		x.put(key.expiry(period, name))
		x.earliest = min(x.earliest, period)
	}
}

// putItem writes an item, or removes it if its body is empty, and returns the old one.
func (x *Txn) putItem(it item) item {
	var key keyBuffer
	k := key.numbers(it.Range)
	b, _ := x.reader.Get(k)
	return x.putItemIn(k, b, it)
}

// putItemIn is putItem, given the item's key and the bucket there.
func (x *Txn) putItemIn(k trie.Key, b bucket, it item) item {
	var head [maxItemHead]byte
	before, old, after := b.find(it.Name)
	switch {
	case len(it.body) > 0:
		x.put(k, before, it.appendHead(head[:0]), it.body, after)
	case len(before)+len(after) > 0:
		x.put(k, before, after)
	default:
		x.delete(k)
	}
	return item{it.Name, old}
}
