package batch_test

import (
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/sig"
)

type signed struct {
	key    sig.PublicKey
	digest [32]byte
	sig    sig.Signature
}

func verify(v *batch.Verifier, all []signed) []int {
	for i := range all {
		v.Add(&all[i].key, &all[i].digest, &all[i].sig)
	}
	return v.Verify()
}

// A shape says who signs a batch and which signatures are bad.
type shape struct {
	name    string
	keys    int     // drawn unevenly from this many; 0 for keys used one to three times
	bad     float64 // share of signatures
	bunched bool
}

var shapes = []shape{
	{name: "standard", keys: 45000},
	{name: "one-key", keys: 1},
	{name: "short-lived"},
	{name: "rare-bad", keys: 45000, bad: 0.00002},
	{name: "thin-bad", keys: 45000, bad: 0.003},
	{name: "bunched-bad", keys: 45000, bad: 0.003, bunched: true},
	{name: "one-key-thin-bad", keys: 1, bad: 0.003},
	{name: "short-lived-thin-bad", bad: 0.003},
	{name: "all-bad", keys: 45000, bad: 1},
}

// generate returns n signatures and the positions of the bad ones. Long-lived
// keys are the same for every seed.
func (s shape) generate(seed uint64, n int) (all []signed, bad []int) {
	random := rand.New(rand.NewPCG(seed, 0))
	signer, keyMaker := fastsign.New([32]byte{1, byte(seed), byte(seed >> 8)}), fastsign.New([32]byte{2})
	keys := make([]fastsign.Key, min(s.keys, 10*n))
	for i := range keys {
		keys[i] = keyMaker.FreshKey()
	}
	zipf := rand.NewZipf(random, 1.01, 1, uint64(max(0, len(keys)-1)))
	var key fastsign.Key
	for uses := 0; len(all) < n; uses-- {
		if len(keys) > 0 {
			key = keys[zipf.Uint64()]
		} else if uses == 0 {
			key, uses = signer.FreshKey(), 1+random.IntN(3)
		}
		digest := keyMaker.FreshKey().Public
		all = append(all, signed{key.Public, digest, signer.Sign(&key, digest)})
	}
	count := int(s.bad * float64(n))
	bad = random.Perm(n)[:count]
	if s.bunched {
		first := random.IntN(n - count + 1)
		for i := range bad {
			bad[i] = first + i
		}
	}
	for _, i := range bad {
		all[i].digest[0]++
	}
	slices.Sort(bad)
	return all, bad
}
