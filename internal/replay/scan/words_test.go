package scan

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// A copy chooses the numbers of its words. The forgeries would pass a check against the key that had their number before.
func TestAKeyCannotSignForOneWithItsNumberInAnotherDictionary(t *testing.T) {
	const count = 30
	thief := [32]byte{1}
	stored := new(copies)
	var entries [][]byte
	for _, signer := range []sig.PublicKey{sig.KeyFromSeed(thief).Public(), sig.KeyFromSeed([32]byte{2}).Public()} {
		chunk := logtest.Tiny(0, 0, stage.ChunkSize)
		for i := range uint64(count) {
			all := number.IPv4.All()
			c := entry.Change{Stamp: entry.Stamp{Seq: i}, Op: &entry.RecordOp{Action: entry.CodeDeleteRecord, Name: entry.Name{Kind: entry.KindAssignment, Range: all}, Addresses: all}}
			id := c.ID()
			c.Signatures = []entry.Signature{{Key: signer, Value: sig.Signature(ed25519.Sign(slices.Concat(thief[:], signer[:]), id[:]))}}
			chunk[i] = c.Bytes()
		}
		apart := store(t, chunk)
		stored.packed, stored.roots = append(stored.packed, apart.packed...), append(stored.roots, apart.roots...)
		entries = append(entries, chunk...)
	}
	got, read := scanAll(t, Scanner{Plan: newPlan(1), Stored: stored}, entries, 0, 16)
	if len(read) > 0 || len(got[1].shards[0]) != count || !got[1].shards[0][0].isTuple {
		t.Fatal("the changes were not scanned by their words")
	}
	if len(got[0].Bad) != 0 || len(got[1].Bad) != count {
		t.Errorf("of %d signatures each, %d true ones and %d forgeries are bad", count, len(got[0].Bad), len(got[1].Bad))
	}
}
