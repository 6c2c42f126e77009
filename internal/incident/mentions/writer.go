package mentions

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// A Writer notes chunks as a replay scans them. It is safe for concurrent use.
type Writer struct {
	dir      string
	hash     Hasher
	builders sync.Pool

	mu  sync.Mutex
	err error
}

// NewWriter adds to the notes in an audit's directory, or begins them afresh.
func NewWriter(dir string, hash Hasher, afresh bool) *Writer {
	w := &Writer{dir: dir, hash: hash, builders: sync.Pool{New: func() any { return new(builder) }}}
	if afresh {
		w.err = durable.RemoveAll(filepath.Join(dir, Dir))
	}
	return w
}

// Err is why some chunk could not be noted.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Add notes a chunk that has all its entries.
func (w *Writer) Add(c *stage.Chunk) {
	if c.End-c.First != stage.ChunkSize {
		return
	}
	chunk := c.First / stage.ChunkSize
	hash, whole := w.hash(chunk)
	if !whole {
		return
	}
	b := w.builders.Get().(*builder)
	defer w.builders.Put(b)
	b.gather(c)
	body := append(binary.AppendUvarint([]byte{version}, chunk), hash[:]...)
	body = append(codec.AppendBytes(body, b.filter()), b.spans...)
	note := binary.LittleEndian.AppendUint32(codec.AppendBytes(nil, body), crc32.Checksum(body, castagnoli))

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = appendTo(path(w.dir, chunk), note)
	}
}

// appendTo does not wait for the disk: a note that a crash spoils fails its checksum.
func appendTo(path string, note []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(note)
	return errors.Join(err, f.Close())
}

// A builder gathers one chunk's mentions at a time.
type builder struct {
	keys  []uint64 // their hashes
	spans []byte
	// words has a bit for each of the chunk's words that a tuple names.
	words   []uint64
	decoder entry.Decoder
	change  entry.Change
}

func (b *builder) gather(c *stage.Chunk) {
	b.keys, b.spans = b.keys[:0], b.spans[:0]
	b.words = append(b.words[:0], make([]uint64, len(c.Words)/stage.WordSize/64+1)...)
	for i := range c.Records {
		batch := &c.Records[i]
		for j := range batch.Tuples {
			if t := &batch.Tuples[j]; t.Shape != stage.NoShape {
				b.words[t.Word/64] |= 1 << (t.Word % 64)
			}
		}
		b.addEntries(batch.Whole)
	}
	for i, some := range b.words {
		for ; some != 0; some &= some - 1 {
			word := c.Words[(64*i+bits.TrailingZeros64(some))*stage.WordSize:]
			b.keys = append(b.keys, hashKey(word[len(entry.HolderID{}):]))
		}
	}
	b.addEntries(c.Ordered)
	for i := range c.Routines.List {
		r := &c.Routines.List[i]
		for _, key := range c.Routines.Signers(r) {
			b.keys = append(b.keys, hashKey(key[:]))
		}
		if r.Code == entry.CodeTransfer {
			var numbers number.Range
			r.Shape.Restore(r.Numbers, &numbers)
			b.addSpan(spanOf(numbers))
		}
	}
}

func (b *builder) addEntries(list stage.Entries) {
	var e stage.Entry
	for len(list) > 0 {
		list = list.Cut(&e)
		for key := range slices.Chunk(e.Keys, len(sig.PublicKey{})) {
			b.keys = append(b.keys, hashKey(key))
		}
		if entry.TypeOf(e.Bytes) == entry.TypeImport {
			b.addSpan(0, math.MaxUint64) // it may name thousands
		}
		if code := entry.CodeOf(e.Bytes); code != entry.CodeTransfer && code != entry.CodeAddNumbers {
			continue
		}
		if _, err := b.decoder.Decode(e.Bytes, &b.change); err == nil {
			numbers, _ := entry.Addresses(b.change.Op)
			b.addSpan(spanOf(numbers))
		}
	}
}

func (b *builder) addSpan(first, last uint64) {
	b.spans = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b.spans, first), last)
}

func (b *builder) filter() keyFilter {
	f := make(keyFilter, len(b.keys)*bitsPerKey/8+1)
	for _, hash := range b.keys {
		f.add(hash)
	}
	return f
}
