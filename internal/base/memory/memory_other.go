//go:build !linux

package memory

import (
	"cmp"
	"math"

	system "github.com/pbnjay/memory"
)

// ofMachine makes a modest guess where the system does not say, as in a browser.
func ofMachine() uint64 { return cmp.Or(system.TotalMemory(), 8<<30) }

func ofGroup() uint64 { return math.MaxUint64 }

func confine() {}

func expect(uint64) {}

func expectFiles(int) {}
