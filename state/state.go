// Package state is the registry's state: its holders, holdings and records,
// laid out in one Merkle trie whose root each seal holds. docs/spec/state.md is the
// specification.
//
// Every holding and record sits at the longest prefix that covers its range.
// All that contains an address therefore lies on that address's path, and one
// path proves the holder, the records, and that there is nothing else.
//
// A [State] never changes, so readers take no lock. A [Txn] is a rules.Store
// that makes the next one. A server answers a [Query] with
// [State.AppendProof], and the proof is the whole reply: [Verify] gets the
// [Answer] by running the same query on it.
package state

import (
	"encoding/binary"
	"fmt"
	"iter"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
)

// A State is the registry at one point of the log. It is a rules.Registry,
// and safe for concurrent use.
type State struct {
	view
	tree trie.Tree
}

var _ rules.Registry = (*State)(nil)

// Empty is the state before the founding.
func Empty() *State { return &State{view: view{meta: new(rules.Meta)}} }

func newState(t trie.Tree) (*State, error) {
	s := &State{view{t.Reader(), new(rules.Meta)}, t}
	var key keyBuffer
	if b, ok := s.reader.Get(key.space(spaceMeta)); ok {
		var err error
		if s.meta, err = decodeMeta(b); err != nil {
			return nil, fmt.Errorf("the state's meta is malformed: %w", err)
		}
	}
	return s, nil
}

// Root is the hash that commits to all of the state.
func (s *State) Root() [32]byte { return s.tree.Root() }

// A view is the reading half of a State or a Txn. Its values were written by
// this package, or hash to a trusted root, so it ignores decoding errors.
type view struct {
	reader trie.Reader
	meta   *rules.Meta
}

// Meta implements rules.Reader.
func (v *view) Meta() *rules.Meta { return v.meta }

// Holder implements rules.Reader.
func (v *view) Holder(id entry.HolderID) (rules.Holder, bool) {
	var key keyBuffer
	b, ok := v.reader.Get(key.holder(id))
	if !ok {
		return rules.Holder{}, false
	}
	h, _ := decodeHolder(b)
	return h, true
}

// ids visits the keys that are prefix and then a hash.
func ids(r *trie.Reader, prefix, from trie.Key, yield func([32]byte, []byte) bool) {
	r.Scan(prefix, from, func(k trie.Key, value []byte) bool {
		return k.Bits != prefix.Bits+256 || yield([32]byte(k.Bytes[prefix.Bits/8:]), value)
	})
}

// Holders implements rules.Reader. They come in the order of their ids.
func (v *view) Holders() iter.Seq2[entry.HolderID, rules.Holder] {
	return func(yield func(entry.HolderID, rules.Holder) bool) {
		var key keyBuffer
		ids(&v.reader, key.space(spaceHolder), trie.Key{}, func(id [32]byte, b []byte) bool {
			h, _ := decodeHolder(b)
			return yield(id, h)
		})
	}
}

// HoldersByHandle implements rules.Directory.
func (v *view) HoldersByHandle(handle string) (holders []entry.HolderID) {
	var key keyBuffer
	ids(&v.reader, key.handle(handle, nil), trie.Key{}, func(id [32]byte, _ []byte) bool {
		holders = append(holders, id)
		return len(holders) < rules.EnoughNamesakes
	})
	return holders
}

// EachHeld implements rules.Registry.
func (v *view) EachHeld(id entry.HolderID) iter.Seq[number.Range] {
	return func(yield func(number.Range) bool) {
		var prefix keyBuffer
		v.reader.Scan(prefix.join(spaceHeld, id[:], nil), trie.Key{}, func(k trie.Key, _ []byte) bool {
			r, n := number.Decode(k.Bytes[1+len(id):])
			return n == 0 || yield(r)
		})
	}
}

// Contact implements rules.Reader.
func (v *view) Contact(id entry.HolderID, public sig.PublicKey) rules.Contact {
	var key keyBuffer
	for _, live := range [...]bool{true, false} {
		if b, ok := v.reader.Get(key.contact(id, public, live)); ok {
			c, _ := decodeContact(b, live)
			return c
		}
	}
	return rules.Contact{}
}

// Contacts implements rules.Reader. They come in the order of their keys.
func (v *view) Contacts(id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	return v.contacts(spaceContact, id)
}

// Tombstones yields the keys that were once a holder's contacts.
func (v *view) Tombstones(id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	return v.contacts(spaceTombstone, id)
}

func (v *view) contacts(space byte, id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	return func(yield func(sig.PublicKey, rules.Contact) bool) {
		var key keyBuffer
		ids(&v.reader, key.join(space, id[:], nil), trie.Key{}, func(public [32]byte, b []byte) bool {
			c, _ := decodeContact(b, space == spaceContact)
			return yield(public, c)
		})
	}
}

// Marked implements rules.Reader.
func (v *view) Marked(m rules.Mark) bool {
	var key keyBuffer
	_, ok := v.reader.Get(key.mark(appendMark(make([]byte, 0, 80), m)))
	return ok
}

// Marks yields every mark.
func (v *view) Marks() iter.Seq[rules.Mark] {
	return func(yield func(rules.Mark) bool) {
		var key keyBuffer
		v.reader.Scan(key.space(spaceMark), trie.Key{}, func(_ trie.Key, b []byte) bool { return yield(decodeMark(b)) })
	}
}

// Ordered implements rules.Reader.
func (v *view) Ordered(s rules.Subject) entry.Stamp {
	var key keyBuffer
	b, _ := v.reader.Get(key.ordered(s))
	return decodeStamp(b)
}

// Orders yields the stamp of the latest order on each subject.
func (v *view) Orders() iter.Seq2[rules.Subject, entry.Stamp] {
	return func(yield func(rules.Subject, entry.Stamp) bool) {
		var key keyBuffer
		v.reader.Scan(key.space(spaceOrdered), trie.Key{}, func(k trie.Key, b []byte) bool {
			var s rules.Subject
			copy(s[:], k.Bytes[1:])
			return yield(s, decodeStamp(b))
		})
	}
}

var walkers = sync.Pool{New: func() any { return new(walker) }}

func (v *view) walker() *walker {
	w := walkers.Get().(*walker)
	w.Reader = &v.reader
	return w
}

// free must not leave a pooled walker holding on to an old state.
func (w *walker) free() {
	clear(w.pending)
	w.Reader, w.pending, w.err = nil, w.pending[:0], nil
	walkers.Put(w)
}

// Holdings implements rules.Reader.
func (v *view) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	v.eachHolding(r, func(h rules.Holding) bool {
		dst = append(dst, h)
		return true
	})
	return dst
}

// EachHolding implements rules.Registry.
func (v *view) EachHolding(r number.Range) iter.Seq[rules.Holding] {
	return func(yield func(rules.Holding) bool) { v.eachHolding(r, yield) }
}

func (v *view) eachHolding(r number.Range, yield func(rules.Holding) bool) {
	// Every record change asks, and nearly always one holding contains r.
	var key keyBuffer
	var container item
	v.reader.Path(key.numbers(r), func(_ trie.Key, value []byte) bool {
		for it, rest := bucket(value).cut(); len(it.body) > 0; it, rest = rest.cut() {
			if it.Kind == kindHeld && it.Range.Contains(r) {
				container = it
				return false
			}
		}
		return true
	})
	if len(container.body) > 0 {
		h, _ := decodeHolding(container)
		yield(h)
		return
	}
	w := v.walker()
	defer w.free()
	w.holdings(r, func(it item) bool {
		h, _ := decodeHolding(it)
		return yield(h)
	})
}

// Record implements rules.Reader.
func (v *view) Record(name entry.Name) rules.Record {
	var key keyBuffer
	b, _ := v.reader.Get(key.numbers(name.Range))
	_, body, _ := bucket(b).find(name)
	return body
}

// Records implements rules.Reader. They come in the order of their names.
func (v *view) Records(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		w := v.walker()
		defer w.free()
		w.records(r, nil, func(it item) bool { return yield(it.Name, it.body) })
	}
}

// Bucket implements rules.BucketReader.
func (s *State) Bucket(prefix number.Range) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		var key keyBuffer
		b, _ := s.reader.Get(key.numbers(prefix))
		bucket(b).records(yield)
	}
}

// Expired implements rules.Reader.
func (v *view) Expired(period uint64) []entry.Name {
	names, _ := v.expired(period)
	return names
}

// expired also returns the earliest expiry of any record.
func (v *view) expired(period uint64) (names []entry.Name, earliest uint64) {
	earliest = ^uint64(0)
	var key keyBuffer
	v.reader.Scan(key.space(spaceExpiry), trie.Key{}, func(k trie.Key, _ []byte) bool {
		if len(k.Bytes) < 9 {
			return true
		}
		expiry := binary.BigEndian.Uint64(k.Bytes[1:])
		earliest = min(earliest, expiry)
		if expiry <= period {
			name, _ := decodeName(k.Bytes[9:])
			names = append(names, name)
		}
		return expiry <= period
	})
	return names, earliest
}
