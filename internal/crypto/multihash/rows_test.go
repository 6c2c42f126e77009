package multihash

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRowsGiveTheHashesOfTheStandardLibrary(t *testing.T) { checkRows(t) }

func checkRows(t *testing.T) {
	source, rows := rand.NewChaCha8([32]byte{}), new(Rows)
	dice := rand.New(source)
	for count := range 120 {
		got, want := make([][32]byte, count), make([][32]byte, count)
		for i := range count {
			length := dice.IntN(LongestRow + 1)
			row := rows.Next(length, &got[i])
			_, _ = source.Read(row[:]) // never fails
			want[i] = sha256.Sum256(row[:length])
		}
		if rows.Flush(); !slices.Equal(got, want) {
			t.Fatalf("some of %d messages have another hash", count)
		}
	}
}
