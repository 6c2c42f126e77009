package trie

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
)

// An indexed tree is indexedMagic, the pairs of each stored node, an index, and the index's uint64 length
// and uint32 CRC-32C. The index has the other nodes and the stored ones, in preorder. Each is
//
//	form  one byte: indexedStored, or else the parts of a node's hash
//	key   a uvarint count of bits, and the bytes
//	hash
//	rest  for a stored node the uvarint size and the CRC-32C of its pairs; for any other its value, if any, after its length
//
// Version 2 has two more forms of stored node, which need a Reference. An extent of that is a uvarint offset, a size and a CRC-32C.
// The rest of indexedShared is the extent that has its pairs. That of indexedDiffering is the size and the CRC-32C of
// a delta (delta.go), which lies in the place of its pairs, their uvarint size, and the extent of the old bytes.
const (
	indexedMagic     = "cadastre trie indexed v1\n"
	indexedMagicV2   = "cadastre trie indexed v2\n"
	indexedStored    = 8
	indexedShared    = 9
	indexedDiffering = 11 // 10 was another coding, and is refused
	trailerSize      = 8 + 4
)

// WriteIndexed writes t for OpenIndexed.
func (t Tree) WriteIndexed(w io.Writer) error { return new(indexer).write(w, indexedMagic, t) }

// WriteIndexed writes what File lacks of t, for [Reference.OpenIndexed].
func (r Reference) WriteIndexed(w io.Writer, t Tree) error {
	return (&indexer{reference: r}).write(w, indexedMagicV2, t)
}

// WriteAsReference is [Reference.WriteIndexed] for a new File, which is given all of t's pairs.
func (t Tree) WriteAsReference(w io.Writer, file Storage) error {
	return (&indexer{fresh: file}).write(w, indexedMagicV2, t)
}

func (x *indexer) write(w io.Writer, magic string, t Tree) error {
	x.out = bufio.NewWriterSize(w, 4*blockSize)
	_, _ = x.out.WriteString(magic) // Flush reports any error
	if err := x.add(t.root); err != nil {
		return err
	}
	trailer := binary.BigEndian.AppendUint64(nil, uint64(len(x.index)))
	_, _ = x.out.Write(x.index)
	_, _ = x.out.Write(binary.BigEndian.AppendUint32(trailer, crc32.Checksum(x.index, castagnoli)))
	return x.out.Flush()
}

type indexer struct {
	reference Reference
	// fresh, unless nil, takes the pairs.
	fresh Storage

	out                *bufio.Writer
	index, pairs, kept []byte
}

func (x *indexer) add(n *node) (err error) {
	if n == nil {
		return nil
	}
	form := len(x.index)
	x.index = binary.AppendUvarint(append(x.index, 0), uint64(n.bits))
	x.index = append(append(x.index, n.key().Bytes...), n.hash[:]...)
	if n.flags&stored != 0 || n.weight <= maxPack {
		return x.addStored(n, form)
	}
	var m message
	n.asLoose().writeMessage(&m)
	x.index[form] = m[0]
	if n.flags&valued != 0 {
		x.index = codec.AppendBytes(x.index, n.value())
	}
	if err := x.add(n.child(0)); err != nil {
		return err
	}
	return x.add(n.child(1))
}

func (x *indexer) addStored(n *node, form int) error {
	p, err := x.place(n)
	switch {
	case err != nil:
		return err
	case len(x.kept) == 0:
		x.index = p.kept.appendTo(x.index)
		x.index[form] = indexedShared
	case p.like != nil:
		x.index = p.like.appendTo(binary.AppendUvarint(p.kept.appendSum(x.index), uint64(p.size)))
		x.index[form] = indexedDiffering
	default:
		x.index = p.kept.appendSum(x.index)
		x.index[form] = indexedStored
	}
	_, err = x.out.Write(x.kept)
	return err
}

// place sets x.kept to what the indexed tree itself must have of a subtree's pairs.
func (x *indexer) place(n *node) (p place, err error) {
	x.kept = x.kept[:0]
	switch {
	case n.flags&stored == 0:
		x.pairs = n.appendSubtree(x.pairs[:0])
	case x.reference.partOf(&n.asStored().place) == nil:
		if x.pairs, err = n.asStored().appendPairs(x.pairs[:0]); err != nil {
			return p, err
		}
	default:
		if p = n.asStored().place; p.like != nil {
			x.kept, err = p.kept.appendBytes(x.kept)
		}
		return p, err
	}
	if x.fresh != nil {
		offset, err := x.fresh.Append(x.pairs)
		return place{kept: extentOf(x.pairs, x.fresh, offset)}, err
	}
	x.kept, p = x.reference.encode(x.kept, n.key(), x.pairs)
	return p, nil
}

func (e *extent) appendSum(index []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(index, uint64(e.size)), e.checksum)
}

func (e *extent) appendTo(index []byte) []byte {
	return e.appendSum(binary.AppendUvarint(index, uint64(e.offset)))
}

// OpenIndexed returns the tree that WriteIndexed wrote as the size bytes of file. It reads only
// the index and hashes nothing, so it notices damage but trusts the writer. The tree reads the
// rest as from a Storage: see Check.
func OpenIndexed(file io.ReaderAt, size int64) (Tree, error) {
	return Reference{}.OpenIndexed(file, size)
}

// OpenIndexed is [OpenIndexed] for a tree that was written against File.
func (r Reference) OpenIndexed(file io.ReaderAt, size int64) (Tree, error) {
	index, err := readIndex(file, size)
	if err != nil || len(index) == 0 {
		return Tree{}, err
	}
	x := indexReader{Reader: codec.NewReader(index), storage: file, reference: r.File, offset: int64(len(indexedMagic))}
	root := x.node(0)
	if err := x.Finish(); err != nil {
		return Tree{}, fmt.Errorf("%w: its index is malformed: %w", ErrSnapshot, err)
	}
	if root.flags&stored != 0 {
		root, err = root.asStored().read()
	}
	return Tree{root}, err
}

func readIndex(file io.ReaderAt, size int64) ([]byte, error) {
	damaged := fmt.Errorf("%w: it is not an indexed tree, or its index is damaged", ErrSnapshot)
	read := func(offset, length int64) ([]byte, error) {
		b := make([]byte, length)
		return b, readFull(io.NewSectionReader(file, offset, length), b)
	}
	room := size - int64(len(indexedMagic)) - trailerSize
	if room < 0 {
		return nil, damaged
	}
	magic, noMagic := read(0, int64(len(indexedMagic)))
	trailer, noTrailer := read(size-trailerSize, trailerSize)
	if err := errors.Join(noMagic, noTrailer); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint64(trailer)
	if string(magic) != indexedMagic && string(magic) != indexedMagicV2 || length > uint64(room) {
		return nil, damaged
	}
	index, err := read(size-trailerSize-int64(length), int64(length))
	if err == nil && crc32.Checksum(index, castagnoli) != binary.BigEndian.Uint32(trailer[8:]) {
		return nil, damaged
	}
	return index, err
}

type indexReader struct {
	codec.Reader
	storage, reference io.ReaderAt
	offset             int64
}

func (x *indexReader) place(form byte) (p place) {
	if form == indexedShared {
		p.kept = x.referred()
	} else {
		p.kept = x.extent(x.storage, x.offset)
		x.offset += int64(p.kept.size)
	}
	if p.size = p.kept.size; form == indexedDiffering {
		p.size = uint32(min(x.Uint(), maxPack))
		p.like = new(x.referred())
	}
	return p
}

func (x *indexReader) referred() extent {
	if x.reference == nil {
		x.Fail(errors.New("it needs the file that it was written against"))
	}
	return x.extent(x.reference, int64(min(x.Uint(), math.MaxInt64/2)))
}

func (x *indexReader) extent(storage io.ReaderAt, offset int64) extent {
	size := min(x.Uint(), 2*maxPack) // compressing may add a little
	var checksum [4]byte
	copy(checksum[:], x.Take(uint64(len(checksum))))
	return extent{storage, offset, uint32(size), binary.BigEndian.Uint32(checksum[:])}
}

// node reads a subtree whose key has at least so many bits. It returns nil once the reader has failed.
func (x *indexReader) node(least uint64) *node {
	form, bits := x.Byte(), x.Uint()
	if form == 0 || form > indexedShared && form != indexedDiffering || bits < least || bits > MaxKeyBits {
		x.Fail(errors.New("a node has no form, or its key is out of place"))
		return nil
	}
	var key [maxKeyBytes]byte
	copy(key[:], x.Take((bits+7)/8))
	k, hash := Key{key[:], int(bits)}, x.Hash()
	if form >= indexedStored {
		return &newStored(k, hash, x.place(form)).node
	}
	n := newFork(k)
	if form&1 != 0 {
		n.setValue(k, [][]byte{x.Bytes()})
	}
	for side := range n.below {
		if form&(2<<side) != 0 {
			n.below[side] = x.node(bits + 1)
		}
	}
	n.hash, n.weight = hash, math.MaxUint16
	n.flags |= hashed | shared
	return &n.node
}

// Check reads every stored node, on all cores, and returns the error with which reading one would panic.
func (t Tree) Check() error {
	const together = 1 << 10
	groups := slices.Collect(slices.Chunk(appendStored(nil, t.root), together))
	return parallelErr(len(groups), func(i int) (err error) {
		var pairs []byte
		for _, s := range groups[i] {
			if pairs, err = s.appendPairs(pairs[:0]); err != nil {
				return err
			}
		}
		return nil
	})
}

func appendStored(list []*storedNode, n *node) []*storedNode {
	switch {
	case n == nil || n.weight < math.MaxUint16:
		return list
	case n.flags&stored != 0:
		return append(list, n.asStored())
	}
	return appendStored(appendStored(list, n.child(0)), n.child(1))
}
