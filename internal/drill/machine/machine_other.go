//go:build !linux

package machine

import "os"

// CanEvict says whether Evict does anything on this system.
const CanEvict = false

func evict(*os.File) error { return nil }

// UseHugePages does nothing.
func UseHugePages(uint64) {}

// Usage returns zeros, for unknown.
func Usage(*os.ProcessState) (peak, read uint64) { return 0, 0 }
