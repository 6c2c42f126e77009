//go:build !linux

package spill

import "os"

func readAtRandom(*os.File) {}
