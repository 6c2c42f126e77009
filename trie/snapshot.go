package trie

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
)

// ErrSnapshot is wrapped by the errors that report a damaged snapshot.
var ErrSnapshot = errors.New("invalid snapshot")

var blocks = sync.Pool{New: func() any { return new([]byte) }}

// WriteSnapshot writes all of t to w, in large writes.
func (t Tree) WriteSnapshot(w io.Writer) error {
	root := t.Root()
	_, err := w.Write(append([]byte(snapshotMagic), root[:]...))

	// Each block has its own channel, and the channels queue in order.
	queue := make(chan chan *[]byte, 2*runtime.GOMAXPROCS(0))
	go func() {
		defer close(queue)
		cut(t.root, func(pieces []piece) {
			out := make(chan *[]byte, 1)
			queue <- out
			go func() { out <- encode(pieces) }()
		})
	}()
	for out := range queue {
		b := <-out
		if err == nil && len(*b) > maxBlockSize {
			err = fmt.Errorf("a value of about %d bytes is too large for a snapshot", len(*b))
		}
		if err == nil {
			_, err = w.Write(*b)
		}
		blocks.Put(b)
	}
	if err == nil {
		_, err = w.Write(make([]byte, 4))
	}
	return err
}

// A piece is a subtree, or only the value at its top.
type piece struct {
	n       *node
	topOnly bool
}

// cut divides a tree into blocks of about one weight, in key order, however lopsided it is.
func cut(root *node, block func([]piece)) {
	var pieces []piece
	var weight int
	add := func(p piece, more int) {
		if pieces, weight = append(pieces, p), weight+more; weight >= 2*blockSize {
			block(pieces)
			pieces, weight = nil, 0
		}
	}
	var walk func(n *node)
	walk = func(n *node) {
		switch {
		case n == nil:
		case n.weight < math.MaxUint16:
			add(piece{n: n}, int(n.weight))
		default:
			if n.flags&valued != 0 {
				add(piece{n, true}, nodeSize+len(n.data))
			}
			walk(n.child[0])
			walk(n.child[1])
		}
	}
	if walk(root); len(pieces) > 0 {
		block(pieces)
	}
}

func encode(pieces []piece) *[]byte {
	b := blocks.Get().(*[]byte)
	*b = append((*b)[:0], 0, 0, 0, 0)
	for _, p := range pieces {
		r := Reader{root: p.n}
		r.Scan(Key{}, Key{}, func(k Key, value []byte) bool {
			*b = append(binary.BigEndian.AppendUint16(*b, uint16(k.Bits)), k.Bytes...)
			*b = append(binary.BigEndian.AppendUint32(*b, uint32(len(value))), value...)
			return !p.topOnly
		})
	}
	binary.BigEndian.PutUint32(*b, uint32(len(*b)-4))
	return b
}

// ReadSnapshot reads one snapshot, and not a byte more. It recomputes every
// hash, so the tree's Root is true to its content. The caller must still
// compare it with a root that it trusts.
func ReadSnapshot(r io.Reader) (Tree, error) {
	head := make([]byte, len(snapshotMagic)+len(Hash{}))
	if err := readFull(r, head); err != nil {
		return Tree{}, err
	}
	if string(head[:len(snapshotMagic)]) != snapshotMagic {
		return Tree{}, fmt.Errorf("%w: it does not start with %q", ErrSnapshot, snapshotMagic)
	}
	runs, err := readRuns(r)
	if err != nil {
		return Tree{}, err
	}
	var x Txn
	for i, run := range runs {
		if i > 0 && runs[i-1].last.Compare(run.first) >= 0 {
			return Tree{}, errOrder
		}
		x.root = join(x.root, run.root)
	}
	t := x.Commit()
	if want := Hash(head[len(snapshotMagic):]); t.Root() != want {
		return Tree{}, fmt.Errorf("%w: it hashes to %x but claims %x", ErrSnapshot, t.Root(), want)
	}
	return t, nil
}

var errOrder = fmt.Errorf("%w: its keys are out of order", ErrSnapshot)

// A run is the trie of one block's pairs.
type run struct {
	root        *node
	first, last Key
}

func readRuns(r io.Reader) ([]*run, error) {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	var runs []*run
	for {
		b := blocks.Get().(*[]byte)
		if err := readBlock(r, b); err != nil || len(*b) == 0 {
			return runs, errors.Join(err, g.Wait())
		}
		next := new(run)
		runs = append(runs, next)
		g.Go(func() error {
			defer blocks.Put(b)
			return next.decode(*b)
		})
	}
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
	// Memory grows with the bytes that arrive, not with the length claimed.
	for *b = (*b)[:0]; len(*b) < int(size); {
		have := len(*b)
		step := min(int(size)-have, 2*blockSize)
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

func (r *run) decode(b []byte) error {
	s := sketches.Get().(*sketch)
	defer sketches.Put(s)
	s.reset()
	for len(b) > 0 {
		if len(b) < 2 {
			return errBlock
		}
		bits := int(binary.BigEndian.Uint16(b))
		end := 2 + byteLen(bits)
		if bits > MaxKeyBits || len(b) < end+4 {
			return errBlock
		}
		k, size, rest := Key{b[2:end], bits}, binary.BigEndian.Uint32(b[end:]), b[end+4:]
		if !k.clean() || uint64(size) > uint64(len(rest)) {
			return errBlock
		}
		if len(s.spine) == 0 {
			r.first = k
		} else if r.last.Compare(k) >= 0 {
			return errOrder
		}
		s.add(k, rest[:size])
		r.last, b = k, rest[size:]
	}
	r.root = s.finish()
	r.first.Bytes, r.last.Bytes = slices.Clone(r.first.Bytes), slices.Clone(r.last.Bytes)
	return nil
}
