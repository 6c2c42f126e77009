package trie

import (
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/internal/base/packing"
)

// A request is the byte fetchVersion and then questions. A question is a pair, as in a snapshot. Its
// key is a prefix. Its value is a byte for the depth, and a fingerprint of each piece that the asker
// has under the prefix, cut at that depth.
//
// A reply is one Zstandard frame, with the answers to some first questions. An answer lists the pieces
// under the prefix in key order, each after a uvarint, and then tagEnd.
const (
	tagEnd   = iota
	tagValue // a pair follows
	tagStub  // a pair follows, of a subtree's key and hash
	tagKnown // plus n: the asker's piece n
)

const (
	fetchVersion = 1
	// maxDepth is the most levels that one answer opens. A depth of 0 says that the asker has nothing
	// under the prefix: a light subtree then comes whole, and a heavy one is cut above its light parts.
	maxDepth = 8
	// MaxRequest is the most bytes in a request.
	MaxRequest = 1 << 20
	// usualReply is the size at which a reply takes no further answer.
	usualReply = 1 << 20
	// maxReply bounds a reply, unless its only question has depth 1: that must be able to bring any value.
	maxReply = 8 << 20
	// A value of over largeValue bytes is left for a question of its own, which keeps an answer within maxReply.
	largeValue = 8 << 10
)

// A fingerprint is the start of a piece's hash. It only spares bytes: two pieces with the same one cost a further question.
type fingerprint [4]byte

// fingerprint gives a value the one that it would have as a leaf.
func (p piece) fingerprint() fingerprint {
	sum := p.n.hash
	if p.topOnly && !p.n.isLeaf() {
		valueHash := p.n.valueHash()
		sum = hashNode(p.n.key(), valueHash[:], nil, nil)
	}
	return fingerprint(sum[:])
}

// ErrRequest reports a request that no [Fetcher] of this release makes.
var ErrRequest = errors.New("the request for parts of the trie is malformed, or of another version")

// Answer returns the reply to a [Fetcher]'s request. Its work and its size are bounded, whoever asks.
func (t Tree) Answer(request []byte) ([]byte, error) {
	if len(request) == 0 || len(request) > MaxRequest || request[0] != fetchVersion {
		return nil, ErrRequest
	}
	buffer := blocks.Get().(*[]byte)
	defer blocks.Put(buffer)
	a := answerer{reply: (*buffer)[:0], known: map[fingerprint]int{}}
	for rest := request[1:]; len(rest) > 0 && len(a.reply) < usualReply; {
		q, next, ok := cutPair(rest)
		if !ok || len(q.value)%len(fingerprint{}) != 1 || q.value[0] > maxDepth || len(q.value) > 2<<maxDepth*len(fingerprint{}) {
			return nil, ErrRequest
		}
		depth, prints := int(q.value[0]), q.value[1:]
		clear(a.known)
		for i := 0; len(prints) > 0; i, prints = i+1, prints[len(fingerprint{}):] {
			a.known[fingerprint(prints)] = i
		}
		alone := depth == 1 && len(a.reply) == 0 && len(next) == 0
		if n := t.Under(q.key).root; n != nil && (alone || len(n.open().data()) <= usualReply) {
			a.answer(n, depth)
		}
		a.reply, rest = append(a.reply, tagEnd), next
	}
	*buffer = a.reply
	return packing.Pack(nil, a.reply), nil
}

type answerer struct {
	reply []byte
	// known numbers the asker's pieces.
	known map[fingerprint]int
	// aboveLight stops at light subtrees.
	aboveLight bool
}

func (a *answerer) answer(n *node, depth int) {
	a.aboveLight = depth == 0 && !n.light()
	switch {
	case a.aboveLight:
		depth = maxDepth
	case depth == 0:
		depth = MaxKeyBits + 1
	}
	a.open(n, depth)
}

func (a *answerer) open(n *node, depth int) {
	if n = n.open(); n.flags&valued != 0 && !a.refer(piece{n, true}) {
		a.reply = n.appendPair(append(a.reply, tagValue))
	}
	for _, c := range n.children() {
		if c == nil || a.refer(piece{n: c}) {
			continue
		}
		// A leaf that differs would otherwise take a question of its own.
		if (!a.aboveLight || !c.light()) && (depth > 1 || c.open().isLeaf()) && len(c.open().data()) <= largeValue {
			a.open(c, depth-1)
		} else {
			a.reply = append(appendPairHead(append(a.reply, tagStub), c.key(), len(c.hash)), c.hash[:]...)
		}
	}
}

// refer names the asker's own copy of p, if it seems to have one.
func (a *answerer) refer(p piece) bool {
	if len(a.known) == 0 {
		return false
	}
	i, ok := a.known[p.fingerprint()]
	if ok {
		a.reply = binary.AppendUvarint(a.reply, uint64(tagKnown+i))
	}
	return ok
}
