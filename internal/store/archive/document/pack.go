// Package document stores evidence and personal data beside the log.
//
// A document is named by the index of the change that brought it and by its
// hash, so anyone can check one against the log. The documents of one segment
// share a pack: a header, then frames that a reader can find again after
// damage. The same bytes carry documents between nodes.
//
// Erasing overwrites the document's frame and notes its name, so that no repair
// brings it back. A pack shared by hard link is never changed in place.
package document

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

// A Key names a document.
type Key struct {
	Index uint64     `json:"index"`
	Hash  entry.Hash `json:"hash"`
}

func (k Key) String() string { return fmt.Sprintf("document %s of entry %d", k.Hash, k.Index) }

// A Document is a key and the bytes that should hash to it, salt included.
type Document struct {
	Key
	Data []byte
}

// Matches reports whether data is the document that k names.
func (k Key) Matches(data []byte) bool {
	return len(data) <= entry.MaxDocument && entry.Document(data).Hash() == k.Hash
}

// Needed appends the keys of the documents that the entry at index names.
func Needed(keys []Key, index uint64, e []byte) []Key {
	if c := ParseUnlessRecord(e); c != nil {
		for _, a := range c.Documents() {
			keys = append(keys, Key{index, a.Hash})
		}
	}
	return keys
}

// ParseUnlessRecord returns the change in e, or nil if e is none or is a
// record change. Those are nearly all of the log, and never touch a document.
func ParseUnlessRecord(e []byte) *entry.Change {
	if code := entry.CodeOf(e); code == 0 || code >= entry.CodeCreateRecord && code <= entry.CodeDeleteRecord {
		return nil
	}
	c, _ := entry.ParseChange(e)
	return c
}

// FrameHead is how many bytes a pack has before each document.
const FrameHead = headLen

const (
	keyLen  = 8 + 32
	headLen = keyLen + 4 + 4 // key, length, checksum of both
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	packHeader = durable.Stamp("cadastre documents 1")
)

func packPath(dir string, segment uint64) string {
	return filepath.Join(dir, PackName(segment))
}

// PackName returns the name of the file that holds the documents of a segment.
func PackName(segment uint64) string { return fmt.Sprintf("%06d.pack", segment) }

func packNumber(name string) (uint64, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, ".pack"), 10, 32)
	return n, err == nil && packPath("", n) == name
}

func appendKey(b []byte, k Key) []byte {
	return append(binary.BigEndian.AppendUint64(b, k.Index), k.Hash[:]...)
}

func parseKey(b []byte) Key { return Key{binary.BigEndian.Uint64(b), entry.Hash(b[8:])} }

func appendSum(b []byte, n int) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[len(b)-n:], castagnoli))
}

func sumHolds(b []byte) bool {
	return crc32.Checksum(b[:len(b)-4], castagnoli) == binary.BigEndian.Uint32(b[len(b)-4:])
}

func appendHead(b []byte, d Document) []byte {
	return appendSum(binary.BigEndian.AppendUint32(appendKey(b, d.Key), uint32(len(d.Data))), headLen-4)
}

func appendFrame(b []byte, d Document) []byte { return append(appendHead(b, d), d.Data...) }

// A Writer writes documents in the format of a pack.
type Writer struct{ w *bufio.Writer }

// NewWriter starts a pack on w. Flush reports any error.
func NewWriter(w io.Writer) Writer {
	b := bufio.NewWriterSize(w, 1<<16)
	_, _ = b.WriteString(packHeader)
	return Writer{b}
}

// Add writes one document as it is given. It makes no copy, since a node whose collector
// is paused or slow would keep the copies of a whole pack.
func (w Writer) Add(d Document) {
	_, _ = w.w.Write(appendHead(w.w.AvailableBuffer(), d))
	_, _ = w.w.Write(d.Data)
}

// Flush ends the pack.
func (w Writer) Flush() error { return w.w.Flush() }

// WritePack replaces the pack of one segment in dir with docs, as they are given.
func WritePack(dir string, segment uint64, docs []Document) error {
	return writePack(dir, segment, func(w Writer) error {
		for _, d := range docs {
			w.Add(d)
		}
		return nil
	})
}

func writePack(dir string, segment uint64, fill func(Writer) error) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.Stream(packPath(dir, segment), 0o600, func(file io.Writer) error {
		w := NewWriter(file)
		return errors.Join(fill(w), w.Flush())
	})
}
