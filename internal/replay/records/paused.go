package records

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A set that loads a state has other titles than one that followed the log, and no cut left to make, so it counts
// another stage.Cost. One that loads the Uncut records of a set, and is given its titles, counts just as that would have.

// Uncut has the records as the shards do, with every cut still put off and nothing pruned. No shard may go on while it is read.
func (all *Set) Uncut() stage.Lower {
	return source{all, func(_ *reader, _ *record, packed rules.Record, _ *entry.Name) rules.Record { return packed }}
}

// AppendTitles adds to b what RestoreTitles reads. Every shard must be at the end of one chunk.
func (all *Set) AppendTitles(b []byte) []byte {
	for t := range all.shards[0].upper.allTitles {
		b = t.Range.Append(b)
		for _, index := range t.Value.dropped {
			b = binary.AppendUvarint(b, index)
		}
	}
	return b
}

// RestoreTitles is for a new set over the Uncut records of another, with the same holdings.
func (all *Set) RestoreTitles(b []byte) error {
	var failed atomic.Bool
	all.each(func(s *Shard) {
		if !s.upper.restoreTitles(b) {
			failed.Store(true)
		}
	})
	if failed.Load() {
		return errors.New("the saved titles are not those of the holdings")
	}
	return nil
}

func (u *upper) restoreTitles(b []byte) bool {
	for r := codec.NewReader(b); r.Len() > 0; {
		numbers, dropped := r.Range(), [...]uint64{r.Uint(), r.Uint()}
		if r.Len() == 0 && r.Finish() != nil {
			return false
		}
		switch t := u.covering(new(number.Single(numbers.Family, numbers.First)), nil); {
		case t == nil:
			return false
		case t.Range == numbers:
			t.Value.dropped = dropped
		default:
			u.titles.Set(numbers, holding{holder: t.Value.holder, dropped: dropped})
		}
	}
	return true
}
