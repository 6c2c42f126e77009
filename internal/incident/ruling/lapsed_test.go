package ruling

import (
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/rules"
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

// Of forty witnesses, 12 show nothing and 9 say that the sale came in time.
func TestLiarsAndAnOutageSilenceNoAlarmForASaleThatLapsedOnAnIdleLog(t *testing.T) {
	const expiry = 100
	r, sale := salesExpiring(t, expiry)
	up := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) []incidenttest.Sighting {
		seen := []incidenttest.Sighting{{Epoch: 1, Size: sale, Second: 1}, {Epoch: 1, Size: sale + 1, Second: expiry + 1, Adjacent: true}}
		if witness < 12 {
			return nil
		} else if witness < 21 {
			seen[1].Second = 2
		}
		return seen
	}, func(int, *http.Request) {})
	for _, from := range []uint64{0, sale} { // as an audit and a monitor ask
		if c, _ := FirstIrregular(t.Context(), up.SnapshotsFrom(from), time.Time{}, r, from, t.TempDir()); c == nil || c.Irregular != rules.Lapsed {
			t.Errorf("the alarm from entry %d is %+v", from, c)
		}
	}
}

// The sale is saved on a Friday, just within the leader's margin. The witnesses retain that hour's first checkpoint, and then Monday's.
func TestThinnedCheckpointsRaiseNoAlarmAtAnHonestSale(t *testing.T) {
	const friday, monday = 60, 3 * 24 * 3600
	r, sale := salesExpiring(t, friday+uint64(rules.LapseMargin.Seconds()))
	up := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) []incidenttest.Sighting {
		isLiar := witness < 9
		return []incidenttest.Sighting{{Epoch: 1, Size: sale, Second: 1}, {Epoch: 1, Size: sale + 2, Second: monday, Adjacent: isLiar}}
	}, func(int, *http.Request) {})
	if c, quiet := FirstIrregular(t.Context(), up.SnapshotsFrom(0), time.Time{}, r, 0, t.TempDir()); c != nil || quiet != 1 {
		t.Errorf("the alarm is %+v, and %d sales are only listed", c, quiet)
	}
}

// As above, but some witnesses were down from before the sale until Monday, and so truly had not seen it at its expiry.
func TestAnOutageAndThinnedCheckpointsRaiseNoAlarmAtAnHonestSale(t *testing.T) {
	const friday, monday = 60, 3 * 24 * 3600
	r, sale := salesExpiring(t, friday+uint64(rules.LapseMargin.Seconds()))
	for down, wantAlarm := range map[int]bool{10: false, 15: false, 30: true} { // no sale is saved while 30 are down
		up := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) []incidenttest.Sighting {
			return []incidenttest.Sighting{{Epoch: 1, Size: sale, Second: 1}, {Epoch: 1, Size: sale + 2, Second: monday, Adjacent: witness < down}}
		}, func(int, *http.Request) {})
		witnesses := up.SnapshotsFrom(0)
		witnesses.All(t.Context())
		if c, quiet := FirstIrregular(t.Context(), witnesses, time.Time{}, r, 0, t.TempDir()); (c != nil) != wantAlarm || c == nil && quiet != 1 {
			t.Errorf("with %d down, the alarm is %+v, and %d sales are only listed", down, c, quiet)
		}
	}
}

// Sixteen witnesses have answered, nine are slow, and the rest cannot be reached.
func TestSlowWitnessesAreAwaitedJustIfTheyCouldStopOrRaiseTheAlarmAtASale(t *testing.T) {
	const sale, friday, monday = 5, 60, 3 * 24 * 3600
	op := &entry.Transfer{Expires: uint64(incidenttest.Dawn.Add(friday*time.Second + rules.LapseMargin).Unix())}
	for _, c := range []struct {
		missed, thinned int
		settled         bool
	}{{10, 6, false}, {9, 7, false}, {6, 10, true}, {0, 16, true}, {16, 0, true}} {
		up := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) []incidenttest.Sighting {
			if witness >= c.missed+c.thinned {
				return nil
			}
			return []incidenttest.Sighting{{Epoch: 1, Size: sale, Second: 1}, {Epoch: 1, Size: sale + 2, Second: monday, Adjacent: witness < c.missed}}
		}, func(int, *http.Request) {})
		heard := up.SnapshotsFrom(0).All(t.Context())
		heard.Outstanding = 9
		b := heard.Around(sale)
		if isSettled(heard, b, b.Enclosing(), op) != c.settled {
			t.Errorf("want %+v", c)
		}
	}
}
