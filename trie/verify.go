package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxProofNodes is the most nodes that a proof may show. It bounds the memory
// that a hostile proof can claim.
const MaxProofNodes = 1 << 19

// ErrProof is wrapped by every error that rejects a proof.
var ErrProof = errors.New("invalid proof")

// pruned stands for a child that a proof gives only by its hash.
var pruned = &new(looseNode).node

// Open checks that proof is a canonical trie, pruned, whose hash is root, and
// points r at it. Trust nothing read from it until Finish succeeds. Open reuses
// r's memory, so keys and values from r's last proof become invalid.
func (r *Reader) Open(root Hash, proof []byte) error {
	r.Trace(Tree{})
	r.incomplete = true // until the proof has passed
	if len(proof) == 0 || proof[0] != proofVersion {
		return fmt.Errorf("%w: it is not in format version %d", ErrProof, proofVersion)
	}
	p := parser{rest: proof[1:], arena: &r.arena}
	p.block, p.data = p.block[:0], p.data[:0]
	var top *node
	var sum Hash
	if len(p.rest) > 0 {
		top = p.node(0)
		if p.fault == "" {
			sum = top.hash
		}
	}
	switch {
	case p.fault != "":
		return fmt.Errorf("%w: %s", ErrProof, p.fault)
	case len(p.rest) > 0:
		return fmt.Errorf("%w: bytes follow its end", ErrProof)
	case sum != root:
		return fmt.Errorf("%w: it hashes to %x, not to the state root %x", ErrProof, sum, root)
	}
	r.Trace(Tree{top})
	r.nodes, r.values = p.nodes, p.values
	return nil
}

// Finish reports whether the proof held everything that was read, and nothing
// else. A query thus has exactly one valid proof for each root.
func (r *Reader) Finish() error {
	if r.incomplete {
		return fmt.Errorf("%w: it leaves out a part that the query reads", ErrProof)
	}
	values := 0
	for _, v := range r.trace {
		if v.value {
			values++
		}
	}
	if len(r.trace) != r.nodes || values != r.values {
		return fmt.Errorf("%w: it shows a part that the query does not read", ErrProof)
	}
	return nil
}

type parser struct {
	rest          []byte
	fault         string
	path          [maxKeyBytes]byte // the key of the node being parsed
	nodes, values int
	*arena
}

// An arena is the memory from which a proof's nodes and their data are cut.
type arena struct {
	block []looseNode
	data  []byte
}

func (p *parser) fail(why string) *node {
	if p.fault == "" {
		p.fault = why
	}
	p.rest = nil
	return nil
}

// take returns the next n bytes, or nil after a fault.
func (p *parser) take(n uint64) []byte {
	if n > uint64(len(p.rest)) {
		p.fail("it is cut short")
		return nil
	}
	b := p.rest[:n]
	p.rest = p.rest[n:]
	return b
}

func (p *parser) uvarint() uint64 {
	v, n := binary.Uvarint(p.rest)
	if n <= 0 || n > 1 && p.rest[n-1] == 0 {
		p.fail("a length is malformed")
		return 0
	}
	p.rest = p.rest[n:]
	return v
}

// node parses a node whose key starts with the first known bits of p.path.
// Keys grow at each level, so MaxKeyBits bounds the recursion.
func (p *parser) node(known int) *node {
	p.nodes++
	if p.nodes > MaxProofNodes {
		return p.fail("it has too many nodes")
	}
	head := p.take(1)
	if head == nil {
		return nil
	}
	form := head[0]
	valueForm, childForm := form&3, [2]byte{form >> 2 & 3, form >> 4 & 3}
	if form >= 2*longEdge || max(valueForm, childForm[0], childForm[1]) > inFull {
		return p.fail("a node has an unknown form")
	}
	if valueForm == absent && (childForm[0] == absent || childForm[1] == absent) {
		return p.fail("a node has neither a value nor two children")
	}
	bits := known
	if form&longEdge != 0 {
		bits = p.edge(known)
	}
	n := p.keep(Key{p.path[:], bits}, valueForm)

	var sums [2][]byte
	for i, f := range childForm {
		switch {
		case f == absent:
		case bits == MaxKeyBits:
			p.fail("a key is too long")
		case f == asHash:
			n.below[i], sums[i] = pruned, p.take(sha256.Size)
		default:
			mask := byte(0x80) >> (bits & 7)
			p.path[bits>>3] = p.path[bits>>3]&^mask | mask*byte(i)
			n.below[i] = p.node(bits + 1)
			if p.fault == "" {
				sums[i] = n.below[i].hash[:]
			}
		}
	}
	if p.fault != "" {
		return nil
	}
	n.hash = hashNode(n.key(), n.valueHashIfAny(), sums[0], sums[1])
	return &n.node
}

// edge reads the rest of a key into p.path and returns the key's length.
func (p *parser) edge(known int) int {
	bits := p.uvarint()
	if bits <= uint64(known) || bits > MaxKeyBits {
		p.fail("a key has an impossible length")
		return known
	}
	start := known >> 3
	tail := Key{p.take(uint64(byteLen(int(bits)) - start)), int(bits) - 8*start}
	if p.fault != "" || !tail.clean() || !tail.HasPrefix(Key{p.path[start:], known & 7}) {
		p.fail("a key does not belong where it is")
		return known
	}
	copy(p.path[start:], tail.Bytes)
	return int(bits)
}

// keep makes a node with key k, and reads its value.
func (p *parser) keep(k Key, valueForm byte) *looseNode {
	if len(p.block) == cap(p.block) {
		p.block = make([]looseNode, 0, 2*cap(p.block)+64)
	}
	p.block = append(p.block, looseNode{})
	n := &p.block[len(p.block)-1]

	var value, sum []byte
	switch valueForm {
	case asHash:
		n.flags, sum = valued|hidden, p.take(sha256.Size)
	case inFull:
		value = p.take(p.uvarint())
		h := sha256.Sum256(value)
		n.flags, sum = valued, h[:]
		p.values++
	}
	if need := spill(k.Bits) + len(sum) + len(value); need > cap(p.data)-len(p.data) {
		p.data = make([]byte, 0, 2*cap(p.data)+need+len(p.rest))
	}
	start := len(p.data)
	p.data = append(append(n.setKey(k, p.data), sum...), value...)
	n.bytes = freeze(p.data[start:])
	return n
}
