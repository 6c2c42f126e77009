package records

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func FuzzRestoredTitlesAreSavedAlike(f *testing.F) {
	block, _ := number.Parse("10.0.0.0/8")
	part, _ := number.Parse("10.1.0.0/16")
	held := func() *Set {
		s := New((&stage.Plan{Shards: 1, Ruled: []rules.Epoch{{}}}).Prepare(), 0)
		s.upper.titles.Insert(block, holding{})
		return &Set{shards: []*Shard{s}}
	}
	sold := held()
	sold.shards[0].upper.move(&stage.Effect{Index: 7, Numbers: part, Flag: true})
	f.Add(sold.AppendTitles(nil))
	f.Add(sold.AppendTitles(nil)[:5])
	f.Fuzz(func(t *testing.T, b []byte) {
		first, second := held(), held()
		if first.RestoreTitles(b) != nil {
			return
		}
		saved := first.AppendTitles(nil)
		if second.RestoreTitles(saved) == nil && !bytes.Equal(second.AppendTitles(nil), saved) {
			t.Errorf("%x is restored as %x", saved, second.AppendTitles(nil))
		}
	})
}
