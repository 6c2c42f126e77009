package history_test

import (
	"reflect"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
)

func TestABinaryPageHasNoMoreEntriesThanAnyoneMayAskFor(t *testing.T) {
	for count, fits := range map[int]bool{history.MaxLimit: true, history.MaxLimit + 1: false} {
		page := history.Page{Entries: make([]history.Logged, count)}
		if _, err := history.ParseBinary(page.Binary()); (err == nil) != fits {
			t.Errorf("with %d entries: %v", count, err)
		}
	}
}

func FuzzABinaryPageSurvivesItsBytes(f *testing.F) {
	seed := history.Page{Next: 3, Entries: []history.Logged{{Index: 300, Entry: []byte("entry"), Proof: []checkpoint.Hash{{1}, {2}}}, {Index: 3}}}
	f.Add(seed.Binary())
	f.Fuzz(func(t *testing.T, b []byte) {
		page, err := history.ParseBinary(b)
		if err != nil {
			return
		}
		if again, err := history.ParseBinary(page.Binary()); err != nil || !reflect.DeepEqual(again, page) {
			t.Errorf("%v became %v, %v", page, again, err)
		}
	})
}
