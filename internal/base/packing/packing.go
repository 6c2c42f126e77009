// Package packing compresses blocks of records for the network. Between machines that
// are otherwise idle, Zstandard's smaller blocks gain more than they cost. See journal/finish.md.
package packing

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The options are valid, so neither can fail. Each works on all cores at once.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithWindowSize(1<<20))
		return z
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
		return z
	})
)

// Pack returns plain compressed, in buf's memory if that is enough.
func Pack(buf, plain []byte) []byte { return encoder().EncodeAll(plain, buf[:0]) }

// A tight encoder has tables of some 40 MB, so none is kept for long.
var tightEncoders = sync.Pool{New: func() any {
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithWindowSize(4<<20), zstd.WithEncoderConcurrency(1))
	return z
}}

// PackTight is Pack for a slow link. A state takes a seventh fewer bytes, and twelve times as long. See journal/sittings.md.
func PackTight(plain []byte) []byte {
	if len(plain) < 256<<10 { // Clearing the tables would cost more than the bytes.
		return Pack(nil, plain)
	}
	z := tightEncoders.Get().(*zstd.Encoder)
	defer tightEncoders.Put(z)
	return z.EncodeAll(plain, nil)
}

var checkedEncoder = sync.OnceValue(func() *zstd.Encoder {
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderCRC(true),
		zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(1))
	return z
})

// PackChecked is Pack for bytes that nothing else hashes. It adds the frame's checksum (RFC 8878, section 3.1.1), which Unpack tests.
func PackChecked(plain []byte) []byte { return checkedEncoder().EncodeAll(plain, nil) }

// Unpack undoes any of those, in buf's memory if that is enough. It refuses more than limit bytes.
func Unpack(buf, packed []byte, limit int) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(packed); err != nil {
		return nil, fmt.Errorf("a packed block is malformed: %w", err)
	}
	if header.FrameContentSize > uint64(limit) {
		return nil, fmt.Errorf("a packed block has %d bytes, and the limit is %d", header.FrameContentSize, limit)
	}
	const slack = 64 // the decoder is quicker if it may write past the end
	plain, err := decoder().DecodeAll(packed, slices.Grow(buf[:0], int(header.FrameContentSize)+slack))
	if err == nil && uint64(len(plain)) != header.FrameContentSize {
		return nil, fmt.Errorf("a packed block has %d bytes, and claims %d", len(plain), header.FrameContentSize)
	}
	return plain, err
}

// IsOneFrame reports whether packed is one frame of data, and nothing more. A decoder passes over
// skippable frames, which may hold anything. See RFC 8878, section 3.1.1.
func IsOneFrame(packed []byte) bool {
	var header zstd.Header
	if header.Decode(packed) != nil || header.Skippable || header.HasCheckSum {
		return false
	}
	const headerBytes, runLength = 3, 1
	for at := header.HeaderSize; at+headerBytes <= len(packed); {
		block := int(packed[at]) | int(packed[at+1])<<8 | int(packed[at+2])<<16
		size := block >> 3
		if block>>1&3 == runLength {
			size = 1
		}
		if at += headerBytes + size; block&1 == 1 {
			return at == len(packed)
		}
	}
	return false
}
