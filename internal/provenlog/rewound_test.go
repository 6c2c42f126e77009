package provenlog

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

func TestARewoundHeadIsProvenWithNoSearch(t *testing.T) {
	var kept merkle.Edge
	for i := range 910 {
		kept.Append(merkle.Leaf(fmt.Append(nil, i)))
	}
	const size = 1116
	copies := Sources{Rewound: kept.PaddedSubtrees(size)}.OpenAround(t.Context(), nil)
	tree := copies.Pool.Prove(size, kept.Padded(size), stitch.Quick)
	if tree == nil || !tree.Contains(kept.Size(), kept.Root()) || tree.BlanksFrom() != kept.Size() {
		t.Error("the head's own subtrees do not prove it")
	}
}
