package watch

import (
	"math"
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A timeline says at which entry each of a chain's epochs opens.
type timeline struct {
	records []*trust.Record
	effects []rules.Epoch
	// opens never falls. An epoch whose record lies on a branch that was given up opens with the one that gave it up.
	opens []uint64
}

func timelineOf(chain *trust.Chain) timeline {
	t := timeline{chain.Records(0), chain.Effects(), make([]uint64, chain.Current().Number)}
	first := uint64(math.MaxUint64)
	for i, record := range slices.Backward(t.records) {
		first = min(first, record.Head.Size)
		t.opens[i] = first
	}
	return t
}

func (t timeline) epochsAt(index uint64) []rules.Epoch {
	opened, _ := slices.BinarySearch(t.opens, index+1)
	return t.effects[:opened]
}

func (t timeline) recoveriesAt(index uint64) (due []recovery) {
	for i, record := range t.records {
		if record.Kind == trust.Recovery && t.opens[i] == index {
			due = append(due, recovery{record, t.effects[:i+1]})
		}
	}
	return due
}

// recoveryAfter returns the next entry at which a recovery opens, or else the highest number.
func (t timeline) recoveryAfter(index uint64) uint64 {
	for i, record := range t.records {
		if record.Kind == trust.Recovery && t.opens[i] > index {
			return t.opens[i]
		}
	}
	return math.MaxUint64
}
