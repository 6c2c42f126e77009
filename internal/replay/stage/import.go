package stage

import (
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

// ImportedRecords are one shard's records of an import chunk. They count only if an
// effect at the same index says that it was Imported. They start with the type of their entry.
type ImportedRecords []byte

// Add appends a record.
func (list ImportedRecords) Add(item *entry.Imported) ImportedRecords {
	if len(list) == 0 {
		list = append(list, byte(entry.TypeImport))
	}
	return codec.AppendBytes(item.Name.Append(list), item.Fields)
}

// All yields the records, which alias the list.
func (list ImportedRecords) All(yield func(entry.Imported) bool) {
	named(list[1:]).all(func(name entry.Name, fields []byte) bool {
		return yield(entry.Imported{What: entry.ImportRecord, Name: name, Fields: fields})
	})
}

// AppendImportedList appends an item that is an entry.ImportSet.
func AppendImportedList(b []byte, item entry.Imported) []byte {
	b = codec.AppendBytes(item.Name.Range.Append(b), item.Set.Name)
	return codec.AppendBytes(binary.AppendUvarint(b, uint64(item.Set.Position)), item.Set.Text)
}

// ReadImportedList reads what AppendImportedList appended.
func ReadImportedList(b []byte) entry.Imported {
	r := codec.NewReader(b)
	return entry.Imported{
		What: entry.ImportSet, Name: entry.Name{Range: r.Range()},
		Set: &entry.ImportedSet{Name: string(r.Bytes()), Position: uint32(r.Uint()), Text: string(r.Bytes())},
	}
}

// ImportLinkSize is about what AddImportLink adds.
const ImportLinkSize = 1 + 3*len(entry.Hash{})

// AddImportLink adds all that the holdings need of an import chunk with only records:
// its hash, that of the next, and the ID that it has if it is not the one expected.
func (list Entries) AddImportLink(place uint16, id entry.ID, hash, next entry.Hash) Entries {
	list = append(append(binary.LittleEndian.AppendUint16(list, place), importLink), id[:]...)
	list = append(list, byte(1+len(hash)+len(next)), byte(entry.TypeImport))
	return append(append(list, hash[:]...), next[:]...)
}

// ImportLink returns the two hashes of an entry that IsImportLink.
func (e *Entry) ImportLink() (hash, next entry.Hash) {
	return entry.Hash(e.Bytes[1:]), entry.Hash(e.Bytes[1+len(hash):])
}
