// Package segment stores log entries in large, compact, immutable files.
//
// A segment holds up to 16 chunks of 65,536 entries. A chunk is the unit of
// parallel work and is read on its own; it stores the hash of every tile of
// 256 entries. Its entries are packed in blocks, column by column, so one
// tile or proof costs one small read and most damage spoils one block. Keys
// and other 32-byte values that recur are kept once per segment, in a
// dictionary to which each chunk appends.
//
// There are no checksums: the Merkle tree is the checksum. A reader returns
// whatever decodes, and its caller hashes that against a tree that it trusts.
// Files are shared between copies by hard link, so a segment is only ever
// replaced, never changed, but by Append and Extend, which first end any sharing.
// Package archive gives the byte layout.
package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"path/filepath"
	"strconv"
	"strings"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// The units of the log, in entries, and their levels in the tree.
const (
	TileLevel  = 8
	BlockLevel = 11
	ChunkLevel = 16

	TileSize  = 1 << TileLevel
	BlockSize = 1 << BlockLevel
	ChunkSize = 1 << ChunkLevel
	Size      = 1 << 20

	// Chunks is the number of chunks in a full segment.
	Chunks = Size / ChunkSize
	// MaxEntry is the length of the longest entry, in bytes.
	MaxEntry = 1<<16 - 1
)

const (
	kind       = "cadastre segment "
	magic      = kind + "1\n"
	slotLen    = 8 + 8 + 4 + 4 + 32
	headerLen  = len(magic) + 8 + Chunks*slotLen
	tilesLen   = ChunkSize / TileSize * 32
	blockCount = ChunkSize / BlockSize
	tableLen   = (blockCount + 1) * 8
)

// ErrAbsent reports entries or hashes that a file does not hold.
var ErrAbsent = errors.New("not stored here")

// ErrVersion reports a segment that this release cannot read, and that may hold anything.
var ErrVersion = errors.New("it has an unknown version; use the release that wrote it")

// Name returns the file name of segment n.
func Name(n uint64) string { return fmt.Sprintf("%06d.seg", n) }

// Number is the inverse of Name.
func Number(name string) (uint64, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, ".seg"), 10, 32)
	return n, err == nil && Name(n) == name
}

func path(dir string, n uint64) string { return filepath.Join(dir, Name(n)) }

// A slot in the header locates one chunk: its dictionary words, tile hashes,
// block table and blocks, in that order. An absent chunk's slot is zero.
type slot struct {
	offset, length       uint64
	firstWord, wordCount uint32
	root                 merkle.Hash
}

func (s slot) tiles() uint64  { return s.offset + uint64(s.wordCount)*wordLen }
func (s slot) table() uint64  { return s.tiles() + tilesLen }
func (s slot) blocks() uint64 { return s.table() + tableLen }

// wordsIn returns the part of the dictionary that the chunk may use: not what later chunks add.
func (s slot) wordsIn(words []byte) []byte {
	return words[:min(len(words), int(s.firstWord+s.wordCount)*wordLen)]
}

func appendHeader(b []byte, n uint64, slots *[Chunks]slot) []byte {
	b = binary.BigEndian.AppendUint64(append(b, magic...), n)
	for _, s := range slots {
		b = binary.BigEndian.AppendUint64(b, s.offset)
		b = binary.BigEndian.AppendUint64(b, s.length)
		b = binary.BigEndian.AppendUint32(b, s.firstWord)
		b = binary.BigEndian.AppendUint32(b, s.wordCount)
		b = append(b, s.root[:]...)
	}
	return b
}

// namesOtherVersion tells another version's first line from a damaged one, which need not
// cost a million entries. The line has no checksum, so no version is one bit away from this one.
func namesOtherVersion(header []byte) bool {
	rest, ok := bytes.CutPrefix(header, []byte(kind))
	isDigit := func(c byte) bool { return '0' <= c && c <= '9' }
	if !ok || !isDigit(rest[0]) {
		return false
	}
	return isDigit(rest[1]) || rest[1] == '\n' && bits.OnesCount8(rest[0]^magic[len(kind)]) > 1
}

// parseHeader drops the slots that cannot be right, and keeps the rest.
func parseHeader(b []byte, fileSize uint64) (slots [Chunks]slot, err error) {
	if len(b) < headerLen {
		return slots, io.ErrUnexpectedEOF
	}
	if namesOtherVersion(b) {
		return slots, ErrVersion
	}
	b = b[len(magic)+8:] // The number is for people; only hashes say where entries belong.
	for i := range slots {
		s := slot{
			offset:    binary.BigEndian.Uint64(b),
			length:    binary.BigEndian.Uint64(b[8:]),
			firstWord: binary.BigEndian.Uint32(b[16:]),
			wordCount: binary.BigEndian.Uint32(b[20:]),
			root:      merkle.Hash(b[24:slotLen]),
		}
		words := uint64(s.firstWord) + uint64(s.wordCount)
		if s.offset >= uint64(headerLen) && s.offset < fileSize && s.blocks() <= fileSize && words <= min(maxWords, fileSize/wordLen) {
			s.length = min(s.length, fileSize-s.offset)
			slots[i] = s
		}
		b = b[slotLen:]
	}
	return slots, nil
}
