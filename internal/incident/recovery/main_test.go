package recovery_test

import (
	"runtime/debug"
	"testing"
)

// A recovery paces the collector for large tables without pointers. Here its heap is small, and shared with every
// witness and mirror of many scenes, so that pace took a fifth of these tests' time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(200)
	m.Run()
}
