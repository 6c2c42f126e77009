package state_test

import (
	"testing"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/store/statetest"
	"meridian.example/cadastre/state"
)

func TestSpotsShowHowMuchOfAStateIsLacking(t *testing.T) {
	const size = 12_000
	wanted := statetest.New(size)
	storing := wanted.Begin()
	if err := storing.Store(spill.NewBytes("", 1<<30)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*state.State{wanted, storing.Commit()} {
		spots := s.Spots(64)
		// What is lacking is two runs of keys, so chance decides only the spots at their ends.
		for held, want := range map[int]float64{size: 0, size / 2: 0.5, 0: 1} {
			if got := statetest.New(held).ShareLacking(spots); got < want-0.1 || got > want+0.1 {
				t.Errorf("with %d holdings the share is %.2f", held, got)
			}
		}
		// A key with another value is lacking too. Spots go by bytes, and an edit changes the larger of a holding's two keys.
		half, all := statetest.Edited(wanted, 0, size/2).ShareLacking(spots), statetest.Edited(wanted, 0, size).ShareLacking(spots)
		if all < 0.5 || half < all/2-0.1 || half > all/2+0.1 {
			t.Errorf("the share is %.2f with half the holdings edited, and %.2f with all", half, all)
		}
	}
}

func FuzzShareLacking(f *testing.F) {
	s := statetest.New(500)
	f.Add(s.Spots(20))
	f.Fuzz(func(t *testing.T, spots []byte) {
		if share := s.ShareLacking(spots); !(share >= 0 && share <= 1) {
			t.Errorf("the share is %v", share)
		}
	})
}
