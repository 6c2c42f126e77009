//go:build !unix

package server

import "math"

func spareDescriptors() int { return math.MaxInt32 }
