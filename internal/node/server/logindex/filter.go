package logindex

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"sort"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
)

// A filter is a superset of what one chunk's entries name. Hashing would lose
// the order that overlap needs, so it is the spans themselves, sorted, and
// rounded outwards just enough to fit.
//
//	magic, the chunk's hash, blocks, CRC-32C of all that
//	block = keyspace, shift, order, uint first, uint last-first, bytes codes
//
// Within a block, a cell is (key-first)>>shift. The codes are Exp-Golomb: for
// each run of cells, the gap before it in the block's order, then its length
// less one in order 0.
const (
	magic = "cadastre history filter 2\n"
	// filterBytes is the most that the codes take, or fineBytes in a fine
	// filter, and spanBits the most for a span.
	filterBytes = segment.ChunkSize * 13 / 16
	fineBytes   = segment.ChunkSize * 3 / 2
	spanBits    = 16
	blockSpans  = 256
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A span is keys in one keyspace: a family of numbers, or 0 for holders. Keys have
// 62 bits, so that no sum overflows.
type span struct {
	keyspace    byte
	first, last uint64
}

func spanOf(s history.Subject) span {
	switch r := s.Range; r.Family {
	case 0:
		return holderSpan(s.Holder[:])
	case number.IPv6:
		return span{byte(r.Family), r.First.Hi >> 2, r.Last.Hi >> 2}
	default:
		return span{byte(r.Family), r.First.Lo, r.Last.Lo}
	}
}

func holderSpan(id []byte) span {
	key := binary.BigEndian.Uint64(id) >> 2
	return span{0, key, key}
}

// inBlock is s in the keyspace of its own that each of a chunk's log blocks has.
func (s span) inBlock(index uint64) span {
	block := byte(index % segment.ChunkSize / segment.BlockSize)
	return span{8 + 4*block + (s.keyspace+2)/3 + s.keyspace/6, s.first, s.last} // keyspaces 0, 1, 4 and 6 become 0 to 3
}

// appendHulls appends, for each keyspace of a log block's union, one span around it
// all. An import is sorted and bulky, so these spare a search most of its blocks.
func appendHulls(hulls, block []span, index uint64) []span {
	for i, s := range block {
		if i > 0 && s.keyspace == block[i-1].keyspace {
			hulls[len(hulls)-1].last = s.last
		} else {
			hulls = append(hulls, s.inBlock(index))
		}
	}
	return hulls
}

// encodeFilter takes a union, and the most bytes for its codes.
func encodeFilter(chunk merkle.Hash, spans []span, room int) []byte {
	b := append([]byte(magic), chunk[:]...)
	for total := len(spans); len(spans) > 0; {
		// With too many spans for a few bits each, larger blocks keep the headers small.
		n := min(len(spans), max(blockSpans, total/blockSpans))
		n = sort.Search(n, func(i int) bool { return spans[i].keyspace != spans[0].keyspace })
		b = appendBlock(b, spans[:n], min(n*spanBits, n*room*8/total))
		spans = spans[n:]
	}
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// appendBlock uses the finest cells that fit in room bits.
func appendBlock(b []byte, spans []span, room int) []byte {
	first := spans[0].first
	last := spans[len(spans)-1].last
	var gaps, lengths []uint64
	var order int
	size := func(shift int) (total int) {
		gaps, lengths = gaps[:0], lengths[:0]
		var end uint64 // the cell after the last run
		for i, s := range spans {
			from, to := (s.first-first)>>shift, (s.last-first)>>shift+1
			if i > 0 && from <= end {
				lengths[len(lengths)-1] += to - end
			} else {
				gaps, lengths = append(gaps, from-end), append(lengths, to-from-1)
			}
			end = to
		}
		widths := 0
		for _, gap := range gaps {
			widths += bits.Len64(gap)
		}
		order = widths / len(gaps)
		for i, gap := range gaps {
			total += codeBits(gap, order) + codeBits(lengths[i], 0)
		}
		return total
	}
	shift := sort.Search(bits.Len64(last-first), func(shift int) bool { return size(shift) <= room })
	size(shift)
	var w bitWriter
	for i, gap := range gaps {
		w.code(gap, order)
		w.code(lengths[i], 0)
	}
	b = append(b, spans[0].keyspace, byte(shift), byte(order))
	return codec.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(b, first), last-first), w.bytes)
}

// probe reports whether the chunk may name something in s. It is not sound if
// the filter is damaged, or is another chunk's or another version's.
func probe(filter []byte, chunk merkle.Hash, s span) (may, sound bool) {
	head := len(magic) + len(chunk)
	end := len(filter) - 4
	if end < head || string(filter[:len(magic)]) != magic || merkle.Hash(filter[len(magic):head]) != chunk ||
		crc32.Checksum(filter[:end], castagnoli) != binary.BigEndian.Uint32(filter[end:]) {
		return true, false
	}
	r := codec.NewReader(filter[head:end])
	for r.Len() > 0 {
		keyspace := r.Byte()
		shift := r.Byte()
		order := int(r.Byte())
		first := r.Uint()
		width := r.Uint()
		codes := bitReader{bytes: r.Bytes()}
		if keyspace != s.keyspace || s.last < first || s.first > first+width {
			continue
		}
		from := (max(s.first, first) - first) >> shift
		to := (s.last - first) >> shift
		for end := uint64(0); end <= to && end <= width>>shift; {
			start := end + codes.code(order)
			end = start + codes.code(0) + 1
			if codes.overrun {
				return true, false
			}
			if start <= to && end > from {
				return true, true
			}
		}
	}
	sound = r.Finish() == nil
	return !sound, sound
}
