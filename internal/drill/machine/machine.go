// Package machine asks the operating system what the drills' measurements need:
// how much memory and disk there is, and to forget the files that it has cached.
package machine

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// eachFile visits the regular files under dir, once however many links they have.
func eachFile(dir string, visit func(path string, info fs.FileInfo) error) error {
	seen := make(map[uint64]bool)
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return unlessGone(err)
		}
		inode := info.Sys().(*syscall.Stat_t).Ino
		if seen[inode] {
			return nil
		}
		seen[inode] = true
		return unlessGone(visit(path, info))
	})
}

// unlessGone ignores a file that a running node has just replaced.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// DiskUsed returns the bytes of the files under dir.
func DiskUsed(dir string) (total uint64, err error) {
	err = eachFile(dir, func(_ string, info fs.FileInfo) error {
		total += uint64(info.Size())
		return nil
	})
	return total, err
}

// TimeColdRead returns the seconds that it takes to read the files under dir from the disk, several at once.
func TimeColdRead(dir string) (float64, error) {
	if err := Evict(dir); err != nil {
		return 0, err
	}
	const atOnce = 8
	var group errgroup.Group
	group.SetLimit(atOnce)
	start := time.Now()
	err := eachFile(dir, func(path string, _ fs.FileInfo) error {
		group.Go(func() error {
			f, err := os.Open(path)
			if err != nil {
				return err
			}
			defer f.Close()
			_, err = bufio.NewReaderSize(f, 1<<20).Discard(math.MaxInt)
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		})
		return nil
	})
	err = errors.Join(err, group.Wait())
	return time.Since(start).Seconds(), err
}

// Evict drops the files under dir from the page cache, so that the next read of
// them comes from the disk. It needs no privilege.
func Evict(dir string) error {
	return eachFile(dir, func(path string, _ fs.FileInfo) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := f.Sync(); err != nil { // dirty pages would stay
			return err
		}
		return evict(f)
	})
}
