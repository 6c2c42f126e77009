//go:build !linux

package durable

import (
	"math"
	"os"
)

// NextData returns offset, since holes are not looked for on this system.
func NextData(_ *os.File, offset int64) int64 { return offset }

func nextHole(*os.File, int64) int64 { return math.MaxInt64 }
