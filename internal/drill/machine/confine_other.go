//go:build !linux

package machine

import "os/exec"

func ownCores() []int { return firstCores() }

// keepToCores does nothing, so only the number of cores is limited.
func keepToCores(*exec.Cmd, []int) error { return nil }

// PeakSoFar is unknown here.
func PeakSoFar(int) uint64 { return 0 }

// HeldUnder knows of nothing here.
func HeldUnder(string) (unnamed, resident uint64) { return 0, 0 }

func yield() error { return nil }
