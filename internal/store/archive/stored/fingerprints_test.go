package stored

import (
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestAFingerprintMatchesOnlyTheProvenBytes(t *testing.T) {
	stored := func(words, blocks string) *segment.Packed {
		return &segment.Packed{Words: []byte(words), Blocks: []byte(blocks)}
	}
	known, root := NewFingerprints(), merkle.Hash{1}
	known.Add(root, stored("words", "blocks"))
	if !known.match(root, stored("words", "blocks")) {
		t.Error("the same bytes do not match")
	}
	if !known.match(root, stored("words and more", "blocks")) {
		t.Error("they do not match beside a longer dictionary")
	}
	if known.match(merkle.Hash{2}, stored("words", "blocks")) {
		t.Error("they match another chunk")
	}
	for _, other := range []*segment.Packed{stored("wards", "blocks"), stored("words", "blacks"), stored("word", "sblocks"), stored("words", "blocks\x00")} {
		if known.match(root, other) {
			t.Errorf("%q and %q match", other.Words, other.Blocks)
		}
	}
}
