package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A Buffer holds the entries of one read until the next. The zero Buffer is
// ready to use, and one that is reused stops allocating.
type Buffer struct {
	// Limit, unless 0, is about how many bytes of entries one read may take.
	// The entries past it are left nil.
	Limit int
	// Strict ends a read before a block that is larger than Limit, and not after it.
	Strict bool

	used    int
	entries [][]byte
	data    []byte
	// Each read takes slabs in order, and data is the one that it is filling.
	slabs  [][]byte
	taken  int
	stored []byte
	block  *blockDecoder
}

// Reset empties b and returns room for count entries, all nil.
func (b *Buffer) Reset(count int) [][]byte {
	b.entries = slices.Grow(b.entries[:0], count)[:count]
	clear(b.entries)
	b.data, b.taken, b.used = nil, 0, 0
	return b.entries
}

// ErrLimit reports a read that stopped at its Buffer's Limit.
var ErrLimit = errors.New("the entries take more memory than this read may")

// Full reports whether the read in progress has passed the Limit.
func (b *Buffer) Full() bool { return b.Limit > 0 && b.used > b.Limit }

// declines reports whether b is too strict for a block of that size, and then makes it Full.
func (b *Buffer) declines(size uint64) bool {
	if !b.Strict || size <= uint64(b.Limit) {
		return false
	}
	b.used = b.Limit + 1
	return true
}

// Entries returns the room that Reset last returned.
func (b *Buffer) Entries() [][]byte { return b.entries }

// maxSlab bounds the memory that a Buffer takes and may not need.
const maxSlab = 4 << 20

// Alloc returns n bytes that stay valid until Reset. It never returns nil.
func (b *Buffer) Alloc(n int) []byte {
	if b.data == nil || cap(b.data)-len(b.data) < n {
		if b.taken == len(b.slabs) {
			b.slabs = append(b.slabs, nil)
		}
		if slab := &b.slabs[b.taken]; *slab == nil || cap(*slab) < n {
			*slab = make([]byte, 0, max(n+n/8, min(2*cap(b.data), maxSlab)))
		}
		b.data = b.slabs[b.taken]
		b.taken++
	}
	at := len(b.data)
	b.data, b.used = b.data[:at+n], b.used+n
	return b.data[at : at+n : at+n]
}

// cachedFiles bounds the dictionaries in memory, at about 2 MB each.
const cachedFiles = 12

// A Dir reads the segments in one directory, from many goroutines. It never
// writes, trusts nothing that it reads, and notices files being replaced.
type Dir struct {
	path   string
	mu     sync.Mutex
	recent []*dictionary // most recently used last
	large  chan struct{} // turns at decoding a large block for a part of it
}

// NewDir returns a reader for the segments in path.
func NewDir(path string) *Dir { return &Dir{path: path, large: make(chan struct{}, largeAtOnce)} }

// A dictionary is the words of one version of one file.
type dictionary struct {
	of fs.FileInfo
	// slots tell an append's two versions apart, which have one size and may have one time.
	slots [Chunks]slot
	once  sync.Once
	words []byte
	err   error
}

// A file is an open segment.
type file struct {
	*os.File
	info  fs.FileInfo
	slots [Chunks]slot
}

// OpenRegular is [durable.OpenRegular], by which every file of a copy is opened.
func OpenRegular(path string) (*os.File, fs.FileInfo, error) { return durable.OpenRegular(path) }

// SameVersion reports whether a file has been neither replaced nor written to.
func SameVersion(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func open(dir string, n uint64) (*file, error) {
	osFile, info, err := OpenRegular(path(dir, n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", path(dir, n), ErrAbsent)
	}
	if err != nil {
		return nil, err
	}
	f := &file{File: osFile, info: info}
	var header [headerLen]byte
	if _, err = f.ReadAt(header[:], 0); err == nil {
		f.slots, err = parseHeader(header[:], uint64(info.Size()))
	}
	if err != nil {
		f.close()
		return nil, fmt.Errorf("%s: %w", f.Name(), err)
	}
	return f, nil
}

func (f *file) close() { _ = f.Close() } // read-only

func (d *Dir) openChunk(chunk uint64) (*file, slot, error) {
	f, err := open(d.path, chunk/Chunks)
	if err != nil {
		return nil, slot{}, err
	}
	s := f.slots[chunk%Chunks]
	if s.offset == 0 {
		f.close()
		return nil, s, fmt.Errorf("%s: chunk %d: %w", f.Name(), chunk, ErrAbsent)
	}
	return f, s, nil
}

// readWords reads the dictionary. Words that cannot be read stay zero, which
// spoils only the entries that use them, so the rest come with the error.
func (f *file) readWords() (words []byte, fault error) {
	words = make([]byte, int(wordCount(&f.slots))*wordLen)
	for _, s := range f.slots {
		_, err := f.ReadAt(words[int(s.firstWord)*wordLen:][:int(s.wordCount)*wordLen], int64(s.offset))
		fault = cmp.Or(fault, err)
	}
	return words, fault
}

func (d *Dir) words(f *file) ([]byte, error) {
	d.mu.Lock()
	var dict *dictionary
	if i := slices.IndexFunc(d.recent, func(c *dictionary) bool { return SameVersion(c.of, f.info) && c.slots == f.slots }); i >= 0 {
		dict = d.recent[i]
		d.recent = slices.Delete(d.recent, i, i+1)
	} else {
		dict = &dictionary{of: f.info, slots: f.slots}
	}
	if len(d.recent) == cachedFiles {
		d.recent = slices.Delete(d.recent, 0, 1)
	}
	d.recent = append(d.recent, dict)
	d.mu.Unlock()
	dict.once.Do(func() { dict.words, dict.err = f.readWords() })
	if dict.err != nil { // the next read may succeed
		d.mu.Lock()
		d.recent = slices.DeleteFunc(d.recent, func(c *dictionary) bool { return c == dict })
		d.mu.Unlock()
	}
	return dict.words, dict.err
}

// Dictionary returns all of segment n's words. They are shared.
func (d *Dir) Dictionary(n uint64) ([]byte, error) {
	f, err := open(d.path, n)
	if err != nil {
		return nil, err
	}
	defer f.close()
	return d.words(f)
}

// Roots returns the hashes that segment n claims for its chunks, and which
// chunks it holds.
func (d *Dir) Roots(n uint64) (roots [Chunks]merkle.Hash, held [Chunks]bool, err error) {
	f, err := open(d.path, n)
	if err != nil {
		return roots, held, err
	}
	defer f.close()
	for i, s := range f.slots {
		roots[i], held[i] = s.root, s.offset != 0
	}
	return roots, held, nil
}

// Tiles returns the hashes that a chunk claims for its 256 tiles.
func (d *Dir) Tiles(chunk uint64) ([]merkle.Hash, error) {
	f, s, err := d.openChunk(chunk)
	if err != nil {
		return nil, err
	}
	defer f.close()
	var raw [tilesLen]byte
	if _, err := f.ReadAt(raw[:], int64(s.tiles())); err != nil {
		return nil, fmt.Errorf("%s: hashes of chunk %d: %w", f.Name(), chunk, err)
	}
	return parseTiles(raw[:])[:], nil
}

// Read fills out with the entries from index first on, which must lie in one
// chunk, keeping their bytes in buf. It leaves alone those that are absent or
// do not decode, and returns the first fault that it met, or else one that left something Unread.
func (d *Dir) Read(first uint64, out [][]byte, buf *Buffer) error {
	f, s, err := d.openChunk(first / ChunkSize)
	if err != nil {
		return err
	}
	defer f.close()
	var table [tableLen]byte
	if _, err := f.ReadAt(table[:], int64(s.table())); err != nil {
		return fmt.Errorf("%s: block table of chunk %d: %w", f.Name(), first/ChunkSize, err)
	}
	words, fault := d.words(f)
	words = s.wordsIn(words)
	for len(out) > 0 {
		if buf.Full() {
			return ErrLimit
		}
		skip := int(first % BlockSize)
		part := out[:min(len(out), BlockSize-skip)]
		err := d.readPart(f, s, table[first%ChunkSize/BlockSize*8:], words, skip, part, buf)
		if err != nil && (fault == nil || Unread(err)) {
			fault = fmt.Errorf("%s: block with entry %d: %w", f.Name(), first, err)
		}
		first += uint64(len(part))
		out = out[len(part):]
	}
	return fault
}

// A block can take 128 MiB, and anyone can ask a node for one entry of it. So only
// largeAtOnce blocks of over largeBlock bytes are decoded at once for a part of them.
const largeBlock, largeAtOnce = 4 << 20, 2

// readPart fills out with a block's entries after the first skip. Of a large block, buf keeps no others.
func (d *Dir) readPart(f *file, s slot, table, words []byte, skip int, out [][]byte, buf *Buffer) error {
	whole := len(out) == BlockSize
	stored := binary.BigEndian.Uint64(table[8:]) - binary.BigEndian.Uint64(table)
	if buf.declines(stored) {
		return ErrLimit
	}
	if whole || stored <= largeBlock {
		if err := f.readBlock(s, table, buf); err != nil {
			return err
		}
		decoded, _ := binary.Uvarint(buf.stored)
		if buf.declines(decoded) {
			return ErrLimit
		}
		if whole || decoded <= largeBlock {
			return decodeStrictly(buf, words, skip, out)
		}
	}
	d.large <- struct{}{}
	defer func() { <-d.large }()
	var block Buffer
	if err := f.readBlock(s, table, &block); err != nil {
		return err
	}
	err := decodeStrictly(&block, words, skip, out)
	for i, e := range out {
		if e != nil {
			out[i] = append(buf.Alloc(len(e))[:0], e...)
		}
	}
	return err
}

// Unread reports whether an error says nothing of the bytes in a file. The others are damage.
func Unread(err error) bool {
	_, failed := errors.AsType[syscall.Errno](err)
	return failed || errors.Is(err, ErrVersion) || errors.Is(err, ErrLimit)
}

// CheckLength fails if the header and a chunk's block table disagree on where it ends.
// Read goes by the table, and those who take the chunk as it is stored by the header.
func (d *Dir) CheckLength(chunk uint64) error {
	f, s, err := d.openChunk(chunk)
	if err != nil {
		return err
	}
	defer f.close()
	length, err := f.lengthByTable(s)
	if err == nil && length != s.length {
		err = fmt.Errorf("%s: chunk %d has %d bytes by the header, and %d by its table", f.Name(), chunk, s.length, length)
	}
	return err
}

// lengthByTable returns the length of a chunk up to the last block that Read can reach.
func (f *file) lengthByTable(s slot) (uint64, error) {
	var table [tableLen]byte
	if _, err := f.ReadAt(table[:], int64(s.table())); err != nil {
		return 0, err
	}
	var last uint64
	for b := range slices.Chunk(table[:], 8) {
		if end := binary.BigEndian.Uint64(b); end <= uint64(f.info.Size())-s.blocks() {
			last = max(last, end)
		}
	}
	return s.blocks() + last - s.offset, nil
}

// readBlock loads into buf.stored the block between the next two offsets of table.
func (f *file) readBlock(s slot, table []byte, buf *Buffer) error {
	from, to := binary.BigEndian.Uint64(table), binary.BigEndian.Uint64(table[8:])
	if from > to || to-from > maxStoredBlock || to > uint64(f.info.Size())-s.blocks() {
		return io.ErrUnexpectedEOF
	}
	buf.stored = slices.Grow(buf.stored[:0], int(to-from))[:to-from]
	_, err := f.ReadAt(buf.stored, int64(s.blocks()+from))
	return err
}
