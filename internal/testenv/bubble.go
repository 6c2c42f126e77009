package testenv

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// Bubble runs test on a simulated clock that starts at the real time, so that it can call servers outside the bubble.
// The clock stands still while a connection of web is open. So those servers take no time, however busy the
// machine is, and they must answer every request without waiting for the test.
func Bubble(t *testing.T, test func(t *testing.T, web *http.Client)) {
	now := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for whatever still sleeps, such as a pool's cleaner
		test(t, &http.Client{Transport: &http.Transport{DisableKeepAlives: true}})
	})
}
