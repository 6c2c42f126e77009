package ruling

import (
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/incidenttest"
)

func TestWitnessesThatCameLaterDoNotShowThatATransferWasLate(t *testing.T) {
	expiry := time.Unix(1_800_000_000, 0)
	early, late := expiry.Add(-time.Hour), expiry.Add(time.Hour)
	for when, want := range map[dating.Period]timing{
		{After: early, Before: early}: inTime,
		{Before: early}:               inTime,
		{After: early, Before: late}:  perhapsLate,
		{After: late}:                 perhapsLate,
		{Before: late}:                notDated, // they retain nothing from before it
		{After: early}:                notDated,
	} {
		if got := timingOf(&entry.Transfer{Expires: uint64(expiry.Unix())}, when); got != want {
			t.Errorf("logged within %v, it is %d, and not %d", when, got, want)
		}
	}
}

// The witnesses are a day ahead of this machine. Nine of them lie, and say that it is later still.
func TestASlowClockHidesNoLapsedSale(t *testing.T) {
	tomorrow := uint64(time.Since(incidenttest.Dawn).Seconds()) + 24*3600
	r, first := salesExpiring(t, tomorrow, tomorrow+1000)
	up := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) (seen []incidenttest.Sighting) {
		for size := uint64(1); size <= first+1; size++ { // none has cosigned the second sale
			second := tomorrow + 100 + size
			if witness < 9 {
				second += 5000
			}
			seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: size, Second: second, Adjacent: true})
		}
		return seen
	}, func(int, *http.Request) {})
	if lapsed, undated := lapsedIn(t, up.SnapshotsFrom(0), r); !lapsed[first] || len(lapsed) != 1 || undated > 0 {
		t.Errorf("want only the sale at entry %d, and an audit lists %v, with %d undated", first, lapsed, undated)
	}
	cosigned := incidenttest.Dawn.Add(time.Duration(tomorrow+100) * time.Second)
	for _, seen := range []time.Time{cosigned, {}} { // one that has just started has seen none
		if c, quiet := FirstIrregular(t.Context(), up.SnapshotsFrom(first), seen, r, first, t.TempDir()); c == nil && quiet == 0 {
			t.Errorf("a monitor whose last checkpoint is of %v passes the sale", seen)
		}
	}
}
