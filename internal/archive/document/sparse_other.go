//go:build !linux

package document

import "os"

func nextData(_ *os.File, offset int64) int64 { return offset }
