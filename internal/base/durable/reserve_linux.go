package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// setAside gives f the disk's room for a range beyond its end, if the file system can.
func setAside(f *os.File, offset, length int64) error {
	for {
		err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
		if err == nil || errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "reserve room in", Path: f.Name(), Err: err}
		}
	}
}

// zeroInPlace has the start of f read as zeros and keep its room, and reports whether the file system could.
func zeroInPlace(f *os.File, length int64) bool {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_KEEP_SIZE, 0, length) == nil
}

// swap renames next to path. In the same step the file at path, if there is one and the file system can, gets the name next.
func swap(next, path string) error {
	if unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE) == nil {
		return nil
	}
	return os.Rename(next, path)
}
