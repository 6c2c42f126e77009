package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/uncached"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A Writer builds one segment, which replaces any older file on Commit.
// Writers of different segments are independent.
type Writer struct {
	dir    string
	n      uint64
	file   *durable.File
	offset uint64
	slots  [Chunks]slot
	enc    *blockEncoder
	blocks []byte
	hints  []Hints
	// replaced is the slot that Append is filling anew.
	replaced slot
	// uncached is set by Append, which syncs at once, and whose readers go around the page cache too.
	uncached bool
	// extends is the length of the file that Extend appends to, or 0 for a new file.
	extends int64

	// Beside says that others wait for syncs of the same disk meanwhile, as a registry's rounds do.
	// Keep then syncs as it goes, so that theirs never queue behind a whole segment.
	Beside   bool
	unsynced int
}

// NewWriter starts segment n in dir. Defer Abort, then call Commit.
func NewWriter(dir string, n uint64) (*Writer, error) {
	f, err := durable.Create(path(dir, n), 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{dir: dir, n: n, file: f, offset: uint64(headerLen), enc: newBlockEncoder()}, nil
}

// Keep carries over, as they are, the existing file's chunks that are numbered
// below end. It must come before Add. If the file is absent or too short for
// a header, there is nothing to keep.
func (w *Writer) Keep(end uint64) error {
	old, err := open(w.dir, w.n)
	if errors.Is(err, ErrAbsent) || errors.Is(err, io.EOF) {
		return nil
	}
	if err != nil {
		return err
	}
	defer old.close()
	words, err := old.readWords()
	if err != nil {
		return err
	}
	wordCount := 0
	for i, s := range old.slots {
		if s.offset == 0 || w.n*Chunks+uint64(i) >= end {
			continue
		}
		// Either length may be the damaged one, and what is left out here is gone.
		length, err := old.lengthByTable(s)
		if err != nil {
			return err
		}
		s.length = max(s.length, length)
		from := io.NewSectionReader(old, int64(s.offset), int64(s.length))
		if _, err := io.CopyBuffer(w.keeping(), from, make([]byte, 1<<20)); err != nil {
			return err
		}
		s.offset, w.offset = w.offset, w.offset+s.length
		w.slots[i] = s
		wordCount = max(wordCount, int(s.firstWord+s.wordCount))
	}
	w.enc.words.load(words[:wordCount*wordLen])
	return nil
}

// keptAtOnce takes a disk some tens of milliseconds at most.
const keptAtOnce = 4 << 20

type keeper struct {
	*Writer
	to io.Writer
}

// keeping returns where Keep writes the next chunk.
func (w *Writer) keeping() io.Writer { return keeper{w, io.NewOffsetWriter(w.file, int64(w.offset))} }

func (k keeper) Write(b []byte) (int, error) {
	n, err := k.to.Write(b)
	if k.unsynced += n; k.Beside && k.unsynced >= keptAtOnce {
		k.unsynced = 0
		durable.Sync(k.file.File)
	}
	return n, err
}

// HashTiles returns the hashes of the whole tiles in entries, which start at
// index first, a multiple of TileSize.
func HashTiles(entries [][]byte, first uint64, holes merkle.Holes) []merkle.Hash {
	tiles := make([]merkle.Hash, len(entries)/TileSize)
	for i := range tiles {
		tiles[i] = merkle.RootOf(entries[i*TileSize:][:TileSize], first+uint64(i*TileSize), holes)
	}
	return tiles
}

// Add stores one whole chunk, numbered from the start of the log, and returns
// its hash. A nil entry is absent, as those in holes are.
func (w *Writer) Add(chunk uint64, entries [][]byte, holes merkle.Holes) (merkle.Hash, error) {
	return w.AddUnheld(chunk, entries, nil, holes)
}

// AddUnheld is Add for entries that go with an Unheld.
func (w *Writer) AddUnheld(chunk uint64, entries [][]byte, u *Unheld, holes merkle.Holes) (merkle.Hash, error) {
	return w.addEntries(chunk, entries, u, nil, holes)
}

// AddHashed is Add for a caller that has the hashes of the chunk's tiles.
func (w *Writer) AddHashed(chunk uint64, entries [][]byte, tiles []merkle.Hash, holes merkle.Holes) (merkle.Hash, error) {
	return w.addEntries(chunk, entries, nil, tiles, holes)
}

func (w *Writer) addEntries(chunk uint64, entries [][]byte, u *Unheld, tiles []merkle.Hash, holes merkle.Holes) (merkle.Hash, error) {
	if len(entries) != ChunkSize {
		return merkle.Hash{}, fmt.Errorf("chunk %d has %d entries, and is not whole", chunk, len(entries))
	}
	return w.AddBlocks(chunk, tiles, holes, func(first uint64) ([][]byte, error) {
		block, err := u.Fill(entries[first%ChunkSize:][:BlockSize], first)
		if err == nil && u != nil {
			block = slices.Clone(block)
			holes.Clear(block, first)
		}
		return block, err
	})
}

// maxUnwritten is about how many bytes of a chunk's blocks a Writer keeps in memory.
const maxUnwritten = 16 << 20

// AddBlocks is Add for a chunk that need not be in memory. It calls read for the BlockSize entries of each
// block in turn. If tiles is nil, it hashes those entries. After an error, only Abort may follow.
func (w *Writer) AddBlocks(chunk uint64, tiles []merkle.Hash, holes merkle.Holes, read func(first uint64) ([][]byte, error)) (merkle.Hash, error) {
	if chunk/Chunks != w.n || tiles != nil && len(tiles) != ChunkSize/TileSize || w.Holds(chunk) {
		return merkle.Hash{}, fmt.Errorf("chunk %d is not a new, whole chunk of segment %d", chunk, w.n)
	}
	s := w.nextSlot()
	table, hashed, written := make([]byte, 8, tableLen), tiles != nil, uint64(0)
	w.blocks = w.blocks[:0]
	for first := chunk * ChunkSize; first < (chunk+1)*ChunkSize; first += BlockSize {
		// The chunk's words come before its blocks, and are not all known yet. So these are moved later.
		if len(w.blocks) > maxUnwritten {
			if _, err := w.file.WriteAt(w.blocks, int64(s.offset+written)); err != nil {
				return merkle.Hash{}, err
			}
			written += uint64(len(w.blocks))
			w.blocks = w.blocks[:0]
		}
		entries, err := read(first)
		if err != nil {
			return merkle.Hash{}, err
		}
		for i, e := range entries {
			if len(e) > MaxEntry {
				return merkle.Hash{}, fmt.Errorf("entry %d has %d bytes; the limit is %d", first+uint64(i), len(e), MaxEntry)
			}
		}
		if !hashed {
			tiles = append(tiles, HashTiles(entries, first, holes)...)
		}
		w.blocks = w.enc.encode(w.blocks, entries)
		table = binary.BigEndian.AppendUint64(table, written+uint64(len(w.blocks)))
	}
	s.wordCount = uint32(w.enc.words.count()) - s.firstWord
	pyramid := merkle.NewPyramid(TileLevel, chunk*ChunkSize/TileSize, tiles, holes)
	s.root = pyramid.Row(ChunkLevel)[0]
	if err := w.moveUp(s.offset, s.blocks(), written); err != nil {
		return merkle.Hash{}, err
	}
	if _, err := w.file.WriteAt(w.blocks, int64(s.blocks()+written)); err != nil {
		return merkle.Hash{}, err
	}
	return s.root, w.write(chunk, s, written+uint64(len(w.blocks)), appendTiles(nil, pyramid.Row(TileLevel)), table)
}

// nextSlot begins the slot of a chunk that is about to be added.
func (w *Writer) nextSlot() slot {
	if w.replaced.wordCount > 0 { // Other chunks use its words, so the new slot carries them too.
		return slot{offset: w.offset, firstWord: w.replaced.firstWord}
	}
	return slot{offset: w.offset, firstWord: uint32(w.enc.words.count())}
}

// moveUp moves length bytes of the file to a higher offset, the last first since the two may overlap.
func (w *Writer) moveUp(from, to, length uint64) error {
	buf := make([]byte, min(length, 1<<20))
	for length > 0 {
		piece := buf[:min(length, uint64(len(buf)))]
		length -= uint64(len(piece))
		if _, err := w.file.ReadAt(piece, int64(from+length)); err != nil {
			return err
		}
		if _, err := w.file.WriteAt(piece, int64(to+length)); err != nil {
			return err
		}
	}
	return nil
}

// write appends a chunk's new words and its other parts, and then fills its slot.
// The chunk ends in so many further bytes, which are written already.
func (w *Writer) write(chunk uint64, s slot, further uint64, parts ...[]byte) error {
	for _, part := range slices.Insert(parts, 0, w.enc.words.from(int(s.firstWord))) {
		if err := w.writeAt(part, int64(s.offset+s.length)); err != nil {
			return err
		}
		s.length += uint64(len(part))
	}
	s.length += further
	w.slots[chunk%Chunks], w.offset = s, w.offset+s.length
	return nil
}

func (w *Writer) writeAt(b []byte, offset int64) error {
	if w.uncached {
		return uncached.WriteAt(w.file.File, b, offset)
	}
	_, err := w.file.WriteAt(b, offset)
	return err
}

// Holds reports whether a chunk has been kept or added.
func (w *Writer) Holds(chunk uint64) bool { return w.slots[chunk%Chunks].offset != 0 }

// AddPacked is Add for a chunk that is proven to have this hash. It keeps any hints.
// Its bytes are stored as they are, unless its dictionary is not this segment's.
func (w *Writer) AddPacked(chunk uint64, root merkle.Hash, p *Packed) error {
	if p.Hints != nil {
		w.hints = append(w.hints, Hints{chunk, root, bytes.Clone(p.Hints)})
	}
	ours := w.enc.words.from(0)
	shared := min(len(ours), len(p.Words))
	blocks := p.Blocks
	fits := chunk/Chunks == w.n && !w.Holds(chunk) && rootOfTiles(p.Tiles) == root
	if fits && !bytes.Equal(ours[:shared], p.Words[:shared]) {
		blocks, fits = p.blocksFor(slices.Concat(ours, p.Words[shared:]))
	}
	if !fits {
		entries, err := p.Decode(new(Buffer))
		if err == nil {
			_, err = w.Add(chunk, entries, nil)
		}
		return err
	}
	s := w.nextSlot()
	s.root = root
	w.enc.words.load(p.Words[shared:])
	s.wordCount = uint32(w.enc.words.count()) - s.firstWord
	return w.write(chunk, s, 0, p.Tiles, blocks)
}

// AddHints keeps the hints of a chunk that has been added, for Commit to store.
func (w *Writer) AddHints(chunk uint64, hints []byte) {
	w.hints = append(w.hints, Hints{chunk, w.slots[chunk%Chunks].root, bytes.Clone(hints)})
}

// Commit makes the segment durable under its name, and then any hints.
func (w *Writer) Commit() error {
	if w.extends > 0 {
		durable.Sync(w.file.File) // the header may name only what is on the disk
	}
	if _, err := w.file.WriteAt(appendHeader(nil, w.n, &w.slots), 0); err != nil {
		return err
	}
	if w.extends > 0 {
		durable.Sync(w.file.File)
		w.extends = int64(w.offset)
	} else if err := w.file.Commit(); err != nil {
		return err
	}
	_ = PutHints(w.dir, w.hints...) // Without them a segment is only slower to check.
	return nil
}

// Abort discards what was not committed, and closes the file.
func (w *Writer) Abort() {
	if w.extends == 0 {
		w.file.Abort()
		return
	}
	if info, err := w.file.Stat(); err == nil && info.Size() > w.extends {
		_ = w.file.Truncate(w.extends) // or else the next Extend writes the file anew
	}
	_ = w.file.Close() // all that counts was synced
}
