// Package trie is a persistent binary Merkle Patricia trie: a map from bit
// strings to byte strings, with one hash that commits to all of it.
//
// A key may be a prefix of another, so inner nodes can hold values. The shape
// is canonical: there is a node for each key, and for each longest common
// prefix of two keys, and no other. Equal maps therefore have equal roots,
// however they were built. A node's hash is
//
//	SHA-256(parts ‖ uint16(key bits) ‖ key ‖ SHA-256(value) ‖ child 0 ‖ child 1)
//
// where the byte parts says which of the last three are present (1, 2 and 4),
// and absent ones are left out. The empty trie's root is 32 zero bytes.
//
// A [Tree] never changes, and any number of goroutines may read it. A [Txn]
// copies the nodes it first touches, changes its own in place, and hashes only
// when asked for a root. A [Builder] and [ReadSnapshot] make a tree on all
// cores.
//
// A proof is the trie cut down to what one reading touched. The server runs a
// query on a [Reader] that keeps a trace and sends [Reader.AppendProof]. The
// client runs the same query after [Reader.Open], and believes
// the result if [Reader.Finish] finds that the proof held exactly what was read.
package trie

import (
	"crypto/sha256"
	"fmt"
	"unsafe"

	"meridian.example/cadastre/internal/base/codec"
)

// A Hash is a node's SHA-256 hash.
type Hash = [sha256.Size]byte

// inlineKey is the room for a key that brings a loose node to 80 bytes. Most nodes
// are forks with short keys, which then need no second allocation.
const inlineKey = 11

// The flags of a node.
const (
	valued   uint8 = 1 << iota
	hashed         // hash is current
	shared         // reachable from a Tree, so never written again
	hidden         // in a proof: the value is given only by its hash
	borrowed       // data may lie in a pack
	inner          // in a pack, below its top
	packTop        // the first node of a pack
	stored         // the start of a storedNode
)

// A node is the start of a packedNode if it is inner or packTop, and else of a looseNode.
type node struct {
	bits uint16
	// weight is the size in bytes of n and all below it as loose nodes, up to a limit. It is
	// current when hash is.
	weight uint16
	flags  uint8
	short  [inlineKey]byte
	hash   Hash
}

// A looseNode lies outside any pack, and is the only kind that can be written.
type looseNode struct {
	node
	below [2]*node
	// bytes is the key if it is too long for short, then the value's hash and
	// the value. Keeping that hash means that a large value is not hashed again
	// whenever something below it changes.
	bytes string
}

func (n *node) asLoose() *looseNode { return (*looseNode)(unsafe.Pointer(n)) }

func (n *node) child(side int) *node {
	if n.flags&(inner|packTop) != 0 {
		return n.asPacked().below(side)
	}
	return n.asLoose().below[side]
}

func (n *node) children() [2]*node { return [2]*node{n.child(0), n.child(1)} }
func (n *node) isLeaf() bool       { return n.children() == [2]*node{} }

// data is as looseNode.bytes, but without the value's hash if n isBare.
func (n *node) data() string {
	if n.flags&(inner|packTop) != 0 {
		return n.asPacked().bytes()
	}
	return n.asLoose().bytes
}

// loosened returns a writable copy of n, which is not hashed.
func (n *node) loosened() *looseNode {
	c := &looseNode{*n, n.children(), n.data()}
	c.flags &= valued | borrowed
	if n.isBare() {
		c.setValue(n.key(), [][]byte{n.value()})
	}
	return c
}

func newFork(k Key) *looseNode {
	n := new(looseNode)
	n.bytes = freeze(n.setKey(k, nil))
	return n
}

func newLeaf(k Key, parts [][]byte) *node {
	n := new(looseNode)
	n.setValue(k, parts)
	return &n.node
}

func checkLength(k Key) {
	if k.Bits > MaxKeyBits {
		panic(fmt.Sprintf("trie: key of %d bits is longer than MaxKeyBits", k.Bits))
	}
}

// setKey stores k in n, or else appends it to data.
func (n *node) setKey(k Key, data []byte) []byte {
	checkLength(k)
	n.bits = uint16(k.Bits)
	if k.Bits > 8*inlineKey {
		return k.appendTo(data)
	}
	k.appendTo(n.short[:0])
	return data
}

func (n *looseNode) setValue(k Key, parts [][]byte) {
	size := spill(k.Bits) + sha256.Size
	for _, p := range parts {
		size += len(p)
	}
	start := spill(k.Bits) + sha256.Size
	data := n.setKey(k, make([]byte, 0, size))[:start]
	for _, p := range parts {
		data = append(data, p...)
	}
	sum := sha256.Sum256(data[start:])
	copy(data[start-sha256.Size:], sum[:])
	n.bytes = freeze(data)
	n.flags |= valued
}

// spill returns how many bytes of a node's data its key takes.
func spill(bits int) int {
	if bits > 8*inlineKey {
		return byteLen(bits)
	}
	return 0
}

func (n *node) key() Key {
	start := n.short[:]
	if n.bits > 8*inlineKey {
		start = view(n.data())
	}
	return Key{start[:byteLen(int(n.bits))], int(n.bits)}
}

func (n *node) value() []byte {
	start := spill(int(n.bits))
	if !n.isBare() {
		start += sha256.Size
	}
	return view(n.data()[start:])
}

func (n *node) valueHash() Hash {
	if n.isBare() {
		return sha256.Sum256(n.value())
	}
	return Hash(view(n.data()[spill(int(n.bits)):]))
}

// valueHashIfAny is valueHash without a copy, or nil if n has no value.
func (n *looseNode) valueHashIfAny() []byte {
	if n.flags&valued == 0 {
		return nil
	}
	return view(n.bytes[spill(int(n.bits)):][:sha256.Size])
}

// warm reads the hashes of n's children, so that the processor fetches both while
// a walk goes on, and not one by one as they are needed. The caller stores the
// result only so that the reads are not optimized away.
func (n *node) warm() (b byte) {
	for side := range 2 {
		if c := n.child(side); c != nil {
			b ^= c.flags ^ c.hash[len(c.hash)-1]
		}
	}
	return b
}

// freeze and view convert without copying.
func freeze(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
func view(s string) []byte   { return unsafe.Slice(unsafe.StringData(s), len(s)) }

const maxMessage = 3 + maxKeyBytes + 3*sha256.Size

// A message has room for the bytes that a node's hash is of.
type message [maxMessage]byte

// write is the one definition of those bytes, and returns their length. An
// absent part is empty, and k is clean.
func (m *message) write(k Key, valueHash, child0, child1 []byte) int {
	m[0], m[1], m[2] = 0, byte(k.Bits>>8), byte(k.Bits)
	end := 3 + copy(m[3:], k.Bytes)
	end = m.writePart(end, 1, valueHash)
	end = m.writePart(end, 2, child0)
	return m.writePart(end, 4, child1)
}

func (m *message) writePart(end int, bit byte, part []byte) int {
	if len(part) == 0 {
		return end
	}
	m[0] |= bit
	codec.Copy32(m[end:], part)
	return end + sha256.Size
}

func hashNode(k Key, valueHash, child0, child1 []byte) Hash {
	var m message
	return sha256.Sum256(m[:m.write(k, valueHash, child0, child1)])
}

// writeMessage is message.write for a node whose children are hashed.
func (n *looseNode) writeMessage(m *message) int {
	return m.write(n.key(), n.valueHashIfAny(), n.below[0].hashIfAny(), n.below[1].hashIfAny())
}

func (n *node) hashIfAny() []byte {
	if n == nil {
		return nil
	}
	return n.hash[:]
}

func (n *looseNode) setHash(sum Hash) {
	n.hash = sum
	n.weigh()
	n.flags |= hashed
}

// rehash brings the hashes of n and everything below it up to date.
func (n *looseNode) rehash() {
	for _, c := range n.below {
		if c != nil && c.flags&hashed == 0 {
			c.asLoose().rehash()
		}
	}
	var m message
	n.setHash(sha256.Sum256(m[:n.writeMessage(&m)]))
}
