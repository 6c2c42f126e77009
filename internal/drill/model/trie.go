package model

import (
	"encoding/binary"
	"maps"
	"slices"
)

// A trie is "The trie" in docs/spec/state.md. Its keys have a byte, 0 or 1, for each bit.
type trie map[string][]byte

func (t trie) put(first byte, rest, value []byte) { t[bits(encode(first, rest))] = value }

func bits(b []byte) string {
	key := make([]byte, 8*len(b))
	for i := range key {
		key[i] = b[i/8] >> (7 - i%8) & 1
	}
	return string(key)
}

func commonPrefix(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// packed is a key's length in bits, and then the padded key.
func packed(key string) []byte {
	padded := make([]byte, (len(key)+7)/8)
	for i := range len(key) {
		padded[i/8] |= key[i] << (7 - i%8)
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(key))), padded...)
}

// pairs are those of a snapshot.
func (t trie) pairs() (b []byte) {
	for _, key := range slices.Sorted(maps.Keys(t)) {
		b = append(b, encode(packed(key), uint32(len(t[key])), t[key])...)
	}
	return b
}

// hash is that of the shortest node over these keys, which ascend.
func (t trie) hash(keys []string) Hash {
	key := commonPrefix(keys[0], keys[len(keys)-1])
	var parts byte
	rest := packed(key)
	if keys[0] == key {
		parts, rest, keys = 1, encode(rest, sum(t[key])), keys[1:]
	}
	for side := range byte(2) {
		if below := slices.DeleteFunc(slices.Clone(keys), func(k string) bool { return k[len(key)] != side }); len(below) > 0 {
			parts, rest = parts+2<<side, encode(rest, t.hash(below))
		}
	}
	return sum(encode(parts, rest))
}
