package state

import (
	"bytes"
	"errors"
	"slices"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trie"
)

// ErrOtherState is the error of Replace for a state that does not have what is to be replaced.
var ErrOtherState = errors.New("the state is not the one that a difference was taken from")

// Replace returns s without all that is in was, and with all that is in is. Those two are built of only what differs between
// s and the result, so it costs what changed. It moves what it writes to storage, as a Builder does.
func (s *State) Replace(was, is *State, storage trie.Storage) (_ *State, err error) {
	const storeEvery = 4096 // keys, which take some 40 MB until then
	x, written := s.Begin(), 0
	trie.Diff(was.tree, is.tree, func(k trie.Key) {
		if err == nil {
			err = x.replace(k, was, is)
		}
		if written++; err == nil && written%storeEvery == 0 {
			err = x.Store(storage)
		}
	})
	if err == nil {
		err = x.Store(storage)
	}
	if err != nil {
		return nil, err
	}
	return newState(x.txn.Commit())
}

func (x *Txn) replace(k trie.Key, was, is *State) (err error) {
	present, isPresent := x.reader.Get(k)
	old, hadValue := was.reader.Get(k)
	value, hasValue := is.reader.Get(k)
	if number.Family(k.Bytes[0]).Bits() != 0 {
		value, err = replaceItems(k, present, old, value)
		hasValue = len(value) > 0
	} else if isPresent != hadValue || !bytes.Equal(present, old) {
		err = ErrOtherState
	}
	switch {
	case err != nil:
	case hasValue:
		x.put(k, value)
	default:
		x.delete(k)
	}
	return err
}

// replaceItems returns the bucket present without the items of was, and with those of is.
func replaceItems(k trie.Key, present, was, is bucket) ([]byte, error) {
	items, gone := is.encodedItems(), was.encodedItems()
	for _, it := range present.encodedItems() {
		if len(gone) > 0 && bytes.Equal(it, gone[0]) { // both are in the order of their names
			gone = gone[1:]
		} else {
			items = append(items, it)
		}
	}
	merged, err := merge(k, items)
	if len(gone) > 0 || err != nil {
		return nil, ErrOtherState
	}
	return merged, nil
}

func (b bucket) encodedItems() (items [][]byte) {
	for len(b) > 0 {
		_, rest := b.cut()
		items, b = append(items, slices.Clip(b[:len(b)-len(rest)])), rest
	}
	return items
}
