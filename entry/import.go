package entry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/codec"
)

const (
	importDomain   = "cadastre/import/v1\n"
	importedDomain = "cadastre/imported-holder/v1\n"
	importHeader   = 1 + 32
	// The log is stored and served in runs of entries, so small chunks keep
	// a proof or a tile from the imported part as cheap as any other.
	importTarget = 1024
)

// ImportedHolder is the identity of the holder with this id in the import manifest.
func ImportedHolder(id string) HolderID { return Sum(importedDomain, []byte(id)) }

// ImportedOrganisation is the identity of an imported holder whose organisation object has this
// key, in any case, while its handle is another id. No id has a blank, so none has this identity.
func ImportedOrganisation(key string) HolderID {
	return ImportedHolder("organisation " + strings.ToUpper(key))
}

// ImportHash is how the founding record, or the chunk before, names a chunk.
func ImportHash(chunk []byte) Hash { return Sum(importDomain, chunk) }

// What says which layer an Imported item belongs to.
type What byte

// The kinds of imported item.
const (
	ImportHolder  What = 1 // Holder and Fields
	ImportHolding What = 2 // Holder and Name.Range
	ImportRecord  What = 3 // Name and Fields
	ImportSet     What = 4 // Name.Range and Set, from version 7 of the rules
)

// Imported is one item of the import manifest.
type Imported struct {
	What   What
	Holder HolderID
	Name   Name
	Fields Fields
	Set    *ImportedSet
}

// ImportedSet is one list of an AS set's members.
type ImportedSet struct {
	Name     string
	Position uint32
	Text     string
}

// Manifest packs items into the import chunks that follow the founding record.
// Each chunk names the next by hash, so signing the first hash signs them all.
// Add a holder before its holdings.
type Manifest struct {
	chunks [][]byte
	item   []byte
}

// Add appends an item.
func (m *Manifest) Add(item Imported) error {
	b := append(m.item[:0], byte(item.What))
	switch item.What {
	case ImportHolder:
		b = codec.AppendBytes(append(b, item.Holder[:]...), item.Fields)
	case ImportHolding:
		b = item.Name.Range.Append(append(b, item.Holder[:]...))
	case ImportRecord:
		b = codec.AppendBytes(item.Name.Append(b), item.Fields)
	case ImportSet:
		b = codec.AppendBytes(item.Name.Range.Append(b), item.Set.Name)
		b = codec.AppendBytes(binary.AppendUvarint(b, uint64(item.Set.Position)), item.Set.Text)
	}
	m.item = b
	r := codec.NewReader(b)
	readImported(&r)
	if err := r.Finish(); err != nil {
		return err
	}
	if importHeader+len(b) > MaxSize {
		return fmt.Errorf("it takes %d bytes, and the limit is %d", len(b), MaxSize-importHeader)
	}
	if n := len(m.chunks); n == 0 || len(m.chunks[n-1])+len(b) > importTarget {
		m.chunks = append(m.chunks, make([]byte, importHeader, importTarget))
	}
	last := &m.chunks[len(m.chunks)-1]
	*last = append(*last, b...)
	return nil
}

// Finish returns the entries, and the hash of the first, or zero if there are none.
func (m *Manifest) Finish() (first Hash, chunks [][]byte) {
	for _, chunk := range slices.Backward(m.chunks) {
		first = LinkImport(chunk, first)
	}
	return first, m.chunks
}

// TakeFull removes and returns the chunks that Add will not extend, for a manifest too large
// for memory. They come before those of Finish, and the caller must link them with [LinkImport].
func (m *Manifest) TakeFull() (chunks [][]byte) {
	full := max(0, len(m.chunks)-1)
	chunks, m.chunks = m.chunks[:full:full], m.chunks[full:]
	return chunks
}

// LinkImport makes a Manifest's chunk name the next, and returns the chunk's own hash.
func LinkImport(chunk []byte, next Hash) Hash {
	chunk[0] = byte(TypeImport)
	copy(chunk[1:], next[:])
	return ImportHash(chunk)
}

// ParseImport reads a chunk: the hash of the next, zero in the last, and its
// items, whose fields alias b.
func ParseImport(b []byte) (next Hash, items []Imported, err error) {
	return AppendImport(make([]Imported, 0, 16), b) // about what a chunk holds
}

// AppendImport is ParseImport for a caller that has memory for the items.
func AppendImport(items []Imported, b []byte) (next Hash, _ []Imported, err error) {
	r := codec.NewReader(b)
	if Type(r.Byte()) != TypeImport {
		r.Fail(errors.New("its first byte is not 4"))
	}
	next = r.Hash()
	for r.Len() > 0 {
		items = append(items, readImported(&r))
	}
	if err := r.Finish(); err != nil {
		return Hash{}, nil, fmt.Errorf("malformed import chunk: %w", err)
	}
	return next, items, nil
}

// ImportedRecords yields the records of a chunk that ParseImport has accepted. It does
// not check their fields again, which is most of the work of parsing.
func ImportedRecords(b []byte) iter.Seq[Imported] {
	return func(yield func(Imported) bool) {
		r := codec.NewReader(b)
		r.Take(importHeader)
		for r.Len() > 0 {
			if item := readUnchecked(&r); item.What == ImportRecord && !yield(item) {
				return
			}
		}
	}
}

func readImported(r *codec.Reader) Imported {
	item := readUnchecked(r)
	r.Fail(item.Fields.Check())
	return item
}

func readUnchecked(r *codec.Reader) Imported {
	item := Imported{What: What(r.Byte())}
	switch item.What {
	case ImportHolder:
		item.Holder = r.Hash()
		item.Fields = r.Bytes()
	case ImportHolding:
		item.Holder = r.Hash()
		item.Name.Range = r.Range()
	case ImportRecord:
		item.Name.read(r)
		item.Fields = r.Bytes()
	case ImportSet:
		item.Name.Range = r.Range()
		name, position, text := r.Bytes(), r.Uint(), r.Bytes()
		if position > math.MaxUint32 || !IsText(name) || !IsText(text) {
			r.Fail(fmt.Errorf("set %.40q needs a position below 2^32, and UTF-8 with no control character but the newline", name))
		}
		item.Set = &ImportedSet{string(name), uint32(position), string(text)}
	default:
		r.Fail(fmt.Errorf("unknown kind of item %d", item.What))
	}
	return item
}
