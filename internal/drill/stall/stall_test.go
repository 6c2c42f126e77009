package stall

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadingHasTheStallsOfItsSpanAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starved, blocked atomic.Int64
		m := start(func() { time.Sleep(tick + time.Duration(starved.Swap(0))) }, func() error {
			time.Sleep(time.Duration(blocked.Swap(0)))
			return nil
		})
		defer m.Stop()
		during := func(d time.Duration, want string) {
			t.Helper()
			began := time.Now()
			time.Sleep(d)
			if got := m.Reading(began, time.Now()); !strings.HasSuffix(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		synctest.Wait()
		starved.Store(int64(700 * time.Millisecond))
		during(2*time.Second+tick/2, "CPU 700ms, for an fsync under 20ms")
		blocked.Store(int64(3 * time.Second))
		during(1245*time.Millisecond, "CPU under 20ms, for an fsync 1s") // which has not ended
		during(3*time.Second, "CPU under 20ms, for an fsync 3s")
		during(time.Second, "CPU under 20ms, for an fsync under 20ms")
	})
}

func TestADiskThatFailsIsNotCalledQuick(t *testing.T) {
	m := start(func() { time.Sleep(tick) }, func() error { return errors.New("no room") })
	m.Stop()
	if got := m.Reading(time.Now(), time.Now()); !strings.Contains(got, "fsync unknown (no room)") {
		t.Error(got)
	}
}

func TestAMeterLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	m, err := Start(dir)
	if err != nil {
		t.Fatal(err)
	}
	m.Stop()
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("it leaves %v: %v", left, err)
	}
}
