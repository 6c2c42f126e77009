// Package testenv keeps tests that depend on the machine from going untried unnoticed.
package testenv

import (
	"os"
	"testing"
)

// Lacks ends a test that this machine cannot run in full. It skips it, unless
// CADASTRE_NO_SKIPS says that the machine is meant to run everything.
func Lacks(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CADASTRE_NO_SKIPS") != "" {
		t.Fatalf("CADASTRE_NO_SKIPS is set, and "+format, args...)
	}
	t.Skipf(format, args...)
}
