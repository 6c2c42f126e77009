package logindex

import (
	"encoding/binary"
	"hash/crc32"
	"math"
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
	// firstOfBlocks is the first of the keyspaces that log blocks have.
	firstOfBlocks = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A span is keys in one keyspace: a family of numbers, or 0 for holders. Keys have
// 62 bits, so that no sum overflows.
type span struct {
	keyspace byte
	// place is that of an entry which names it, in its chunk. Only names sets it.
	place       uint16
	first, last uint64
}

func newSpan(keyspace byte, first, last uint64) span {
	return span{keyspace: keyspace, first: first, last: last}
}

func spanOf(s history.Subject) span {
	switch r := s.Range; r.Family {
	case 0:
		return holderSpan(s.Holder[:])
	case number.IPv6:
		return newSpan(byte(r.Family), r.First.Hi>>2, r.Last.Hi>>2)
	default:
		return newSpan(byte(r.Family), r.First.Lo, r.Last.Lo)
	}
}

func holderSpan(id []byte) span {
	key := binary.BigEndian.Uint64(id) >> 2
	return newSpan(0, key, key)
}

// inBlock is s in the keyspace of its own that each of a chunk's log blocks has.
func (s span) inBlock(index uint64) span {
	block := byte(index % segment.ChunkSize / segment.BlockSize)
	return newSpan(firstOfBlocks+4*block+(s.keyspace+2)/3+s.keyspace/6, s.first, s.last) // keyspaces 0, 1, 4 and 6 become 0 to 3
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

// A filterBlock is one of a filter's.
type filterBlock struct {
	keyspace, shift byte
	order           int
	first, width    uint64
	codes           bitReader
}

// eachBlock shows visit a filter's blocks until it returns false. It reports whether
// the filter is sound as far as that: not damaged, and not another chunk's or another version's.
func eachBlock(filter []byte, chunk merkle.Hash, visit func(*filterBlock) bool) (sound bool) {
	head := len(magic) + len(chunk)
	end := len(filter) - 4
	if end < head || string(filter[:len(magic)]) != magic || merkle.Hash(filter[len(magic):head]) != chunk ||
		crc32.Checksum(filter[:end], castagnoli) != binary.BigEndian.Uint32(filter[end:]) {
		return false
	}
	r := codec.NewReader(filter[head:end])
	for b := new(filterBlock); r.Len() > 0; {
		*b = filterBlock{keyspace: r.Byte(), shift: r.Byte(), order: int(r.Byte()), first: r.Uint(), width: r.Uint(), codes: bitReader{bytes: r.Bytes()}}
		if goesOn := visit(b); !goesOn || b.codes.overrun {
			return !b.codes.overrun
		}
	}
	return r.Finish() == nil
}

// meets reports whether the block may have a key of some spans, which are sorted and apart. It can be asked once.
func (b *filterBlock) meets(spans []span) bool {
	var start, end uint64 // the cells of the run that was last read
	for _, s := range spans[sort.Search(len(spans), func(i int) bool { return spans[i].last >= b.first }):] {
		if s.first > b.first+b.width {
			break
		}
		from, to := (max(s.first, b.first)-b.first)>>b.shift, (s.last-b.first)>>b.shift
		for end <= from && end <= b.width>>b.shift && !b.codes.overrun {
			start = end + b.codes.code(b.order)
			end = start + b.codes.code(0) + 1
		}
		if start <= to && end > from {
			return true
		}
	}
	return false
}

// probe reports whether the chunk may name something in s, and whether the filter is sound.
func probe(filter []byte, chunk merkle.Hash, s span) (may, sound bool) {
	sound = eachBlock(filter, chunk, func(b *filterBlock) bool {
		may = b.keyspace == s.keyspace && b.meets([]span{s})
		return !may
	})
	return may || !sound, sound
}

// blocksThatMayName returns a bit for each log block that a fine filter does not rule out, for a union of spans.
func blocksThatMayName(fine []byte, chunk merkle.Hash, union []span) (blocks uint32) {
	var wanted [4][]span // by their keyspaces in the first block
	for _, s := range union {
		kind := s.inBlock(0).keyspace - firstOfBlocks
		wanted[kind] = append(wanted[kind], s)
	}
	sound := eachBlock(fine, chunk, func(b *filterBlock) bool {
		n := b.keyspace - firstOfBlocks
		if bit := uint32(1) << (n / 4); blocks&bit == 0 && b.meets(wanted[n%4]) {
			blocks |= bit
		}
		return true
	})
	if !sound {
		return math.MaxUint32
	}
	return blocks
}
