// Package logtest makes up log entries for the tests of storage, and damages
// files. The entries parse, but their signatures are random bytes.
package logtest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Mixed returns seals, changes of many shapes, and some junk.
func Mixed(seed uint64, count int) [][]byte {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	r := rand.New(source)
	random := func(n int) []byte {
		b := make([]byte, n)
		_, _ = source.Read(b)
		return b
	}
	entries := make([][]byte, count)
	for i := range entries {
		holder := entry.HolderID{1, byte(r.IntN(200))}
		c := entry.Change{Context: entry.Hash{byte(i / 3000)}, Stamp: entry.Stamp{Seen: uint64(i), Seq: r.Uint64() >> r.IntN(64)}}
		signers := 1
		switch n := r.IntN(100); {
		case n < 14:
			entries[i] = entry.Seal([32]byte(random(32)))
			continue
		case n < 16:
			entries[i] = random(r.IntN(40))
			continue
		case n < 18:
			c.Op = &entry.Transfer{From: holder, To: entry.HolderID{1, 200 + byte(r.IntN(9))}, Range: someRange(r)}
			signers = r.IntN(4)
		case n < 19:
			c.Op = &entry.Enrol{Setup: entry.Setup{TransferThreshold: 1, ManageThreshold: 1}}
		default:
			c.Op = someRecordOp(r, holder)
			signers = 1 + n/99
		}
		for range signers {
			c.Signatures = append(c.Signatures, entry.Signature{
				Key:   sig.PublicKey{holder[1], byte(r.IntN(2))},
				Value: sig.Signature(random(64)),
			})
		}
		entries[i] = c.Bytes()
	}
	return entries
}

func someRange(r *rand.Rand) number.Range {
	family := number.Families[r.IntN(len(number.Families))]
	n := number.Number{Hi: r.Uint64(), Lo: r.Uint64()}
	if family != number.IPv6 {
		n = number.Number{Lo: n.Lo >> 32}
	}
	block := number.Prefix(family, n, r.IntN(family.Bits()+1))
	if r.IntN(10) == 0 {
		block.Last = n
	}
	return block
}

func someRecordOp(r *rand.Rand, holder entry.HolderID) *entry.RecordOp {
	op := &entry.RecordOp{Action: entry.CodeCreateRecord + entry.Code(r.IntN(3)), Holder: holder}
	op.Name = entry.Name{Kind: entry.Kind(r.IntN(2)), Range: someRange(r)}
	op.Addresses = op.Name.Range
	if r.IntN(20) == 0 {
		op.Addresses.Last = op.Addresses.First
	}
	if op.Action != entry.CodeDeleteRecord {
		for i := range 1 + r.IntN(3)*r.IntN(2)*r.IntN(12) {
			op.Fields = op.Fields.With(fmt.Sprintf("f%02d-%d", i, r.IntN(2)), "São Paulo\nline"[r.IntN(2)*4:][:r.IntN(2)*11])
		}
	}
	return op
}

// Tiny returns the shortest entries that differ, numbered [first, end), for
// tests that need whole segments. Logs of different branches share none.
func Tiny(branch byte, first, end int) [][]byte {
	entries, data := make([][]byte, 0, end-first), make([]byte, 0, 6*(end-first))
	for i := first; i < end; i++ {
		data = binary.BigEndian.AppendUint32(append(data, 0xff, branch), uint32(i))
		entries = append(entries, data[len(data)-6:len(data):len(data)])
	}
	return entries
}

// Evidence returns a change that names a document, and the document.
func Evidence(n int) (change []byte, document entry.Document) {
	document = fmt.Appendf(make([]byte, entry.SaltSize), "private evidence %d.", n)
	c := entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: document.Hash()}}
	return c.Bytes(), document
}

// Root returns the tree hash of entries, by the definition in RFC 6962.
func Root(entries [][]byte) merkle.Hash {
	if len(entries) == 1 {
		return tlog.RecordHash(entries[0])
	}
	half := 1
	for 2*half < len(entries) {
		half *= 2
	}
	return tlog.NodeHash(Root(entries[:half]), Root(entries[half:]))
}

// Damage replaces a file with what change makes of its bytes. Other hard links
// to it are spared.
func Damage(t testing.TB, path string, change func([]byte) []byte) {
	t.Helper()
	b, err := os.ReadFile(path)
	if err == nil {
		err = os.Remove(path)
	}
	if err == nil {
		err = os.WriteFile(path, change(b), 0o600)
	}
	Must(t, err)
}

// Flip flips one bit, that fraction of the way through a file.
func Flip(t testing.TB, path string, at float64) {
	t.Helper()
	Damage(t, path, func(b []byte) []byte {
		b[int(at*float64(len(b)))] ^= 4
		return b
	})
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
