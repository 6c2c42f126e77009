package state_test

import (
	"testing"

	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/internal/statetest"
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
		// The edits are one run of keys, so chance decides only the spot at its end.
		for edits, want := range map[int]float64{0: 0, size / 2: 0.5, size: 1} {
			if got := statetest.Edited(wanted, 0, edits).ShareLacking(spots); got < want-0.1 || got > want+0.1 {
				t.Errorf("after %d edits the share is %.2f", edits, got)
			}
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
