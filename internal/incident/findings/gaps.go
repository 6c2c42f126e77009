package findings

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// LatestRecoverySize is the size of the latest recovery's head, or 0.
func LatestRecoverySize(chain *trust.Chain) uint64 {
	if r := history.LatestRecovery(chain, chain.Current().Number); r != nil {
		return r.Head.Size
	}
	return 0
}

// FirstMissing is the index of the first of the Missing entries. It is beyond any index if there is none.
func (f *Findings) FirstMissing() uint64 {
	if len(f.Missing) == 0 {
		return math.MaxUint64
	}
	return f.Missing[0].First
}

// FollowsLoss reports whether the change at index may have relied on an entry that is newly lost.
func (f *Findings) FollowsLoss(index uint64) bool { return f.FirstLost != nil && *f.FirstLost < index }

// FirstNewGap returns the first entry that a replay went without and the replicas had,
// since no earlier recovery gave it up. It is beyond any index if there is none.
func FirstNewGap(gaps replay.Gaps, givenUp []trust.Hole) uint64 {
	givenUp = slices.SortedFunc(slices.Values(givenUp), func(a, b trust.Hole) int { return cmp.Compare(a.First, b.First) })
	for _, gap := range gaps {
		index := gap.First
		for _, hole := range givenUp {
			if hole.First <= index && index < hole.End {
				index = hole.End
			}
		}
		if index < gap.End {
			return index
		}
	}
	return math.MaxUint64
}
