// Package hashes has the replay share out its work by the seed of package seeded. A test imports it for that effect.
package hashes

import (
	"math/rand/v2"

	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/stage"
)

func init() {
	seed := seeded.Bytes("the replay's hashes")
	holdings.DrawSecret(rand.NewChaCha8(seed).Uint64)
	// Every plan gets the same, since tests that run side by side would draw in any order.
	stage.NewSeed = func() (uint64, uint64) {
		dice := rand.NewChaCha8(seed)
		return dice.Uint64(), dice.Uint64()
	}
}
