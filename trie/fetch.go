package trie

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"meridian.example/cadastre/internal/base/packing"
)

// An Ask takes a request to [Tree.Answer] of the wanted tree, and returns the reply, unless that
// is over limit bytes. It is called from several goroutines at once.
type Ask func(ctx context.Context, request []byte, limit int) ([]byte, error)

// ErrFalseReply is wrapped by the errors that blame the source of a fetch.
var ErrFalseReply = errors.New("the source sent what is no part of the wanted trie")

// A Fetcher turns any tree into one with a given root, by fetching what differs.
//
// It works down from the root, and takes an answer only if it hashes to what the answer above it
// proved. So a false source can add nothing to its memory, and a false start costs only time.
type Fetcher struct {
	// Tree is what it has so far. A fetch that fails leaves here all that it got, for the next
	// one to go on from, be that to another root or from another source.
	Tree Tree
	// Arrived, if set, gets the wanted tree while that still shares the packs of the one before. A caller
	// that lets go of the one before in this call never has both in memory. It must not read the
	// wanted tree from the end of this call until Fetch has returned.
	Arrived func(Tree)
}

// requestsAtOnce keeps a link of 1 Gbit/s and 80 ms nearly full.
const requestsAtOnce = 16

// A want is a place that should hold the subtree with some hash, and holds what the fetcher had under that prefix.
type want struct {
	slot   **node
	prefix Key
	hash   Hash
}

// An outcome is what one request leaves to be asked.
type outcome struct {
	wants []want
	// doubted had answers with the wrong hash. Two pieces may have had one fingerprint, or a value was too large to come with others.
	doubted []want
	err     error
}

// Fetch returns nil once f.Tree has the root.
func (f *Fetcher) Fetch(ctx context.Context, root Hash, ask Ask) (err error) {
	if root == (Hash{}) {
		f.Tree = Tree{}
	}
	if f.Tree.Root() == root {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	x := f.Tree.Begin()
	f.Tree = Tree{} // so that what is replaced can be freed
	wants, doubted := []want{{slot: &x.root, hash: root}}, []want(nil)
	outcomes, running := make(chan outcome), 0
	start := func(some []want, depth int) {
		running++
		x.writes += len(some)
		go func() { outcomes <- exchange(ctx, ask, some, depth) }()
	}
	for {
		for depth := depthFor(len(wants) * (running + 1)); err == nil && len(wants) > 0 && running < requestsAtOnce; {
			count := batchSize(wants, depth)
			start(wants[:count], depth)
			wants = wants[count:]
		}
		if err == nil && running == 0 && len(doubted) > 0 { // one at a time, since the reply may be large
			start(doubted[:1], 1)
			doubted = doubted[1:]
		}
		if running == 0 {
			break
		}
		o := <-outcomes
		running--
		wants, doubted = append(wants, o.wants...), append(doubted, o.doubted...)
		if err = cmp.Or(err, o.err, ctx.Err()); err != nil {
			cancel()
		}
	}
	x.root = x.root.settled()
	if f.Arrived != nil && x.Root() == root {
		f.Arrived(Tree{x.root})
	}
	if f.Tree = x.Commit(); f.Tree.Root() == root {
		return nil
	}
	return cmp.Or(err, ErrFalseReply)
}

// depthFor trades bytes against round trips: each level doubles a question, which matters only if there are many.
func depthFor(questions int) int {
	const leastDepth, fingerprintsPerTrip = 4, 1 << 16
	return min(max(bits.Len(uint(fingerprintsPerTrip/max(questions, 1)))-1, leastDepth), maxDepth)
}

// batchSize returns how many of wants should make a reply of about the usual size.
func batchSize(wants []want, depth int) int {
	const usualPiece, usualLightSubtree = 64, 24 << 10
	room := usualReply
	for i, w := range wants {
		if room <= 0 {
			return i
		}
		if *w.slot == nil {
			room -= usualLightSubtree
		} else {
			room -= usualPiece << depth
		}
	}
	return len(wants)
}

// settled returns the subtree n as it must be if some of its wants were not met: in shape, and to be hashed again.
func (n *node) settled() *node {
	if n == nil || n.flags&shared != 0 {
		return n
	}
	n.flags &^= hashed
	n.asLoose().below = [2]*node{n.child(0).settled(), n.child(1).settled()}
	return n.collapsed()
}

// exchange asks for some wants, and puts the true answers in their slots. A depth of 1 is for
// one that was doubted. It sends no fingerprints, so a wrong answer can only be the source's fault.
func exchange(ctx context.Context, ask Ask, wants []want, depth int) (o outcome) {
	request, limit := []byte{fetchVersion}, maxReply
	had := make([][]piece, len(wants))
	for i, w := range wants {
		asked := depth
		switch {
		case depth == 1:
			limit += maxBlockSize
		case *w.slot == nil:
			asked = 0
		default:
			had[i] = (*w.slot).appendPieces(make([]piece, 0, 1<<depth), depth)
		}
		request = append(appendPairHead(request, w.prefix, 1+len(had[i])*len(fingerprint{})), byte(asked))
		for _, p := range had[i] {
			mark := p.fingerprint()
			request = append(request, mark[:]...)
		}
	}
	reply, err := ask(ctx, request, limit)
	if err != nil {
		return outcome{err: err}
	}
	buffer := blocks.Get().(*[]byte)
	defer blocks.Put(buffer)
	if reply, err = packing.Unpack(*buffer, reply, limit); err != nil || len(reply) == 0 {
		return outcome{err: errors.Join(errMalformedReply, err)}
	}
	*buffer = reply
	var r answerReader
	for ; len(wants) > 0 && len(reply) > 0; wants, had = wants[1:], had[1:] {
		var top *node
		if top, reply, o.err = r.read(reply, had[0]); o.err != nil {
			return o
		}
		switch w := wants[0]; {
		case top != nil && top.hash == w.hash:
			o.wants = top.appendWants(o.wants, Tree{*w.slot})
			*w.slot = top
		case depth == 1:
			o.err = fmt.Errorf("%w: its keys under %x/%d have another hash", ErrFalseReply, w.prefix.Bytes, w.prefix.Bits)
		default:
			o.doubted = append(o.doubted, w)
		}
	}
	o.wants = append(o.wants, wants...)
	return o
}

// appendPieces appends the subtrees that lie depth levels below n, and the values above them.
func (n *node) appendPieces(pieces []piece, depth int) []piece {
	if n == nil {
		return pieces
	}
	if depth == 0 {
		return append(pieces, piece{n: n})
	}
	if n = n.open(); n.flags&valued != 0 {
		pieces = append(pieces, piece{n, true})
	}
	return n.child(1).appendPieces(n.child(0).appendPieces(pieces, depth-1), depth-1)
}

// appendWants replaces each stub in the proven answer n with what had holds there, and appends those that differ.
func (n *node) appendWants(wants []want, had Tree) []want {
	if n.flags&shared != 0 {
		return wants
	}
	below := &n.asLoose().below
	for side, c := range below {
		switch {
		case c == nil:
		case c.flags&(shared|valued) != 0 || c.child(0) != nil:
			wants = c.appendWants(wants, had)
		default:
			// Of a stub's key, its parent's hash proves only this much.
			prefix := Key{c.key().Bytes, int(n.bits) + 1}
			prefix.Bytes = prefix.appendTo(nil)
			old := had.Under(prefix)
			if below[side] = old.root; old.Root() != c.hash {
				wants = append(wants, want{&below[side], prefix, c.hash})
			}
		}
	}
	return wants
}

var errMalformedReply = fmt.Errorf("%w: a reply is malformed", ErrFalseReply)

// maxPieces is above what an answer of the greatest depth has, or a light subtree.
const maxPieces = 1 << 10

// An answerReader holds the pieces of one answer. A piece that came as a value has no node yet.
type answerReader struct {
	pairs []pair
	nodes []*node
}

// read returns the hashed subtree that the first answer in b describes, and the rest of b.
func (r *answerReader) read(b []byte, had []piece) (top *node, rest []byte, err error) {
	r.pairs, r.nodes = r.pairs[:0], r.nodes[:0]
	onlyValues, closed, stub := true, false, false // closed says that the last piece has all the keys under its own
	for {
		tag, size := binary.Uvarint(b)
		if size <= 0 || tag >= uint64(tagKnown+len(had)) || len(r.pairs) > maxPieces {
			return nil, nil, errMalformedReply
		}
		if b = b[size:]; tag == tagEnd {
			break
		}
		var p pair
		var n *node
		ok, closes := true, tag == tagStub
		if tag >= tagKnown {
			own := had[tag-tagKnown]
			if n, closes = own.n, !own.topOnly; own.topOnly && !n.isLeaf() {
				n = n.top()
			}
			p.key = n.key()
		} else if p, b, ok = cutPair(b); ok && tag == tagStub {
			n, ok = &newFork(p.key).node, len(p.value) == len(Hash{})
			n.flags = hashed
			copy(n.hash[:], p.value)
		}
		if !ok || !p.key.clean() || !r.mayFollow(p.key, closed) {
			return nil, nil, errMalformedReply
		}
		r.pairs, r.nodes = append(r.pairs, p), append(r.nodes, n)
		onlyValues, closed, stub = onlyValues && n == nil, closes, tag == tagStub
	}
	if stub && len(r.nodes) == 1 { // it would only repeat the question
		return nil, nil, errMalformedReply
	}
	top, err = r.assemble(onlyValues)
	return top, b, err
}

// top returns a writable copy of n without its children.
func (n *node) top() *node {
	c := n.loosened()
	c.below = [2]*node{}
	return &c.node
}

func (r *answerReader) mayFollow(k Key, closed bool) bool {
	if len(r.pairs) == 0 {
		return true
	}
	last := r.pairs[len(r.pairs)-1].key
	return last.Compare(k) < 0 && (!closed || !k.HasPrefix(last))
}

func (r *answerReader) assemble(onlyValues bool) (top *node, _ error) {
	if onlyValues && len(r.pairs) > 0 {
		s := sketches.Get().(*sketch)
		defer s.free()
		s.pairs = append(s.pairs, r.pairs...)
		whole, err := s.finish()
		return whole.root, err
	}
	for i, n := range r.nodes {
		if n == nil {
			n = newLeaf(r.pairs[i].key, [][]byte{r.pairs[i].value})
		}
		top = join(top, n)
	}
	if top != nil && top.flags&hashed == 0 {
		top.asLoose().rehash()
	}
	return top, nil
}
