package provenlog

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestACopyAgreesPastASmallHoleThatWasGivenUp(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 600)
	head := checkpoint.Tree{Size: 600, Root: merkle.RootOf(entries, 0, nil)}
	lost := merkle.Holes{{Level: 3, N: 65, Hash: merkle.RootOf(entries[520:528], 520, nil)}}
	lost.Clear(entries, 0)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	must(t, errors.Join(a.Log.AppendAround(entries, lost), a.Close()))
	l := prove(t, head, lost, a.Dir)
	if d := l.Tree.Departure(0); d.Agreed != head.Size || len(d.Damaged) > 0 {
		t.Errorf("%+v", d)
	}
	got, err := l.NewWholeReader()(t.Context(), 0, head.Size)
	if err != nil || !slices.EqualFunc(got, entries, slices.Equal) || len(l.Failed(0)) > 0 {
		t.Errorf("it failed at %v: %v", l.Failed(0), err)
	}
}
