package stage

import (
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/rules"
)

func TestAddressesSpreadEvenlyOverAllShardsButACrowdedSetShard(t *testing.T) {
	const names = 40_000
	dice := rand.New(rand.NewPCG(1, 2))
	for shards := 1; shards <= 2*ManyShards; shards++ {
		plan := (&Plan{Ruled: []rules.Epoch{{}}, Shards: shards, Seed: [2]uint64{dice.Uint64(), dice.Uint64() | 1}}).Prepare()
		counts := make([]int, shards)
		for range names {
			counts[plan.ShardOf(ShapeIPv6, dice.Uint64())]++
		}
		if shards >= ManyShards {
			if counts[SetShard] > 0 {
				t.Errorf("of %d shards, that of the AS numbers has %d addresses", shards, counts[SetShard])
			}
			counts = counts[SetShard+1:]
		}
		for _, count := range counts {
			if share := names / len(counts); count < share*9/10 || count > share*11/10 {
				t.Fatalf("%d shards have %v", shards, counts)
			}
		}
	}
}
