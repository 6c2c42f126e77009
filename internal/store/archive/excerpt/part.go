package excerpt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// A part ends once it has PartEntries, or they take PartBytes, so that one crosses the slowest link in seconds.
	PartEntries, PartBytes = 1024, 256 << 10
	// mostBytes is above what such a part takes, with its last entry and its proof.
	mostBytes = 1 << 20
)

// KeepAlive may stand between parts, and says nothing.
const KeepAlive = "\x00\x00\x00\x00"

// BufferingHeader is "no" on a reply. Otherwise nginx spools up to a gigabyte to its disk for each reader
// that takes nothing. If it asks in HTTP/1.0, it also holds back keep-alives until the reader gives up.
const BufferingHeader = "X-Accel-Buffering"

// An Entry is one of the log's.
type Entry struct {
	Index uint64
	Bytes []byte
}

// A Part is the wanted entries of a span, in order. That each is in the tree is proven, and that none is missing is not.
type Part struct {
	Span
	Entries []Entry
	// OnlyIndexes says that the entries have no bytes, and so no proof.
	OnlyIndexes bool
}

// One holder's entries repeat its id, its keys and the epoch's context, which are nearly half of their bytes.
var (
	packers = sync.Pool{New: func() any {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithNoEntropyCompression(true), zstd.WithWindowSize(PartBytes)) // These options are valid.
		return z
	}}
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostBytes)) // These options are valid.
		return z
	})
)

// Append adds the part to a reply, with its proof in t's first size entries.
func (p Part) Append(b []byte, t merkle.Tree, size uint64) (_ []byte, err error) {
	start := len(b)
	b = p.append(append(b, KeepAlive...))
	var plain []byte
	next := p.First
	for _, e := range p.Entries {
		if plain, next = binary.AppendUvarint(plain, e.Index-next), e.Index+1; !p.OnlyIndexes {
			plain = codec.AppendBytes(plain, e.Bytes)
		}
	}
	switch {
	case len(p.Entries) == 0:
	case p.OnlyIndexes:
		b = append(codec.AppendBytes(b, ""), plain...)
	default:
		z := packers.Get().(*zstd.Encoder)
		defer packers.Put(z)
		b = codec.AppendBytes(b, z.EncodeAll(plain, make([]byte, 0, len(plain))))
		if b, err = prove(b, t, Span{0, size}, p.Entries); err != nil {
			return nil, err
		}
	}
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-len(KeepAlive)))
	return b, nil
}

// split divides a subtree as RFC 6962 does, and the entries in it.
func split(s Span, entries []Entry) (left, right Span, ofLeft, ofRight []Entry) {
	mid := s.First + 1<<(bits.Len64(s.End-s.First-1)-1)
	n := sort.Search(len(entries), func(i int) bool { return entries[i].Index >= mid })
	return Span{s.First, mid}, Span{mid, s.End}, entries[:n], entries[n:]
}

// prove appends, from left to right, the hash of each largest subtree of s that has none of the entries.
func prove(b []byte, t merkle.Tree, s Span, entries []Entry) (_ []byte, err error) {
	switch count := s.End - s.First; {
	case len(entries) == 0 && count&(count-1) == 0:
		h, err := t.Hash(bits.TrailingZeros64(count), s.First/count)
		return append(b, h[:]...), err
	case len(entries) == 0:
		edge, err := merkle.EdgeOf(t, s.First, s.End)
		h := edge.Root()
		return append(b, h[:]...), err
	case count == 1:
		return b, nil
	}
	left, right, ofLeft, ofRight := split(s, entries)
	if b, err = prove(b, t, left, ofLeft); err != nil {
		return nil, err
	}
	return prove(b, t, right, ofRight)
}

// hashOf returns that of s, if it has the entries, and otherwise the subtrees of a proof.
func hashOf(s Span, entries []Entry, proof *codec.Reader) merkle.Hash {
	switch {
	case len(entries) == 0:
		return proof.Hash()
	case s.End-s.First == 1:
		return merkle.Leaf(entries[0].Bytes)
	}
	left, right, ofLeft, ofRight := split(s, entries)
	return merkle.Node(hashOf(left, ofLeft, proof), hashOf(right, ofRight, proof))
}

// ReadPart returns the next of a reply, if its entries are in the tree or it has OnlyIndexes. At the reply's end it returns io.EOF.
func ReadPart(reply io.Reader, tree checkpoint.Tree) (p Part, _ error) {
	var length uint32
	for length == 0 {
		if err := binary.Read(reply, binary.BigEndian, &length); err != nil {
			return p, err
		}
	}
	if length > mostBytes {
		return p, fmt.Errorf("a part of its excerpt has %d bytes, over the limit of %d", length, mostBytes)
	}
	b := make([]byte, length)
	if _, err := io.ReadFull(reply, b); err != nil {
		return p, fmt.Errorf("its excerpt ends within a part: %w", errors.Join(io.ErrUnexpectedEOF, err))
	}
	r := codec.NewReader(b)
	if p.Span = readSpan(&r, tree.Size); r.Len() > 0 && !p.IsEmpty() && p.End <= tree.Size {
		if packed := r.Bytes(); len(packed) == 0 {
			p.OnlyIndexes = true
			p.readEntries(&r)
		} else if err := p.unpack(packed); err != nil {
			r.Fail(err)
		} else if hashOf(Span{0, tree.Size}, p.Entries, &r) != tree.Root {
			r.Fail(errors.New("they are not the log's"))
		}
	}
	if err := r.Finish(); err != nil {
		return Part{}, fmt.Errorf("what it gave as entries from %d: %w", p.First, err)
	}
	return p, nil
}

func (p *Part) unpack(packed []byte) error {
	plain, err := unpacker().DecodeAll(packed, nil)
	if err != nil {
		return err
	}
	r := codec.NewReader(plain)
	p.readEntries(&r)
	return r.Finish()
}

func (p *Part) readEntries(r *codec.Reader) {
	for next := p.First; r.Len() > 0; {
		gap, logged := r.Uint(), []byte(nil)
		if !p.OnlyIndexes {
			logged = r.Bytes()
		}
		if gap >= p.End-next || len(p.Entries) == PartEntries || len(logged) > segment.MaxEntry {
			r.Fail(errors.New("they are too many, or beyond their span"))
			return
		}
		p.Entries, next = append(p.Entries, Entry{next + gap, logged}), next+gap+1
	}
}
