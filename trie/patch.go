package trie

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/packing"
)

// A patch is the root that it leads to, blocks, and an empty block. A block is a uint32 length and
// one Zstandard frame of ascending pairs, as in a snapshot. An empty value removes its key, and any
// other is a byte 1 and then the key's value.

// WritePatch writes what turns any tree that differs from t only at these keys, which ascend, into t.
// It returns the weight of the pairs: see [Tree.Weight].
func (t Tree) WritePatch(w io.Writer, keys []Key) (weight int64, err error) {
	root, r := t.Root(), t.Reader()
	out, plain := root[:], []byte(nil)
	for i, k := range keys {
		if value, ok := r.Get(k); ok {
			plain = append(append(appendPairHead(plain, k, 1+len(value)), 1), value...)
		} else {
			plain = appendPairHead(plain, k, 0)
		}
		if len(plain) < blockSize && i < len(keys)-1 {
			continue
		}
		packed := packing.Pack(nil, plain)
		if max(len(plain), len(packed)) > maxBlockSize {
			return 0, fmt.Errorf("a value of about %d bytes is too large for a patch", len(plain))
		}
		out = append(binary.BigEndian.AppendUint32(out, uint32(len(packed))), packed...)
		if _, err := w.Write(out); err != nil {
			return 0, err
		}
		weight += weighPairs(plain)
		out, plain = out[:0], plain[:0]
	}
	_, err = w.Write(append(out, 0, 0, 0, 0))
	return weight, err
}

// weighPairs returns the most weight that the pairs of a block add to a tree.
func weighPairs(block []byte) (weight int64) {
	for p, rest, ok := cutPair(block); ok; p, rest, ok = cutPair(rest) {
		weight += int64(2*(nodeSize+spill(p.key.Bits)) + len(Hash{}) + len(p.value))
	}
	return weight
}

// MaxPatches is the most that may follow one snapshot.
const MaxPatches = 1024

// ReadPatched is ReadSnapshot for one that patches follow. It applies those up to the first that claims the
// root which the snapshot states, and reads not a byte more. If none does, it applies none.
//
// The patches are merged into the snapshot's blocks, so that each node is made and hashed once. Unless
// r can seek, that keeps all of its bytes in memory for a while.
func (l *Loader) ReadPatched(r io.Reader) (_ Tree, claimed Hash, _ error) {
	claimed, err := readHead(r)
	if err != nil {
		return Tree{}, claimed, err
	}
	in := newBlockIndex(r, l)
	base, err := in.skim()
	if err != nil {
		return Tree{}, claimed, err
	}
	patches, err := in.skimPatches(claimed)
	if err != nil {
		return Tree{}, claimed, err
	}
	for _, p := range patches {
		l.Patches = append(l.Patches, p.claimed)
	}
	runs, err := in.merge(base, patches)
	if err != nil {
		return Tree{}, claimed, err
	}
	t, err := joinRuns(runs)
	return t, claimed, err
}

// A blockIndex finds the blocks in a stream, so that they can be read in another order.
type blockIndex struct {
	*Loader
	stream io.Reader
	// file is the stream, if that can seek.
	file seeker
}

type seeker interface {
	io.Seeker
	io.ReaderAt
}

// A lazyBlock returns its bytes once, in buffer's memory if it has to read them.
type lazyBlock func(buffer *[]byte) ([]byte, error)

func newBlockIndex(r io.Reader, l *Loader) *blockIndex {
	in := &blockIndex{Loader: l, stream: r}
	if file, ok := r.(seeker); ok {
		if _, err := file.Seek(0, io.SeekCurrent); err == nil { // it may be a pipe
			in.file = file
		}
	}
	return in
}

// skim passes the blocks up to an empty one.
func (in *blockIndex) skim() (found []lazyBlock, _ error) {
	pass := in.hold
	if in.file != nil {
		pass = in.skip
	}
	for {
		block, size, err := pass()
		if err != nil || size == 0 {
			return found, err
		}
		found = append(found, block)
	}
}

func (in *blockIndex) hold() (_ lazyBlock, size int64, _ error) {
	var held []byte
	err := readBlock(in.stream, &held)
	return func(*[]byte) (b []byte, _ error) {
		b, held = held, nil
		return b, nil
	}, int64(len(held)), cmp.Or(err, in.charge(int64(nodeSize+len(held))))
}

func (in *blockIndex) skip() (_ lazyBlock, size int64, _ error) {
	var head [4]byte
	if err := readFull(in.stream, head[:]); err != nil {
		return nil, 0, err
	}
	size = int64(binary.BigEndian.Uint32(head[:]))
	end, err := in.file.Seek(size, io.SeekCurrent)
	whole := size + int64(len(head))
	return func(buffer *[]byte) ([]byte, error) {
		err := readBlock(io.NewSectionReader(in.file, end-whole, whole), buffer)
		return *buffer, err
	}, size, cmp.Or(err, in.charge(int64(nodeSize)))
}

// skimPatches returns the patches that lead to root. Without any, it leaves a file at the end of the snapshot.
func (in *blockIndex) skimPatches(root Hash) (patches []*patchReader, err error) {
	var start int64
	if in.file != nil {
		start, err = in.file.Seek(0, io.SeekCurrent)
	}
	for err == nil && len(patches) < MaxPatches {
		p := &patchReader{Loader: in.Loader}
		if err = readFull(in.stream, p.claimed[:]); err == nil {
			p.blocks, err = in.skim()
		}
		if patches = append(patches, p); err == nil && p.claimed == root {
			return patches, nil
		}
	}
	if errors.Is(err, ErrSnapshot) { // as a crash leaves it
		err = nil
	}
	if in.Overread = in.file == nil; err == nil && in.file != nil {
		_, err = in.file.Seek(start, io.SeekStart)
	}
	return nil, err
}

// merge builds the tries of the snapshot's blocks on all cores, each with the edits before the next block's first key.
func (in *blockIndex) merge(base []lazyBlock, patches []*patchReader) ([]run, error) {
	var building errgroup.Group
	building.SetLimit(runtime.GOMAXPROCS(0))
	runs := make([][]run, len(base)+1)
	// The first turn has no block, only the edits that come before all of them.
	buffer, block := new([]byte), []byte(nil)
	for i := range runs {
		nextBuffer, next, err := blocks.Get().(*[]byte), []byte(nil), error(nil)
		if i < len(base) {
			next, err = base[i](nextBuffer)
			err = cmp.Or(err, in.chargePairs(next))
		}
		var edits [][]pair
		end, _, bounded := cutPair(next)
		for _, p := range patches {
			if err == nil {
				edits, err = p.appendBefore(edits, end.key, bounded)
			}
		}
		if err != nil {
			return nil, errors.Join(err, building.Wait())
		}
		used, pairs := buffer, block
		building.Go(func() (err error) {
			defer blocks.Put(used)
			runs[i], err = decodeEdited(pairs, slices.Concat(edits...))
			return err
		})
		buffer, block = nextBuffer, next
	}
	err := building.Wait()
	return slices.Concat(runs...), err
}

// decodeEdited is decode for a block with edits, of which the last for each key counts.
func decodeEdited(block []byte, edits []pair) (runs []run, _ error) {
	old, err := appendPairs(make([]pair, 0, len(block)/128), block)
	if err != nil {
		return nil, err
	}
	order := make([]int32, len(edits))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Or(edits[a].key.Compare(edits[b].key), int(b-a)) })
	order = slices.CompactFunc(order, func(a, b int32) bool { return edits[a].key.Compare(edits[b].key) == 0 })

	s := sketches.Get().(*sketch)
	defer s.free()
	for weight := 0; len(old)+len(order) > 0; {
		first := cmp.Compare(len(order), len(old)) // this decides only if one of them is empty
		if len(old) > 0 && len(order) > 0 {
			first = old[0].key.Compare(edits[order[0]].key)
		}
		var p pair
		kept := true
		if first <= 0 {
			p, old = old[0], old[1:]
		}
		if first >= 0 {
			p, order = edits[order[0]], order[1:]
			if kept = len(p.value) > 0; kept {
				p.value = p.value[1:]
			}
		}
		if kept {
			s.pairs, weight = append(s.pairs, p), weight+2*nodeSize+len(p.value)
		}
		if weight >= 2*runWeight || weight > 0 && len(old)+len(order) == 0 {
			r, err := s.finish()
			if err != nil {
				return nil, err
			}
			runs, weight = append(runs, r), 0
		}
	}
	return runs, nil
}

// A patchReader gives a patch's edits in order, and unpacks one block ahead.
type patchReader struct {
	*Loader
	claimed Hash
	blocks  []lazyBlock
	ahead   chan unpacked
	edits   []pair
}

type unpacked struct {
	edits  []pair
	weight int64
	err    error
}

// appendBefore appends the edits that are left, or if bounded those before end.
func (p *patchReader) appendBefore(edits [][]pair, end Key, bounded bool) ([][]pair, error) {
	for {
		count := len(p.edits)
		if bounded {
			count, _ = slices.BinarySearchFunc(p.edits, end, func(e pair, k Key) int { return e.key.Compare(k) })
		}
		edits, p.edits = append(edits, p.edits[:count]), p.edits[count:]
		if p.unpackAhead(); len(p.edits) > 0 || p.ahead == nil {
			return edits, nil
		}
		next := <-p.ahead
		p.edits, p.ahead, p.Patched = next.edits, nil, p.Patched+next.weight
		if err := cmp.Or(next.err, p.charge(next.weight)); err != nil {
			return nil, err
		}
	}
}

func (p *patchReader) unpackAhead() {
	if p.ahead != nil || len(p.blocks) == 0 {
		return
	}
	limit := int64(maxBlockSize)
	if p.MaxWeight > 0 { // each patch has a block that is not charged yet
		limit = min(limit, max(p.MaxWeight/MaxPatches, 2*blockSize))
	}
	block, ahead := p.blocks[0], make(chan unpacked, 1)
	p.blocks, p.ahead = p.blocks[1:], ahead
	go func() { ahead <- unpack(block, int(limit)) }()
}

func unpack(block lazyBlock, limit int) unpacked {
	buffer := blocks.Get().(*[]byte)
	defer blocks.Put(buffer)
	packed, err := block(buffer)
	if err != nil {
		return unpacked{err: err}
	}
	plain, err := packing.Unpack(nil, packed, limit)
	if err != nil {
		return unpacked{err: errors.Join(errBlock, err)}
	}
	edits, err := appendPairs(make([]pair, 0, len(plain)/128), plain)
	return unpacked{edits, weighPairs(plain), err}
}
