package state

import "meridian.example/cadastre/trie"

// A replay keeps the rows of AS sets in a state of their own, and passes them on without reading them.

// setKeys is the prefix of every such row's key, and of no other.
var setKeys = trie.Key{Bytes: []byte{0xa0}, Bits: 5}

// OnlySets returns a state with nothing but the rows of AS sets. It copies none of them.
func (s *State) OnlySets() *State {
	tree := s.tree.Under(setKeys)
	return &State{view{tree.Reader(), s.meta}, tree}
}

// EachSetRow visits the rows of AS sets in the order of their keys. Each lasts only during the call.
func (s *State) EachSetRow(visit func(key, value []byte)) error {
	return s.OnlySets().EachPair(SetRows(visit).Put)
}

// PutSetRow adds a row that EachSetRow gave.
func (b *Builder) PutSetRow(key, value []byte) { b.others.Add(trie.Whole(key), value) }

// PutSetRow adds a row that EachSetRow gave. Call it before the rules are given x.
func (x *Txn) PutSetRow(key, value []byte) { x.put(trie.Whole(key), value) }

// SetRows are Pairs that pass on each row that is put, as EachSetRow does, and ignore the rest.
type SetRows func(key, value []byte)

// Put implements Pairs.
func (put SetRows) Put(k trie.Key, value []byte) { put(k.Bytes[:k.Bits/8], value) }

// Delete implements Pairs.
func (SetRows) Delete(trie.Key) {}

// WriteDifference makes the writes that turn one state into another, at a cost in proportion to what differs.
func WriteDifference(was, is *State, to Pairs) {
	trie.Diff(was.tree, is.tree, func(k trie.Key) {
		if value, exists := is.reader.Get(k); exists {
			to.Put(k, value)
		} else {
			to.Delete(k)
		}
	})
}
