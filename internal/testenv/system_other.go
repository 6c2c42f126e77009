//go:build !unix

package testenv

import "testing"

// RefusingURL ends the test, which needs Unix.
func RefusingURL(t testing.TB) string {
	Lacks(t, "a port can be held without listening only on Unix")
	return ""
}

// LimitFiles ends the test, which needs Unix.
func LimitFiles(t testing.TB, _ uint64) (restore func()) {
	Lacks(t, "the size of files can be limited only on Unix")
	return nil
}
