package durable

import (
	"errors"
	"os"
	"syscall"
)

// CheckRoom fails unless dir takes a new file of so many bytes. It syncs nothing, and leaves nothing behind.
func CheckRoom(dir string, bytes int64) error {
	f, err := os.CreateTemp(dir, tempPattern)
	if err != nil {
		return err
	}
	err = os.Remove(f.Name())
	block := make([]byte, min(bytes, 64<<10))
	for left := bytes; left > 0 && err == nil; left -= int64(len(block)) {
		_, err = f.Write(block)
	}
	return errors.Join(err, f.Close())
}

// IsFull reports whether a write failed for lack of room.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
