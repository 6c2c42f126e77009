package batch

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"meridian.example/cadastre/internal/crypto/batch/curve"
	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/sig"
)

const baseKey = 0 // the base point is summed like a key

// A keyTable numbers keys and decodes each once. It lasts from batch to batch.
type keyTable struct {
	publics []sig.PublicKey
	points  []curve.Affine
	// unusable has the keys that are no points, or are of small order. It is nearly always empty.
	unusable map[int32]bool

	// byHash is a hash table, in which 0 is empty. A Go map would hold every key a
	// second time, and miss the cache more.
	byHash []int32

	// byName has the number of the key with each name, or 0 if that is not known yet. Name 0 is none.
	byName []int32
	cache  *keyCache

	// The rest is working memory.
	unknown   []unknownKey
	undecoded []int
	encodings [curve.Group][32]byte
	decoded   [curve.Group]curve.Affine
	touched   int32 // keeps the compiler from dropping reads
}

// An unknownKey is that of a message whose name did not give its number.
type unknownKey struct {
	message int32
	hash    uint32
	guess   int32
}

func (t *keyTable) reset() {
	t.publics = append(t.publics[:0], sig.PublicKey{})
	t.points = append(t.points[:0], curve.Base)
	t.unusable = map[int32]bool{}
	clear(t.byHash)
	t.forgetNames()
}

func (t *keyTable) forgetNames() { t.byName = append(t.byName[:0], 0) }

// hashSeed is secret, so that nobody can choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashOf(public *sig.PublicKey) uint32 { return uint32(maphash.Bytes(hashSeed, public[:])) }

// findAll sets keys[i] to the number of the key in messages[i], adding it if need be. names[i] is that key's name.
func (t *keyTable) findAll(keys []int32, names []uint32, messages []multihash.Message, w *curve.Workspace) {
	t.reserve(len(keys))
	if more := int(slices.Max(names)) + 1 - len(t.byName); more > 0 {
		t.byName = append(t.byName, make([]int32, more)...)
	}
	// Most keys have left the cache. Go has no prefetch instruction, and only in a
	// tight loop do the misses overlap.
	for i, name := range names {
		keys[i] = t.byName[name]
	}
	unknown := t.unknown[:0]
	for i, k := range keys {
		if k == 0 {
			unknown = append(unknown, unknownKey{message: int32(i), hash: hashOf(keyOf(&messages[i]))})
		}
	}
	mask := uint32(len(t.byHash) - 1)
	for i := range unknown {
		unknown[i].guess = t.byHash[unknown[i].hash&mask]
	}
	var touched int32
	for _, u := range unknown {
		touched += int32(t.publics[u.guess][0])
	}
	t.unknown, t.touched = unknown, touched
	for _, u := range unknown {
		public := keyOf(&messages[u.message])
		slot := t.slotOf(u.hash, public)
		if *slot == 0 {
			*slot = int32(len(t.publics))
			t.publics = append(t.publics, *public)
		}
		keys[u.message], t.byName[names[u.message]] = *slot, *slot
	}
	t.byName[0] = 0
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
	first := len(t.points)
	t.points, t.undecoded = resize(t.points, len(t.publics)), t.undecoded[:0]
	t.cache.get(t.points[first:], t.publics[first:])
	for k := first; k < len(t.publics); k++ {
		if !t.points[k].Valid() {
			t.undecoded = append(t.undecoded, k)
		}
	}
	for group := range slices.Chunk(t.undecoded, curve.Group) {
		encodings, points := &t.encodings, &t.decoded
		for i, k := range group {
			encodings[i] = t.publics[k]
		}
		w.Decode(points[:], encodings[:len(group)])
		for i, k := range group {
			if t.points[k] = points[i]; points[i].Valid() && !points[i].SmallOrder() {
				t.cache.put(&t.publics[k], &points[i])
			} else { // it counts zero times, but a term needs a point
				t.points[k], t.unusable[int32(k)] = curve.Base, true
			}
		}
	}
}

func (t *keyTable) isUsable(k int32) bool { return len(t.unusable) == 0 || !t.unusable[k] }
