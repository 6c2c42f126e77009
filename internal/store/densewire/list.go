// Package densewire brings chunks and pieces to a reader on a narrow link, in the coding of package dense.
//
// A mirror serves files, each named by its SHA-256, and lists that say which files give which
// chunk or piece (list.go). A [Client] believes neither. It takes a form on which two mirrors agree
// (listing.go), from whichever is quicker (download.go), and its caller hashes what that decodes to.
// Whatever goes wrong, the caller is told only to fetch the stored form.
package densewire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/trust"
)

// Path begins a mirror's calls.
const Path = "/dense/"

// The calls. Each is followed by a name.
var (
	ListsPath = fmt.Sprintf("%s%d/lists/", Path, dense.Version)
	FilesPath = fmt.Sprintf("%s%d/files/", Path, dense.Version)
)

// FromParameter asks for a file from an offset on.
const FromParameter = "from"

// StrideChunks is how many chunks share a list.
const StrideChunks = bases.Stride / segment.ChunkSize

// ListOfChunk returns the name of the list that may have a chunk.
func ListOfChunk(n uint64) string { return fmt.Sprintf("log-%d", n/StrideChunks) }

// ListOfBase returns the name of the list that may have a base's pieces.
func ListOfBase(id trust.BaseID) string { return "base-" + id.Digest.String() }

// A File is a prelude, or a coded chunk or piece.
type File struct {
	Hash   [sha256.Size]byte
	Length uint32
}

// FileOf describes some bytes.
func FileOf(b []byte) File { return File{sha256.Sum256(b), uint32(len(b))} }

// Name is that of the file at a mirror, and on a disk.
func (f File) Name() string { return fmt.Sprintf("%x", f.Hash) }

// A Form is the two files that give a chunk or a piece.
type Form struct {
	// Plain is the chunk's hash in the log's tree, or the piece's in its base.
	Plain          [sha256.Size]byte
	Prelude, Coded File
}

// The limits of a list. That many pieces are a state of 16 GiB.
const (
	MaxForms     = 4096
	MaxListBytes = MaxForms*formBytes + sha256.Size

	formBytes = 3*sha256.Size + 2*4
)

var errBadList = errors.New("a list of dense forms is damaged")

// MarshalList returns the fields of the forms in order, with big-endian lengths, and then the SHA-256 of all that.
func MarshalList(forms []Form) []byte {
	list, _ := binary.Append(nil, binary.BigEndian, forms) // A Form has a fixed size.
	sum := sha256.Sum256(list)
	return append(list, sum[:]...)
}

// ParseList undoes MarshalList, and refuses files that are past the coding's limits.
func ParseList(list []byte) ([]Form, error) {
	end := len(list) - sha256.Size
	if end < 0 || end%formBytes != 0 || len(list) > MaxListBytes || sha256.Sum256(list[:end]) != [sha256.Size]byte(list[end:]) {
		return nil, errBadList
	}
	forms := make([]Form, end/formBytes)
	if _, err := binary.Decode(list[:end], binary.BigEndian, forms); err != nil {
		return nil, errBadList
	}
	for _, f := range forms {
		if f.Prelude.Length > dense.MaxPrelude || f.Coded.Length > dense.MaxCoded {
			return nil, errBadList
		}
	}
	return forms, nil
}
