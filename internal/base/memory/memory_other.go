//go:build !linux

package memory

import "math"

// ofMachine is a modest guess.
func ofMachine() uint64 { return 8 << 30 }

func ofGroup() uint64 { return math.MaxUint64 }

func confine() {}

func expect(uint64) {}

func expectFiles(int) {}
