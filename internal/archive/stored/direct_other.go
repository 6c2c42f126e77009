//go:build !linux

package stored

import "os"

func setDirect(*os.File, bool) {}

func adviseHuge([]byte) {}
