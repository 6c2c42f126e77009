package sources

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
)

func TestLargeUnwitnessedChangesAreCutShortAndCrowdOutNoSmallOne(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	var fields entry.Fields
	for _, name := range []string{"a", "b", "c", "d"} {
		fields = fields.With(name, strings.Repeat("x", entry.MaxFieldValue))
	}
	const large = 2 * maxLargeBytes / (4 * entry.MaxFieldValue)
	change := func(n uint64) []byte {
		c := &entry.Change{Context: chain.Current().Context, Stamp: entry.Stamp{Seq: n}, Op: &entry.Erase{Index: 1}}
		if 0 < n && n <= large {
			c.Op = &entry.SetFields{Fields: fields}
		}
		return c.Bytes()
	}
	c := new(provenlog.Copies)
	for _, size := range []uint64{1, large + 2} {
		c.Opened = append(c.Opened, provenlog.NewSource(t.Context(), &archive.Copy{Log: invented{size: size, entry: change}}))
	}
	tree := stitch.NewPool(t.Context(), c.Opened[0]).Prove(1, merkle.Leaf(change(0)), stitch.Quick)
	found, more := unwitnessed(t.Context(), c, chain, tree, []uint64{1, 1})
	if len(found) > large/2+1 || len(found) < 2 || found[len(found)-1].Index != large+1 || !more {
		t.Errorf("it lists %d of %d changes; more: %t", len(found), large+1, more)
	}
}
