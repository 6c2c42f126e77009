//go:build !windows

package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

var (
	// fullErrors are those beside ENOSPC.
	fullErrors     = []error{syscall.EDQUOT, syscall.EFBIG}
	readOnlyErrors = []error{fs.ErrPermission, syscall.EROFS}
)

func open(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o644) }

// createTemp leaves the file to its owner alone, whatever it is to become.
func createTemp(dir, pattern string, _ fs.FileMode) (*os.File, error) {
	return os.CreateTemp(dir, pattern)
}

func rename(from, to string) error { return os.Rename(from, to) }

func remove(path string) error { return os.Remove(path) }

func removeAll(path string) error { return os.RemoveAll(path) }

func syncDir(dir string, flush Policy) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(flush(d), d.Close())
}
