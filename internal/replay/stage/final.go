package stage

import "meridian.example/cadastre/state"

// Final takes what each shard ends with, from any number of goroutines. A state.Builder is one.
type Final interface {
	Absorb(shard *state.Builder)
}
