package segment

import (
	"encoding/binary"
	"io"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/crypto/multihash"
)

const (
	// RunSize is how many entries a walk builds at once. They fill vectors well, and
	// stay in the cache until all is done with them.
	RunSize = 512

	// A walk gives up on blocks and chunks whose entries take more bytes than this, several
	// times the usual. It must bound its memory before it knows whether they are true.
	maxWalkedBlock = 8 << 20
	maxWalkedChunk = 64 << 20
)

// A Run is consecutive entries of a chunk.
type Run struct {
	// Place is that of the first in the chunk.
	Place int
	// Data holds the entries, with multihash.Margin at each end.
	Data    []byte
	Entries [RunSize]multihash.Extent
	Records [RunSize]Record
}

// Entry returns the ith entry.
func (r *Run) Entry(i int) []byte {
	return r.Data[r.Entries[i].Start:r.Entries[i].End:r.Entries[i].End]
}

// A Walker decodes and hashes stored chunks in one pass. The zero Walker is ready
// to use, by one goroutine. Keep it for reuse.
type Walker struct {
	hasher  multihash.Hasher
	leaves  [BlockSize][32]byte
	roots   [blockCount][32]byte
	run     Run
	decoder blockDecoder
}

// Walk shows visit all of a chunk's entries in order, and returns their hash. They
// are only what the bytes claim: the caller must forget them unless that hash is true.
// It fails if an entry is absent, if the chunk is unusually large, or if visit fails.
func (w *Walker) Walk(p *Packed, visit func(*Run) error) (merkle.Hash, error) {
	d, run, total := &w.decoder, &w.run, 0
	for i := range blockCount {
		stored, err := blockAt(p.Blocks, i)
		if err != nil {
			return merkle.Hash{}, err
		}
		if err := d.begin(stored, p.Words, maxWalkedBlock); err != nil {
			return merkle.Hash{}, err
		}
		total += d.room
		if total > maxWalkedChunk {
			return merkle.Hash{}, ErrLimit
		}
		d.textIsValid = validValues(d.text)
		for first := 0; first < BlockSize; first += RunSize {
			run.Place = i*BlockSize + first
			if err := d.fill(run); err != nil {
				return merkle.Hash{}, err
			}
			if d.lacksWord {
				return merkle.Hash{}, errWord
			}
			w.hasher.Sum(w.leaves[first:], merkle.LeafPrefix, run.Data, run.Entries[:])
			if err := visit(run); err != nil {
				return merkle.Hash{}, err
			}
		}
		w.roots[i] = w.hasher.Root(w.leaves[:])
	}
	return w.hasher.Root(w.roots[:]), nil
}

// blockAt returns the ith block, given a chunk's block table and blocks.
func blockAt(chunk []byte, i int) ([]byte, error) {
	if len(chunk) < tableLen {
		return nil, io.ErrUnexpectedEOF
	}
	from, to := binary.BigEndian.Uint64(chunk[8*i:]), binary.BigEndian.Uint64(chunk[8*i+8:])
	if from > to || to > uint64(len(chunk)-tableLen) {
		return nil, io.ErrUnexpectedEOF
	}
	return chunk[tableLen:][from:to], nil
}

// fill builds the block's next entries.
func (d *blockDecoder) fill(run *Run) error {
	data := slices.Grow(run.Data[:0], multihash.Margin+d.room+spare)[:multihash.Margin]
	// The signatures come from main memory. In a loop of their own, the misses overlap.
	const cacheLine = 64
	signatures := d.random.Rest()
	var touched byte
	for at := 0; at < min(len(signatures), RunSize*cacheLine); at += cacheLine {
		touched += signatures[at]
	}
	d.touched = touched
	d.fetchWords(RunSize) // and no more, since checking a run's signatures empties the cache
	for i := range run.Entries {
		start := len(data)
		var present bool
		data, present = d.next(data, &run.Records[i])
		if data == nil {
			return errBlock
		}
		if !present {
			return ErrAbsent
		}
		run.Entries[i] = multihash.Extent{Start: uint32(start), End: uint32(len(data))}
	}
	run.Data = data[:len(data)+multihash.Margin]
	return nil
}
