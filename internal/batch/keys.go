package batch

import (
	"hash/maphash"

	"meridian.example/cadastre/internal/batch/curve"
	"meridian.example/cadastre/sig"
)

const (
	baseKey   = 0       // the base point is summed like a key
	mostWords = 1 << 20 // bounds keyTable.byWord
)

// A keyTable numbers keys and decodes each once. It lasts from batch to batch.
type keyTable struct {
	publics []sig.PublicKey
	points  []curve.Affine // of the first keys; decode catches up
	usable  []bool         // false if the key is no point, or is of small order

	byWord []int32 // guesses, which find checks
	// byHash is a hash table, in which 0 is empty. A Go map would hold every key a
	// second time, and miss the cache more.
	byHash []int32
}

func (t *keyTable) reset() {
	t.publics = append(t.publics[:0], sig.PublicKey{})
	t.points = append(t.points[:0], curve.Base)
	t.usable = append(t.usable[:0], true)
	clear(t.byHash)
}

// find returns the number of public, adding it if need be.
func (t *keyTable) find(word uint32, public *sig.PublicKey) int32 {
	if uint(word) < uint(len(t.byWord)) {
		if k := t.byWord[word]; k != baseKey && int(k) < len(t.publics) && same(&t.publics[k], public) {
			return k
		}
	}
	k := t.findByHash(public)
	if word < mostWords {
		t.byWord = resize(t.byWord, max(len(t.byWord), int(word)+1))
		t.byWord[word] = k
	}
	return k
}

// same is *a == *b without a call.
func same(a, b *sig.PublicKey) bool {
	return [16]byte(a[:]) == [16]byte(b[:]) && [16]byte(a[16:]) == [16]byte(b[16:])
}

func (t *keyTable) findByHash(public *sig.PublicKey) int32 {
	if 2*len(t.publics) >= len(t.byHash) {
		t.byHash = make([]int32, max(64, 2*len(t.byHash)))
		for k := baseKey + 1; k < len(t.publics); k++ {
			*t.slotOf(&t.publics[k]) = int32(k)
		}
	}
	slot := t.slotOf(public)
	if *slot == 0 {
		*slot = int32(len(t.publics))
		t.publics = append(t.publics, *public)
	}
	return *slot
}

// hashSeed is secret, so that nobody can choose keys that collide.
var hashSeed = maphash.MakeSeed()

// slotOf returns the slot of t.byHash that holds public, or else the empty one
// where it belongs.
func (t *keyTable) slotOf(public *sig.PublicKey) *int32 {
	for i := maphash.Bytes(hashSeed, public[:]); ; i++ {
		slot := &t.byHash[i&uint64(len(t.byHash)-1)]
		if *slot == 0 || same(&t.publics[*slot], public) {
			return slot
		}
	}
}

// decode finds the points of the keys that are new.
func (t *keyTable) decode(w *curve.Workspace) {
	for len(t.points) < len(t.publics) {
		first := len(t.points)
		var encodings [curve.Group][32]byte
		n := min(len(encodings), len(t.publics)-first)
		for i := range n {
			encodings[i] = t.publics[first+i]
		}
		t.points = resize(t.points, first+n)
		w.Decode(t.points[first:], encodings[:n])
		for _, p := range t.points[first:] {
			t.usable = append(t.usable, p.Valid() && !p.SmallOrder())
		}
	}
}
