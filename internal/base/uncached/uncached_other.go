//go:build !linux

package uncached

import "os"

func set(*os.File, bool) {}

func adviseHuge([]byte) {}
