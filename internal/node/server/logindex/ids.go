package logindex

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A record change can be logged only close to its stamp. Any other can be
// anywhere after it, but those are few, so each whole chunk also has a list of
// how their IDs start. The lists stay in memory.
//
//	idsMagic, the chunk's hash, 4 bytes of each ID in ascending order, CRC-32C of all that
const idsMagic = "cadastre change ids 1\n"

type idList []uint32

func idStart(id entry.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// add notes an entry, if it is a change other than to a record.
func (l idList) add(logged []byte) idList {
	if c := document.ParseUnlessRecord(logged); c != nil {
		return append(l, idStart(c.ID()))
	}
	return l
}

func (l idList) encode(chunk merkle.Hash) []byte {
	b := append([]byte(idsMagic), chunk[:]...)
	for _, start := range slices.Sorted(slices.Values(l)) {
		b = binary.BigEndian.AppendUint32(b, start)
	}
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// decodeIDs is not sound if the file is damaged, or is another chunk's or another version's.
func decodeIDs(file []byte, chunk merkle.Hash) (l idList, sound bool) {
	b, ok := bytes.CutPrefix(file, append([]byte(idsMagic), chunk[:]...))
	if !ok || len(b) < 4 || len(b)%4 != 0 || crc32.Checksum(file[:len(file)-4], castagnoli) != binary.BigEndian.Uint32(b[len(b)-4:]) {
		return nil, false
	}
	l = make(idList, len(b)/4-1)
	for i := range l {
		l[i] = binary.BigEndian.Uint32(b[4*i:])
	}
	return l, true
}

func (x *Index) idsPath(chunk uint64) string {
	return filepath.Join(x.dir, fmt.Sprintf("%06d.ids", chunk))
}

// An idsKey has the chunk's hash, since a recovery can move a running mirror to another branch.
type idsKey struct {
	chunk uint64
	hash  merkle.Hash
}

// ids returns the list of a whole saved chunk, if there is a sound one.
func (x *Index) ids(chunk uint64) (idList, bool) {
	hash, err := x.log.Hash(segment.ChunkLevel, chunk)
	if err != nil {
		return nil, false
	}
	if l, ok := x.idLists.Load(idsKey{chunk, hash}); ok {
		return l.(idList), true
	}
	f, _, err := segment.OpenRegular(x.idsPath(chunk))
	if err != nil {
		return nil, false
	}
	defer f.Close()
	file, _ := io.ReadAll(io.LimitReader(f, 5*segment.ChunkSize)) // a short read fails the checksum
	l, sound := decodeIDs(file, hash)
	if !sound {
		return nil, false
	}
	x.idLists.Store(idsKey{chunk, hash}, l)
	return l, true
}

// MayHold is false only if a whole saved chunk surely lacks the change with
// this ID. The change must not be one to a record.
func (x *Index) MayHold(chunk uint64, id entry.ID) bool {
	l, listed := x.ids(chunk)
	_, found := slices.BinarySearch(l, idStart(id))
	return found || !listed
}
