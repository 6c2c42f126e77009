package monitor

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/trust"
)

func TestAnOverdueSittingIsWarnedOfDailyUnlessThereHasNeverBeenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r reminder
		var logged []dating.Period
		warnings := func(hours int, vouched bool) int {
			var said strings.Builder
			for range hours {
				time.Sleep(time.Hour)
				r.warnIfOverdue(progress.New(&said), []trust.KnownBase{{Vouched: vouched}}, func([]uint64) []dating.Period { return logged })
			}
			return strings.Count(said.String(), "WARNING")
		}
		sat := []dating.Period{{Before: time.Now()}, {Before: time.Now()}}
		logged = sat
		if n := warnings(92*24, true); n != 0 {
			t.Errorf("%d warnings within three months", n)
		}
		if n := warnings(5*24, true); n != 5 {
			t.Errorf("%d warnings in five days of being overdue", n)
		}
		if n := warnings(5*24, false); n != 0 {
			t.Errorf("%d warnings with no vouched base", n)
		}
		logged = nil
		undated := warnings(1, true)
		if logged = sat; undated != 0 || warnings(1, true) != 1 {
			t.Error("it warns without the witnesses, or waits a day for them")
		}
	})
}
