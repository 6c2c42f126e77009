package durable

import (
	"errors"
	"slices"
	"syscall"
)

// CheckRoom fails unless dir takes a new file of so many bytes. It syncs nothing, and leaves nothing behind.
func CheckRoom(dir string, bytes int64) error {
	f, err := CreateUnnamed(dir)
	if err != nil {
		return err
	}
	block := make([]byte, min(bytes, 64<<10))
	for left := bytes; left > 0 && err == nil; left -= int64(len(block)) {
		_, err = f.Write(block)
	}
	return errors.Join(err, f.Close())
}

// IsFull reports whether a write failed for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || isAny(err, fullErrors) }

// IsReadOnly reports whether a write failed since this user, or anyone, may not write there.
func IsReadOnly(err error) bool { return isAny(err, readOnlyErrors) }

func isAny(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
