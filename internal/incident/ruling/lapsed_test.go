package ruling

import (
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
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
