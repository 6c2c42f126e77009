// Package entry defines the bytes of the log's entries. docs/spec/entries.md is the
// specification.
//
// The first byte of an entry is its Type. A change is laid out as
//
//	type=1, opcode, context[32], seen, seq    (seen and seq are varints)
//	the operation's own fields
//	count, then count × (algorithm=1, key[32], signature[64])
//
// and everything before count is its body. The commonest operations, those on
// records, have as their own fields
//
//	holder[32], kind, range                   (the record's name)
//	0, or 1 and a smaller range               (the addresses meant)
//	size, then size bytes of (length, name, length, value) pairs
//
// where a range is its family's byte, then its first and last number in 4 or 16
// bytes each. A witnessed log may also hold bytes that are none of this.
package entry

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

// MaxSize is the largest entry, as tlog-tiles bundles require.
const MaxSize = 65535

// Type is an entry's first byte.
type Type byte

// The types of entry.
const (
	TypeChange    Type = 1
	TypeSeal      Type = 2
	TypeEpochPart Type = 3
	TypeImport    Type = 4
)

// TypeOf is the type that b claims, or 0 if b is empty.
func TypeOf(b []byte) Type {
	if len(b) == 0 {
		return 0
	}
	return Type(b[0])
}

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

// ID identifies a change: the hash of its body, which is what its keys sign.
type ID = Hash

// HolderID identifies a holder: the ID of its enrolment, ImportedHolder, ImportedOrganisation, or Pool.
type HolderID = Hash

// Pool is the holder of the numbers that are not allocated. Its contacts are
// the registrar's keys.
var Pool HolderID

// Sum is SHA-256 of domain followed by data.
func Sum(domain string, data []byte) Hash {
	var stack [320]byte // holds nearly every change, so hashing allocates nothing
	if len(domain)+len(data) <= len(stack) {
		return sha256.Sum256(append(append(stack[:0], domain...), data...))
	}
	h := sha256.New()
	h.Write(append(stack[:0], domain...))
	h.Write(data)
	return Hash(h.Sum(stack[:0]))
}

// ParseHash reads 64 hexadecimal digits.
func ParseHash(s string) (Hash, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%.80q is not a hash of 64 hexadecimal digits", s)
	}
	return Hash(b), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// IsZero reports whether h is all zeros, which stands for "none".
func (h Hash) IsZero() bool { return h == Hash{} }

// MarshalText writes hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hexadecimal.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}

// Seal is the entry that ends a batch with the root of the state after it.
func Seal(stateRoot [32]byte) []byte { return append([]byte{byte(TypeSeal)}, stateRoot[:]...) }

// ParseSeal returns the state root if b is a seal.
func ParseSeal(b []byte) (stateRoot Hash, ok bool) {
	if TypeOf(b) != TypeSeal || len(b) != 1+len(stateRoot) {
		return Hash{}, false
	}
	return Hash(b[1:]), true
}

// EpochParts cuts a signed epoch record into the consecutive entries that log
// it. Each is the type, 1 if another part follows or else 0, and a slice.
func EpochParts(record []byte) [][]byte {
	var parts [][]byte
	for slice := range slices.Chunk(record, MaxSize-2) {
		parts = append(parts, append([]byte{byte(TypeEpochPart), 1}, slice...))
	}
	if n := len(parts); n > 0 {
		parts[n-1][1] = 0
	}
	return parts
}

// ParseEpochPart returns the slice of an epoch record that b carries.
func ParseEpochPart(b []byte) (slice []byte, more, ok bool) {
	if TypeOf(b) != TypeEpochPart || len(b) < 3 || len(b) > MaxSize || b[1] > 1 {
		return nil, false, false
	}
	return b[2:], b[1] == 1, true
}
