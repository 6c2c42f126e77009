package segment

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// A block is the total length of its entries, then these columns. Each holds
// one kind of value for all the entries, which is what lets it compress.
const (
	colKind   = iota // one byte an entry
	colStamp         // differences from the expected stamp
	colLow           // the low byte of each word's number
	colHigh          // and the rest of it
	colShape         // each range's family and prefix length
	colNumber        // where it differs from the signer's previous one
	colText          // fields' values, each ending in a zero byte
	colOther         // whatever has no column of its own
	colRandom        // signatures and state roots, which never compress
	columnCount
)

// The kinds of entry.
const (
	kindAbsent  = iota
	kindWhole   // any bytes at all
	kindSeal    // a state root
	kindChange  // any change
	kindContext // not an entry: the context of the changes that follow
	kindDefine  // not an entry: adds a form
	// From here on, a kind is a record change with one signature, of the nth
	// form: an operation, a kind of record and a list of field names.
	kindForm

	maxForms      = 256 - kindForm
	maxFormFields = 16
)

// A shape is 1 + the host bits of a prefix, plus its family's base.
const (
	shapeWhole = 0  // the range is in colOther
	baseIPv4   = 0  // 1 to 33
	baseASN    = 33 // 34 to 66
	baseIPv6   = 66 // 67 to 131, counting only the high 64 bits
	shapeLimit = 132
)

const (
	maxStoredBlock = BlockSize*(MaxEntry+16) + 1024
	recentSlots    = 1 << 11
)

// maxDecoded bounds what a stored block may claim to hold, so that a few
// hostile bytes cannot make a reader allocate much.
func maxDecoded(stored int) uint64 { return min(32*uint64(stored)+64*BlockSize, maxStoredBlock) }

// A model is what the encoder and the decoder both expect of the next entry.
type model struct {
	stamp     entry.Stamp
	sinceSeal uint64
	recent    [recentSlots]uint64 // by signer and family, the last first number
}

// seal expects the next changes to have seen the batch that just ended.
func (m *model) seal() {
	m.stamp = entry.Stamp{Seen: m.stamp.Seen + m.sinceSeal}
	m.sinceSeal = 0
}

func (m *model) last(word uint32, family number.Family) *uint64 {
	return &m.recent[(word*3+uint32(family/3))%recentSlots]
}

var errBlock = errors.New("it does not decode")

func compressors(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(level),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20)) // These options are valid.
		return z
	}}
}

// maxThorough bounds the text that gets the best compression, which is slow.
const maxThorough = 128 * BlockSize

// compressorsFor returns nil for a column that is stored plain.
func compressorsFor(column, length int) *sync.Pool {
	switch {
	case column == colRandom || length <= 32:
		return nil
	case column == colText && length <= maxThorough:
		return thorough // a byte less for each change, and quicker to decode
	}
	return quick
}

var (
	quick, thorough = compressors(zstd.SpeedDefault), compressors(zstd.SpeedBestCompression)

	decompressors = sync.Pool{New: func() any {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxWindow(1<<20)) // These options are valid.
		return z
	}}
)

// appendColumn appends a column's length, its stored length, and its bytes:
// one Zstandard frame if the two lengths differ.
func appendColumn(dst, column []byte, compressors *sync.Pool, scratch *[]byte) []byte {
	stored := column
	if compressors != nil {
		z := compressors.Get().(*zstd.Encoder)
		defer compressors.Put(z)
		*scratch = z.EncodeAll(column, (*scratch)[:0])
		if len(*scratch) < len(column) {
			stored = *scratch
		}
	}
	return codec.AppendBytes(binary.AppendUvarint(dst, uint64(len(column))), stored)
}

// An unpacker holds the columns of one block, which may alias its stored bytes.
type unpacker struct {
	columns [columnCount][]byte
	memory  []byte
}

// unpack returns the total length of the block's entries. It refuses a block whose
// entries, or whose columns, take more than limit bytes.
func (u *unpacker) unpack(stored []byte, limit uint64) (int, error) {
	r := codec.NewReader(stored)
	room := min(limit, maxDecoded(len(stored)))
	total := r.Uint()
	if total > room {
		return 0, errBlock
	}
	z := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(z)
	u.memory = u.memory[:0]
	for i := range u.columns {
		length, column := r.Uint(), r.Bytes()
		if length > room {
			return 0, errBlock
		}
		room -= length
		if length != uint64(len(column)) {
			const slack = 32 // lets the decompressor take its fast path
			u.memory = slices.Grow(u.memory, int(length)+slack)
			at := len(u.memory)
			end := len(u.memory) + int(length)
			var err error
			if column, err = z.DecodeAll(column, u.memory[at:at:end+slack]); err != nil {
				return 0, errBlock
			}
			u.memory = u.memory[:end+slack]
		}
		u.columns[i] = column
	}
	return int(total), r.Finish()
}
