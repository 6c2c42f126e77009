package batch

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"meridian.example/cadastre/internal/batch/curve"
	"meridian.example/cadastre/internal/multihash"
	"meridian.example/cadastre/sig"
)

const baseKey = 0 // the base point is summed like a key

// A keyTable numbers keys and decodes each once. It lasts from batch to batch.
type keyTable struct {
	publics []sig.PublicKey
	points  []curve.Affine
	usable  []bool // false if the key is no point, or is of small order

	// byHash is a hash table, in which 0 is empty. A Go map would hold every key a
	// second time, and miss the cache more.
	byHash []int32

	hashes  []uint32
	touched int32 // keeps the compiler from dropping reads
}

func (t *keyTable) reset() {
	t.publics = append(t.publics[:0], sig.PublicKey{})
	t.points = append(t.points[:0], curve.Base)
	t.usable = append(t.usable[:0], true)
	clear(t.byHash)
}

// hashSeed is secret, so that nobody can choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashOf(public *sig.PublicKey) uint32 { return uint32(maphash.Bytes(hashSeed, public[:])) }

// findAll sets keys[i] to the number of the key in messages[i], adding it if need be.
func (t *keyTable) findAll(keys []int32, messages []multihash.Message, w *curve.Workspace) {
	t.reserve(len(keys))
	t.hashes = resize(t.hashes, len(keys))
	for i := range messages {
		t.hashes[i] = hashOf(keyOf(&messages[i]))
	}
	// Most keys have left the cache. Go has no prefetch instruction, and only in a
	// tight loop do the misses overlap.
	mask := uint32(len(t.byHash) - 1)
	var touched int32
	for i, hash := range t.hashes {
		keys[i] = t.byHash[hash&mask]
	}
	for _, k := range keys {
		touched += int32(t.publics[k][0])
	}
	t.touched = touched
	for i, k := range keys {
		public := keyOf(&messages[i])
		if k != baseKey && same(&t.publics[k], public) {
			continue
		}
		slot := t.slotOf(t.hashes[i], public)
		if *slot == 0 {
			*slot = int32(len(t.publics))
			t.publics = append(t.publics, *public)
		}
		keys[i] = *slot
	}
	t.decode(w)
}

// same is *a == *b without a call.
func same(a, b *sig.PublicKey) bool {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]) }
	return word(0)|word(8)|word(16)|word(24) == 0
}

// reserve makes room for n more keys. Few keys collide in a table that is mostly empty.
func (t *keyTable) reserve(n int) {
	t.publics = room(t.publics, n)
	size := 3 * (len(t.publics) + n)
	if size <= len(t.byHash) {
		return
	}
	t.byHash = make([]int32, 1<<bits.Len(uint(size)))
	for k := baseKey + 1; k < len(t.publics); k++ {
		*t.slotOf(hashOf(&t.publics[k]), &t.publics[k]) = int32(k)
	}
}

// slotOf returns the slot of t.byHash that holds public, or else the empty one
// where it belongs.
func (t *keyTable) slotOf(hash uint32, public *sig.PublicKey) *int32 {
	for i := hash; ; i++ {
		slot := &t.byHash[i&uint32(len(t.byHash)-1)]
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
		for k := first; k < first+n; k++ {
			t.usable = append(t.usable, t.points[k].Valid() && !t.points[k].SmallOrder())
			if !t.usable[k] {
				t.points[k] = curve.Base // it counts zero times, but a term needs a point
			}
		}
	}
}
