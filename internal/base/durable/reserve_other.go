//go:build !linux

package durable

import "os"

func setAside(*os.File, int64, int64) error { return nil }

func zeroInPlace(*os.File, int64) bool { return false }

func swap(next, path string) error { return rename(next, path) }
