package roots

import (
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/trie"
)

// Each write is encoded as how many batches it comes after the one before, twice the bits of its key
// and one more if it has a value, the key, and then any value's hash.

// Append appends writes that have been flushed, for a tree on another machine.
func (w *Writes) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(w.list)))
	var batch uint32
	for _, write := range w.list {
		b = binary.AppendUvarint(b, uint64(write.batch-batch))
		b = binary.AppendUvarint(b, uint64(write.bits)<<1|uint64(min(1, write.value)))
		b, batch = append(b, w.keys[write.key:][:(write.bits+7)/8]...), write.batch
		if write.value != 0 {
			b = append(b, w.hashes[write.value-1][:]...)
		}
	}
	return b
}

// ReadWrites returns those that Append wrote. They do not alias b.
func ReadWrites(b []byte) (*Writes, error) {
	r, w := codec.NewReader(b), NewWrites()
	count := r.Count(2)
	w.Expect(count)
	for range count {
		w.Batch += int(r.Uint())
		head, value := r.Uint(), 0
		const mostBits = 8 * longestKey
		bits := head >> 1
		key := r.Take((bits + 7) / 8)
		if bits > mostBits || 8*uint64(len(key)) < bits {
			return nil, errors.New("the key of a write is too long, or cut short")
		}
		if head&1 != 0 {
			w.hashes = append(w.hashes, r.Hash())
			value = len(w.hashes)
		}
		w.add(trie.Key{Bytes: key, Bits: int(bits)}, value)
	}
	return w, r.Finish()
}
