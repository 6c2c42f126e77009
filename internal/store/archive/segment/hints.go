package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
)

const (
	hintsMagic   = "cadastre hints 1\n"
	hintsSlotLen = 4 + 4 + 32
	// HintsTableLen is the length of the table with which a file of hints begins.
	HintsTableLen = len(hintsMagic) + Chunks*hintsSlotLen
	// MaxHints is the most bytes of hints that one chunk has.
	MaxHints = 1 << 20
)

// HintsName returns the name of the file that holds the hints of segment n.
func HintsName(n uint64) string { return fmt.Sprintf("%06d.hints", n) }

// Hints make the signatures of one chunk cheaper to check. This package only
// stores them, under the chunk's hash so that they do not outlive a branch.
type Hints struct {
	Chunk uint64
	Root  merkle.Hash
	Bytes []byte
}

// A HintsTable is the start of a file of hints, or any other bytes.
type HintsTable []byte

// slot returns the place of the ith chunk's hints, and the hash that they are for.
func (t HintsTable) slot(i uint64) (at Extent, root merkle.Hash, ok bool) {
	if len(t) < HintsTableLen || !bytes.HasPrefix(t, []byte(hintsMagic)) {
		return at, root, false
	}
	b := t[len(hintsMagic)+int(i)*hintsSlotLen:]
	offset, length := binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:])
	return Extent{int64(offset), int(length)}, merkle.Hash(b[8:hintsSlotLen]), offset != 0 && length <= MaxHints
}

// Locate finds the hints of the chunk that has this hash.
func (t HintsTable) Locate(chunk uint64, root merkle.Hash) (Extent, bool) {
	at, claimed, ok := t.slot(chunk % Chunks)
	return at, ok && claimed == root
}

// ReadHints returns the hints that dir has for the chunks of segment n. Those that
// are absent or cut short have no Root.
func ReadHints(dir string, n uint64) (all [Chunks]Hints) {
	f, _, err := OpenRegular(filepath.Join(dir, HintsName(n)))
	if err != nil {
		return all
	}
	defer f.Close()
	table := make(HintsTable, HintsTableLen)
	if _, err := io.ReadFull(f, table); err != nil {
		return all
	}
	for i := range uint64(Chunks) {
		at, root, ok := table.slot(i)
		if !ok {
			continue
		}
		b := make([]byte, at.Length)
		if _, err := f.ReadAt(b, at.Offset); err == nil {
			all[i] = Hints{n*Chunks + i, root, b}
		}
	}
	return all
}

// PutHints stores the hints of some chunks of one segment, and keeps those of its others.
func PutHints(dir string, hints ...Hints) error {
	if len(hints) == 0 {
		return nil
	}
	n := hints[0].Chunk / Chunks
	all := ReadHints(dir, n)
	for _, h := range hints {
		if h.Chunk/Chunks != n || len(h.Bytes) > MaxHints {
			return fmt.Errorf("%d bytes of hints for chunk %d do not fit in %s", len(h.Bytes), h.Chunk, HintsName(n))
		}
		all[h.Chunk%Chunks] = h
	}
	file, offset := []byte(hintsMagic), HintsTableLen
	for _, h := range all {
		if h.Root == (merkle.Hash{}) {
			file = append(file, make([]byte, hintsSlotLen)...)
			continue
		}
		file = binary.BigEndian.AppendUint32(file, uint32(offset))
		file = binary.BigEndian.AppendUint32(file, uint32(len(h.Bytes)))
		file = append(file, h.Root[:]...)
		offset += len(h.Bytes)
	}
	file = append(make([]byte, 0, offset), file...)
	for _, h := range all {
		file = append(file, h.Bytes...)
	}
	return durable.WriteFile(filepath.Join(dir, HintsName(n)), file, 0o644)
}
