package roots

import (
	"slices"
	"sync"
	"unsafe"

	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/trie"
)

// Writes are those that one goroutine made, in order. They keep only the hashes of their values.
type Writes struct {
	// Batch is the number of the one that the next write is in. It may only go up.
	Batch int

	list   []write
	keys   []byte
	hashes []Hash
	// unhashed are the values in data, which the next hashes are of.
	unhashed []multihash.Extent
	data     []byte
	hasher   *multihash.Hasher
}

type write struct {
	// value is the place of its hash plus one, or 0 for a deletion.
	key, value, batch uint32
	bits              uint16
}

var spareWrites = sync.Pool{New: func() any {
	return &Writes{data: make([]byte, multihash.Margin), hasher: new(multihash.Hasher)}
}}

// NewWrites returns an empty list, at batch 0.
func NewWrites() *Writes { return spareWrites.Get().(*Writes) }

// Release lets another list have the memory of one that has been flushed.
func (w *Writes) Release() {
	const usualSize = 2 << 20 // an import's are far larger
	if w.Batch, w.list, w.keys, w.hashes = 0, w.list[:0], w.keys[:0], w.hashes[:0]; w.Memory() <= usualSize {
		spareWrites.Put(w)
	}
}

// Expect makes room for about so many writes. Growing by appends would touch five times the memory.
func (w *Writes) Expect(count int) {
	const usualKey = 12
	if cap(w.list) < count {
		count += count / 4
		w.list, w.hashes, w.keys = slices.Grow(w.list, count), slices.Grow(w.hashes, count), slices.Grow(w.keys, usualKey*count)
	}
}

// Len is the number of writes.
func (w *Writes) Len() int { return len(w.list) }

// Memory is about the bytes that they take.
func (w *Writes) Memory() int {
	return cap(w.list)*int(unsafe.Sizeof(write{})) + cap(w.keys) + cap(w.hashes)*len(Hash{}) + cap(w.data)
}

func (w *Writes) add(k trie.Key, value int) {
	w.list = append(w.list, write{uint32(len(w.keys)), uint32(value), uint32(w.Batch), uint16(k.Bits)})
	w.keys = append(w.keys, k.Bytes[:(k.Bits+7)/8]...)
	if k.Bits%8 != 0 {
		w.keys[len(w.keys)-1] &= 0xff << (8 - k.Bits%8)
	}
}

// Put gives a key of up to 96 bytes a value.
func (w *Writes) Put(k trie.Key, value []byte) {
	const together, mostBytes = 128, 64 << 10
	start := len(w.data)
	w.data = append(w.data, value...)
	w.unhashed = append(w.unhashed, multihash.Extent{Start: uint32(start), End: uint32(len(w.data))})
	w.add(k, len(w.hashes)+len(w.unhashed))
	if len(w.unhashed) == together || len(w.data) > mostBytes {
		w.Flush()
	}
}

// Delete removes a key, if it is there.
func (w *Writes) Delete(k trie.Key) { w.add(k, 0) }

// Flush hashes the last values. Call it before a Window takes the writes.
func (w *Writes) Flush() {
	done := len(w.hashes)
	w.hashes = slices.Grow(w.hashes, len(w.unhashed))[:done+len(w.unhashed)]
	w.data = slices.Grow(w.data, multihash.Margin)
	w.hasher.Sum(w.hashes[done:], "", w.data[:len(w.data)+multihash.Margin], w.unhashed)
	w.unhashed, w.data = w.unhashed[:0], w.data[:multihash.Margin]
}

// A Window is the writes of some consecutive batches. The zero Window is empty.
type Window struct {
	lists []windowList
	count int
	// sorted is nil until Sort is called.
	sorted *group
}

type windowList struct {
	*Writes
	first uint32
}

// Add takes over some writes, whose batch 0 is the window's batch first. They come after those
// that it has to the same keys, and so may be in no earlier batch than those.
func (w *Window) Add(writes *Writes, first int) {
	w.lists, w.count = append(w.lists, windowList{writes, uint32(first)}), w.count+writes.Len()
}

// IsFull reports whether it is time to apply the window, which is meant for so many writes.
func (w *Window) IsFull(writes int) bool { return w.count >= writes || len(w.lists) >= 1<<10 }

var spareGroups = sync.Pool{New: func() any { return new(group) }}

// Sort does the part of Tree.Apply that needs no tree and only one core, so that it can overlap the window before. No Add may follow.
func (w *Window) Sort() {
	if w.sorted == nil {
		all := spareGroups.Get().(*group)
		all.refs, all.spare = w.appendRefs(all.refs[:0]), slices.Grow(all.spare[:0], w.count)[:w.count]
		all.sort()
		w.sorted = all
	}
}

func (w *Window) reset() {
	spareGroups.Put(w.sorted)
	for _, l := range w.lists {
		l.Release()
	}
	*w = Window{}
}

// A ref stands for a write while those are sorted, and has eight bytes of its key.
type ref struct {
	word       uint64
	place      uint32
	list, bits uint16
}

func (w *Window) appendRefs(refs []ref) []ref {
	refs = slices.Grow(refs, w.count)
	for n, l := range w.lists {
		keys := append(l.keys, make([]byte, 8)...)
		for i, write := range l.list {
			word := wordOf(keys[write.key:], 0) &^ (^uint64(0) >> write.bits)
			refs = append(refs, ref{word, uint32(i), uint16(n), write.bits})
		}
	}
	return refs
}

func (w *Window) keyAt(r ref) []byte {
	l := w.lists[r.list]
	return l.keys[l.list[r.place].key:][:(r.bits+7)/8]
}

// valueAt returns the hash of a write's value, or nil, and the time from which it holds, as in a version.
func (w *Window) valueAt(r ref) (value *Hash, from uint32) {
	l := w.lists[r.list]
	write := &l.list[r.place]
	if write.value != 0 {
		value = &l.hashes[write.value-1]
	}
	return value, l.first + write.batch + 1
}
