package settle

import (
	"maps"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/provenlog/stitch"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestRetainedRowsGiveAPointOnlyFromThoseWhoAnsweredUnderThatRecord(t *testing.T) {
	founded := tt.Found(t, tt.Escrowing(40, 25))
	first := founded.Current()
	chain := tt.Extend(t, founded, tt.Recovery(first, tt.NewLog(100, 100).Tree(50)))
	members := first.Config.Witnesses.Members
	for name, c := range map[string]struct {
		record    *trust.Record
		witnesses []trust.Cosigner
		want      bool
	}{
		"ten who answered":            {first.Record, members[:10], true},
		"nine, and all who missed it": {first.Record, members[16:], false},
		"a rival record's opening":    {tt.Escrowing(4, 3), members, false},
	} {
		log := slices.Concat(entry.EpochParts(c.record.Marshal()), [][]byte{entry.Seal(trust.Hash{1})})
		source, retained := stitch.NewSparse("copy"), map[trust.Cosigner][]clock.Row{}
		source.AddEntries(0, log...)
		for _, w := range c.witnesses {
			retained[w] = []clock.Row{{Epoch: 1, Tree: checkpoint.Tree{Size: source.Size(), Root: merkle.RootOf(log, 0, nil)}}}
		}
		pool := stitch.NewPool(t.Context(), source)
		if p, ok := retainedPoint(chain, pool, agreementWith(pool, 0, source.Size()), maps.All(retained)); ok != c.want {
			t.Errorf("%s: %+v", name, p)
		}
	}
}
