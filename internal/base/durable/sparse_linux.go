package durable

import (
	"errors"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// NextData returns the end of the hole in f at offset, or offset if it knows of none.
// It moves the file's position.
func NextData(f *os.File, offset int64) int64 {
	next, err := f.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) { // no data follows
		next, err = f.Seek(0, io.SeekEnd)
	}
	if err != nil {
		return offset
	}
	return next
}

// nextHole returns the end of the data in f at offset, which is beyond offset. It moves the file's position.
func nextHole(f *os.File, offset int64) int64 {
	next, err := f.Seek(offset, unix.SEEK_HOLE)
	if err != nil {
		return math.MaxInt64
	}
	return max(next, offset+1)
}
