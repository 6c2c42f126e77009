package audit

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/memory"
)

func TestAnAuditThatCannotFitIsRefusedBeforeItReads(t *testing.T) {
	for _, c := range []struct {
		entries, memory uint64
		purpose         Purpose
		refused         bool
	}{
		{700_000, 300 << 20, ForOperator, true},
		{700_000, 511 << 20, ForTrustee, true},
		{700_000, 512 << 20, ForTrustee, false},
		{100_000, 128 << 20, ForOperator, false},
		{700_000, 300 << 20, ForMonitor, false},
	} {
		a, read := Auditor{Setup: Setup{Memory: c.memory}, Request: Request{Purpose: c.purpose}}, false
		err := a.withinMemory(t.Context(), c.entries, func(context.Context) error {
			read = true
			return nil
		})
		if read == c.refused || errors.Is(err, ErrMemory) != c.refused || c.refused && !strings.Contains(err.Error(), "at least 512 MiB") {
			t.Errorf("%+v: read is %t, and it ended with: %v", c, read, err)
		}
	}
}

func TestAnAuditThatOutgrowsItsLimitStopsAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime.GC()
		a := Auditor{Setup: Setup{Memory: 2*memory.Live() + 64<<20}}
		err := a.withinMemory(t.Context(), 1000, func(ctx context.Context) error {
			if time.Sleep(time.Minute); ctx.Err() != nil {
				t.Error("it was stopped while it fitted")
			}
			defer runtime.KeepAlive(make([]byte, a.Memory))
			runtime.GC()
			time.Sleep(time.Minute)
			return ctx.Err()
		})
		if !errors.Is(err, ErrMemory) || !strings.Contains(err.Error(), "GOMEMLIMIT") {
			t.Errorf("it ended with: %v", err)
		}
	})
	runtime.GC() // or later tests would find the slice counted
}

// The last collection may be from the peak of earlier work, such as the writing of a seed.
func TestMemoryThatIsFreeAgainStopsNoAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime.GC()
		a := Auditor{Setup: Setup{Memory: 2*memory.Live() + 64<<20}}
		peak := func() {
			defer runtime.KeepAlive(make([]byte, a.Memory))
			runtime.GC()
		}
		peak()
		err := a.withinMemory(t.Context(), 1000, func(ctx context.Context) error {
			time.Sleep(time.Minute + time.Millisecond) // between two looks of the watch
			peak()
			time.Sleep(time.Minute)
			return ctx.Err()
		})
		if err != nil {
			t.Error(err)
		}
	})
	runtime.GC()
}
