package trie

import "encoding/binary"

// A proof is a version byte and then the nodes in preorder; for the empty trie
// there are none. A node is
//
//	form    one byte: value | child 0 << 2 | child 1 << 4 | longEdge
//	edge    if longEdge: the key's length in bits, as a uvarint, and the key's
//	        bytes from the one in which the edge starts
//	value   nothing, its hash, or a uvarint length and the bytes
//	child 0 nothing, its hash, or a node
//	child 1 likewise
//
// Without longEdge, a node's key is its parent's and the bit that leads to it.
const (
	proofVersion = 1

	absent   = 0
	asHash   = 1
	inFull   = 2
	longEdge = 1 << 6
)

// AppendProof appends a proof of all that r has read since Trace.
func (r *Reader) AppendProof(dst []byte) []byte {
	dst = append(dst, proofVersion)
	if len(r.trace) == 0 {
		return dst
	}
	return r.appendNode(dst, 0, 0)
}

// appendNode appends a node, the first known bits of whose key follow from its
// place.
func (r *Reader) appendNode(dst []byte, at int32, known int) []byte {
	v := &r.trace[at]
	n := v.n
	formAt, form := len(dst), byte(0)
	dst = append(dst, 0)
	if int(n.bits) > known {
		form |= longEdge
		dst = binary.AppendUvarint(dst, uint64(n.bits))
		dst = append(dst, n.key().Bytes[known>>3:]...)
	}
	if v.value {
		form |= inFull
		value := n.value()
		dst = append(binary.AppendUvarint(dst, uint64(len(value))), value...)
	} else if n.flags&valued != 0 {
		form |= asHash
		sum := n.valueHash()
		dst = append(dst, sum[:]...)
	}
	for i := range v.child {
		if v.child[i] != 0 {
			form |= inFull << (2 + 2*i)
			dst = r.appendNode(dst, v.child[i], int(n.bits)+1)
		} else if c := n.child(i); c != nil {
			form |= asHash << (2 + 2*i)
			dst = append(dst, c.hash[:]...)
		}
	}
	dst[formAt] = form
	return dst
}
