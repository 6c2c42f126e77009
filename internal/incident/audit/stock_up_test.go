package audit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestStockingUpOutlastsAnOutageButNotALoss(t *testing.T) {
	t.Parallel()
	const never = time.Hour
	for name, c := range map[string]struct {
		// arrivals says from when each chunk can be fetched.
		arrivals       []time.Duration
		ruling, endsAt time.Duration
	}{
		"no outage":                  {[]time.Duration{0, 0}, never, 0},
		"a restart":                  {[]time.Duration{0, 10 * time.Second}, never, 10 * time.Second},
		"one outage after the other": {[]time.Duration{50 * time.Second, 100 * time.Second}, never, 100 * time.Second},
		"a lost chunk":               {[]time.Duration{0, never}, never, time.Minute},
		"the ruling comes":           {[]time.Duration{never}, 5 * time.Second, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			wanted, cancel := context.WithTimeout(t.Context(), c.ruling)
			defer cancel()
			began := time.Now()
			throughOutages(wanted, func() (missed int) {
				for _, from := range c.arrivals {
					if time.Since(began) < from {
						missed++
					}
				}
				return missed
			})
			if took := time.Since(began); took != c.endsAt {
				t.Errorf("%s: it ended after %v, and should after %v", name, took, c.endsAt)
			}
		})
	}
}
