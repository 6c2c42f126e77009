package state

import (
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trie"
)

// Warm is trie.Txn.Warm for the records at these ranges. It changes nothing.
func (x *Txn) Warm(ranges []number.Range) {
	buffers, keys := make([]keyBuffer, len(ranges)), make([]trie.Key, len(ranges))
	for i, r := range ranges {
		keys[i] = buffers[i].numbers(r)
	}
	x.txn.Warm(keys)
}
