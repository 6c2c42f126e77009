package ceremony

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/sethvargo/go-diceware/diceware"

	"meridian.example/cadastre/entry"
)

func TestWordsAreTheSameInEveryRelease(t *testing.T) {
	if got, want := Words(entry.Hash{31: 7}), "cycle abacus abacus abacus abacus abacus abacus abacus abacus abacus"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	list, all, seen := diceware.WordListEffLarge(), sha256.New(), map[string]bool{}
	for roll := 11111; roll <= 66666; roll++ {
		if word := list.WordAt(roll); word != "" {
			seen[word] = true
			all.Write([]byte(word + "\n"))
		}
	}
	if got := entry.Hash(all.Sum(nil)).String(); len(seen) != 7776 || got != "6d557f0693958fb5e650b68b5bee585eb82cf4da32965505c789e924743bc522" {
		t.Errorf("the library's list has changed: it has %d words, and the sum %s", len(seen), got)
	}
}

func TestEachBitOfADigestChangesItsWords(t *testing.T) {
	digest := entry.Hash(sha256.Sum256(nil))
	seen := map[string]bool{Words(digest): true}
	for bit := range 256 {
		other := digest
		other[bit/8] ^= 1 << (bit % 8)
		words := Words(other)
		if seen[words] || len(strings.Fields(words)) != wordCount {
			t.Fatalf("bit %d gives %q", bit, words)
		}
		seen[words] = true
	}
}
