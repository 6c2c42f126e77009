package testenv

import "testing"

// Slow leaves a test out of the quick tier, `make test`, which passes -short. Call it first in a
// test that computes or waits for more than about a second. `make test-all` runs every test.
func Slow(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow: `make test-all` runs it")
	}
}
