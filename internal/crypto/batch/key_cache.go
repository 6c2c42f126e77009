package batch

import (
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/crypto/batch/curve"
	"meridian.example/cadastre/sig"
)

// A keyCache has the points of some usable keys, in 14 MiB. Decoding a key costs about as much as its
// term in a sum, and each of a replay's verifiers meets nearly every key.
type keyCache [1 << 17]cachedKey

type cachedKey struct {
	mu sync.Mutex
	// hash is that of public. It can be read without the lock, whose taking would wait for each cache miss in turn.
	hash   atomic.Uint32
	public sig.PublicKey
	point  curve.Affine
}

func (c *keyCache) placeOf(hash uint32) *cachedKey { return &c[hash%uint32(len(c))] }

// get sets each point to that of its key, or to no valid point if c lacks it or is nil.
func (c *keyCache) get(points []curve.Affine, publics []sig.PublicKey) {
	const together = 64
	clear(points)
	for first := 0; c != nil && first < len(publics); first += together {
		some := publics[first:min(first+together, len(publics))]
		var wanted, found [together]uint32
		for i := range some {
			wanted[i] = hashOf(&some[i])
		}
		for i := range some {
			found[i] = c.placeOf(wanted[i]).hash.Load()
		}
		for i := range some {
			if found[i] == wanted[i] {
				points[first+i] = c.placeOf(wanted[i]).pointOf(&some[i])
			}
		}
	}
}

func (k *cachedKey) pointOf(public *sig.PublicKey) (point curve.Affine) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.public == *public {
		point = k.point
	}
	return point
}

// put replaces whichever key had the same place.
func (c *keyCache) put(public *sig.PublicKey, point *curve.Affine) {
	if c == nil {
		return
	}
	hash := hashOf(public)
	place := c.placeOf(hash)
	place.mu.Lock()
	defer place.mu.Unlock()
	place.hash.Store(hash)
	place.public, place.point = *public, *point
}
