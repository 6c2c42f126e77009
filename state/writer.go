package state

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
)

// Pairs takes writes to a trie. It may keep neither a key nor a value.
type Pairs interface {
	Put(k trie.Key, value []byte)
	Delete(k trie.Key)
}

// A Writer makes the writes that a Txn would, for a caller who keeps the state in another form
// and so knows what each replaces. It is for one goroutine.
type Writer struct {
	To Pairs

	key   keyBuffer
	value []byte
}

func (w *Writer) put(k trie.Key, value []byte) {
	w.To.Put(k, value)
	w.value = value[:0]
}

// PutMeta is as in a Txn.
func (w *Writer) PutMeta(m rules.Meta) { w.put(w.key.space(spaceMeta), appendMeta(w.value, m)) }

// PutHolder is as in a Txn, but for Rename.
func (w *Writer) PutHolder(id entry.HolderID, h rules.Holder) {
	w.put(w.key.holder(id), appendHolder(w.value, h))
}

// Rename gives a holder another handle. Either may be empty.
func (w *Writer) Rename(id entry.HolderID, was, is string) {
	if was != "" {
		w.To.Delete(w.key.handle(was, id[:]))
	}
	if is != "" {
		w.To.Put(w.key.handle(is, id[:]), nil)
	}
}

// PutContact replaces one contact or tombstone with another. The first may be zero.
func (w *Writer) PutContact(id entry.HolderID, public sig.PublicKey, was, is rules.Contact) {
	if was != (rules.Contact{}) && (was.Live != is.Live || is == rules.Contact{}) {
		w.To.Delete(w.key.contact(id, public, was.Live))
	}
	if is != (rules.Contact{}) {
		w.put(w.key.contact(id, public, is.Live), appendContact(w.value, is))
	}
}

// PutMark is as in a Txn.
func (w *Writer) PutMark(m rules.Mark) {
	value := appendMark(w.value, m)
	w.put(w.key.mark(value), value)
}

// PutOrdered is as in a Txn.
func (w *Writer) PutOrdered(s rules.Subject, stamp entry.Stamp) {
	w.put(w.key.ordered(s), stamp.Append(w.value))
}

// ListHolding lists a holding under its holder, or removes it from there. The caller sees to its bucket.
func (w *Writer) ListHolding(id entry.HolderID, r number.Range, held bool) {
	if held {
		w.To.Put(w.key.held(id, r), nil)
	} else {
		w.To.Delete(w.key.held(id, r))
	}
}

// ListExpiry does the same for a record whose first tombstone expires in a period.
func (w *Writer) ListExpiry(period uint64, name entry.Name, expires bool) {
	if expires {
		w.To.Put(w.key.expiry(period, name), nil)
	} else {
		w.To.Delete(w.key.expiry(period, name))
	}
}

// An Item is a record, or a holding as its bucket has it.
type Item struct {
	Name entry.Name
	Body []byte
}

// HoldingItem returns that of a holding, given its numbers and what AppendHoldingBody gave.
func HoldingItem(r number.Range, body []byte) Item { return Item{heldName(r), body} }

// AppendHoldingBody appends all of a holding but its numbers.
func AppendHoldingBody(b []byte, h rules.Holding) []byte { return appendHolding(b, h) }

// PutBucket writes the bucket of some numbers, given all of its items in the order of their names. It returns its size.
func (w *Writer) PutBucket(r number.Range, items []Item) int {
	if len(items) == 0 {
		w.To.Delete(w.key.numbers(r))
		return 0
	}
	value := w.value
	for i := range items {
		value = append(item{items[i].Name, items[i].Body}.appendHead(value), items[i].Body...)
	}
	w.put(w.key.numbers(r), value)
	return len(value)
}

// EachPair visits every key of the state, in order, with its value. They last only during the call.
func (s *State) EachPair(visit func(trie.Key, []byte)) error {
	return s.tree.Skimmer().Each(trie.Interval{}, visit)
}
