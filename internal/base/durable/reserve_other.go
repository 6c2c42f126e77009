//go:build !linux

package durable

import "os"

func setAside(*os.File, int64, int64) error { return nil }
