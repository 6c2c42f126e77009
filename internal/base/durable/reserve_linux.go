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
