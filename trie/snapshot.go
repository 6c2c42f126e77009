package trie

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A snapshot is snapshotMagic, the root, blocks, and an empty block. A block is
// a uint32 length and then pairs, in key order: a uint16 count of key bits, the
// key, a uint32 length and the value. Blocks are coded on all cores.
const (
	snapshotMagic = "cadastre trie snapshot v1\n"
	blockSize     = 1 << 18
	maxBlockSize  = 1 << 30
	pairOverhead  = 2 + 4
	// runWeight is the memory that the nodes of one block should take.
	runWeight = 2 * blockSize
)

// RootOffset is where a snapshot states its root.
const RootOffset = len(snapshotMagic)

// ErrSnapshot is wrapped by the errors that report a damaged snapshot.
var ErrSnapshot = errors.New("invalid snapshot")

var blocks = sync.Pool{New: func() any { return new([]byte) }}

// WriteSnapshot writes all of t to w, in large writes.
func (t Tree) WriteSnapshot(w io.Writer) error {
	return WriteParts(w, t.Root(), slices.Values([]Tree{t}))
}

// WriteParts writes the snapshot of a tree that comes as ascending ranges of keys, and states that it has this root.
func WriteParts(w io.Writer, root Hash, parts iter.Seq[Tree]) error {
	if _, err := w.Write(append([]byte(snapshotMagic), root[:]...)); err != nil {
		return err
	}
	if err := writeBlocks(w, parts, 0); err != nil {
		return err
	}
	_, err := w.Write(make([]byte, 4))
	return err
}

// writeBlocks encodes blocks on all cores, and writes them in order, less so many of the first bytes of each.
func writeBlocks(w io.Writer, parts iter.Seq[Tree], skip int) (err error) {
	// Each block has its own channel, and the channels queue in order.
	queue := make(chan chan block, 2*runtime.GOMAXPROCS(0))
	go func() {
		defer close(queue)
		cut(parts, func(pieces []piece) {
			out := make(chan block, 1)
			queue <- out
			go func() { out <- encode(pieces) }()
		})
	}()
	for out := range queue {
		next := <-out
		b := next.bytes
		if err == nil {
			err = next.err
		}
		if err == nil && len(*b) > maxBlockSize {
			err = fmt.Errorf("a value of about %d bytes is too large for a snapshot", len(*b))
		}
		if err == nil {
			_, err = w.Write((*b)[skip:])
		}
		blocks.Put(b)
	}
	return err
}

// A piece is a subtree, or only the value at its top.
type piece struct {
	n       *node
	topOnly bool
}

// cut divides a tree into blocks of about one weight, in key order, however lopsided it is.
func cut(parts iter.Seq[Tree], block func([]piece)) {
	var pieces []piece
	var weight int
	add := func(p piece, more int) {
		pieces, weight = append(pieces, p), weight+more
		if weight >= runWeight {
			block(pieces)
			pieces, weight = nil, 0
		}
	}
	var walk func(n *node)
	walk = func(n *node) {
		switch {
		case n == nil:
		case n.flags&stored != 0:
			add(piece{n: n}, int(n.asStored().size)*(runWeight/blockSize))
		case n.weight < math.MaxUint16:
			add(piece{n: n}, int(n.weight))
		default:
			if n.flags&valued != 0 {
				add(piece{n, true}, nodeSize+len(n.data()))
			}
			walk(n.child(0))
			walk(n.child(1))
		}
	}
	for t := range parts {
		walk(t.root)
	}
	if len(pieces) > 0 {
		block(pieces)
	}
}

// A block is an encoded one, or the reason why its pairs could not be read.
type block struct {
	bytes *[]byte
	err   error
}

func encode(pieces []piece) block {
	b := blocks.Get().(*[]byte)
	*b = append((*b)[:0], 0, 0, 0, 0)
	for _, p := range pieces {
		switch {
		case p.topOnly:
			*b = p.n.appendPair(*b)
		case p.n.flags&stored == 0:
			*b = p.n.appendSubtree(*b)
		default:
			var err error
			if *b, err = p.n.asStored().appendPairs(*b); err != nil {
				return block{b, err}
			}
		}
	}
	binary.BigEndian.PutUint32(*b, uint32(len(*b)-4))
	return block{bytes: b}
}

func (n *node) appendSubtree(b []byte) []byte {
	for ; n != nil; n = n.child(1) {
		if n.flags&valued != 0 {
			b = n.appendPair(b)
		}
		if n.child(0) != nil {
			b = n.child(0).appendSubtree(b)
		}
	}
	return b
}

func (n *node) appendPair(b []byte) []byte {
	value := n.value()
	return append(appendPairHead(b, n.key(), len(value)), value...)
}

// appendPairHead appends the part of a pair that precedes its value.
func appendPairHead(b []byte, k Key, valueSize int) []byte {
	b = k.appendTo(binary.BigEndian.AppendUint16(b, uint16(k.Bits)))
	return binary.BigEndian.AppendUint32(b, uint32(valueSize))
}

// cutPair returns the pair at the front of b, and the rest.
func cutPair(b []byte) (p pair, rest []byte, ok bool) {
	if len(b) < pairOverhead {
		return pair{}, nil, false
	}
	bits := int(binary.BigEndian.Uint16(b))
	end := 2 + byteLen(bits)
	if bits > MaxKeyBits || len(b) < end+4 {
		return pair{}, nil, false
	}
	size, rest := binary.BigEndian.Uint32(b[end:]), b[end+4:]
	if uint64(size) > uint64(len(rest)) {
		return pair{}, nil, false
	}
	return pair{Key{b[2:end], bits}, rest[:size]}, rest[size:], true
}

// ReadSnapshot reads one snapshot, and not a byte more. It recomputes every
// hash, so the tree's Root is true to its content. The caller must still
// compare it with a root that it trusts.
func ReadSnapshot(r io.Reader) (Tree, error) {
	t, claimed, err := new(Loader).ReadSnapshot(r)
	if err == nil && t.Root() != claimed {
		return Tree{}, fmt.Errorf("%w: it hashes to %x but claims %x", ErrSnapshot, t.Root(), claimed)
	}
	return t, err
}

// ReadRootless is ReadSnapshot, but ignores the root that the snapshot states.
func ReadRootless(r io.Reader) (Tree, error) {
	t, _, err := new(Loader).ReadSnapshot(r)
	return t, err
}

// A Loader reads a snapshot, and then any patches to it.
type Loader struct {
	// MaxWeight, unless it is 0, bounds the memory that all of them may take. See [Tree.Weight].
	MaxWeight int64
	// Patches has the root that each applied patch claims, unchecked, and Patched is their weight.
	Patches []Hash
	Patched int64
	// Overread says that a stream was read past the end of its snapshot, in a vain search for patches.
	Overread bool

	weight int64
}

func (l *Loader) charge(weight int64) error {
	if l.weight += weight; l.MaxWeight > 0 && l.weight > l.MaxWeight {
		return fmt.Errorf("it would take over %d bytes of memory", l.MaxWeight)
	}
	return nil
}

func (l *Loader) chargePairs(block []byte) error {
	if l.MaxWeight == 0 {
		return nil
	}
	return l.charge(max(weighPairs(block), int64(nodeSize)))
}

func readHead(r io.Reader) (claimed Hash, _ error) {
	head := make([]byte, RootOffset+len(Hash{}))
	if err := readFull(r, head); err != nil {
		return claimed, err
	}
	if string(head[:RootOffset]) != snapshotMagic {
		return claimed, fmt.Errorf("%w: it does not start with %q", ErrSnapshot, snapshotMagic)
	}
	return Hash(head[RootOffset:]), nil
}

// ReadSnapshot is [ReadRootless], and also returns the root that the snapshot states.
func (l *Loader) ReadSnapshot(r io.Reader) (_ Tree, claimed Hash, _ error) {
	claimed, err := readHead(r)
	if err != nil {
		return Tree{}, claimed, err
	}
	runs, err := l.readRuns(func(b *[]byte) error { return readBlock(r, b) })
	if err != nil {
		return Tree{}, claimed, err
	}
	t, err := joinRuns(runs)
	return t, claimed, err
}

var errOrder = fmt.Errorf("%w: its keys are out of order", ErrSnapshot)

// readRuns decodes on all cores the blocks that next gives, up to an empty one.
func (l *Loader) readRuns(next func(block *[]byte) error) ([]run, error) {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	var decoded []*run
	for {
		b := blocks.Get().(*[]byte)
		err := next(b)
		if err == nil {
			err = l.chargePairs(*b)
		}
		if err != nil {
			return nil, errors.Join(err, g.Wait())
		}
		if len(*b) == 0 {
			break
		}
		one := new(run)
		decoded = append(decoded, one)
		g.Go(func() (err error) {
			defer blocks.Put(b)
			*one, err = decode(*b)
			return err
		})
	}
	err := g.Wait()
	runs := make([]run, len(decoded))
	for i, r := range decoded {
		runs[i] = *r
	}
	return runs, err
}

func readBlock(r io.Reader, b *[]byte) error {
	var head [4]byte
	if err := readFull(r, head[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(head[:]))
	if size > maxBlockSize {
		return fmt.Errorf("%w: a block claims %d bytes", ErrSnapshot, size)
	}
	*b = (*b)[:0]
	return readMore(r, b, int(size))
}

// readMore appends so many bytes. Memory grows with those that arrive, not with the length claimed.
func readMore(r io.Reader, b *[]byte, count int) error {
	for end := len(*b) + count; len(*b) < end; {
		have := len(*b)
		step := min(end-have, 2*blockSize)
		*b = slices.Grow(*b, step)[:have+step]
		if err := readFull(r, (*b)[have:]); err != nil {
			return err
		}
	}
	return nil
}

func readFull(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it is cut short", ErrSnapshot)
	}
	return err
}

var errBlock = fmt.Errorf("%w: a block is malformed", ErrSnapshot)

func decode(b []byte) (_ run, err error) {
	s := sketches.Get().(*sketch)
	defer s.free()
	// Another core has read the block. Parsing skips through it, and would wait for each pair in turn.
	const cacheLine = 64
	var warmth byte
	for at := 0; at < len(b); at += cacheLine {
		warmth ^= b[at]
	}
	s.warmth = warmth
	if s.pairs, err = appendPairs(s.pairs, b); err != nil {
		return run{}, err
	}
	return s.finish()
}

// appendPairs appends the pairs of a block, which must ascend.
func appendPairs(pairs []pair, b []byte) ([]pair, error) {
	for len(b) > 0 {
		p, rest, ok := cutPair(b)
		if !ok || !p.key.clean() {
			return pairs, errBlock
		}
		if len(pairs) > 0 && pairs[len(pairs)-1].key.Compare(p.key) >= 0 {
			return pairs, errOrder
		}
		pairs, b = append(pairs, p), rest
	}
	return pairs, nil
}
