package trie

import (
	"bytes"
	"cmp"
	"math/rand/v2"
)

const spotHashSize = 4

// Spots returns up to about count leaves, drawn at random and evenly by bytes, each as its key and the start of
// its hash. From those [Tree.ShareLacking] tells about how much a fetch of t would bring, before it brings any.
func (t Tree) Spots(count int) (spots []byte) {
	for _, k := range t.Sample(int(t.Weight()) / (runWeight / blockSize) / count) {
		n := t.Under(k).root
		for !n.isLeaf() {
			side := rand.IntN(2)
			n = cmp.Or(n.child(side), n.child(1-side)).open()
		}
		spots = append(appendPairHead(spots, n.key(), spotHashSize), n.hash[:spotHashSize]...)
	}
	return spots
}

// ShareLacking returns the share of another tree's Spots that t does not have. It is 0 if they are too few to tell, or malformed.
func (t Tree) ShareLacking(spots []byte) float64 {
	const fewest = 16
	lacking, all := 0, 0
	for ; len(spots) > 0; all++ {
		p, rest, ok := cutPair(spots)
		if !ok {
			return 0
		}
		if own := t.Under(p.key).Root(); !bytes.Equal(own[:spotHashSize], p.value) {
			lacking++
		}
		spots = rest
	}
	if all < fewest {
		return 0
	}
	return float64(lacking) / float64(all)
}
