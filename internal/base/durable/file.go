package durable

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// tempPattern names files that have not been committed.
const tempPattern = ".tmp-*"

// tempPatternOf is the part of tempPattern for one file. Its own name could be too long to add to.
func tempPatternOf(path string) string {
	return fmt.Sprintf(".tmp-%08x-*", crc32.ChecksumIEEE([]byte(filepath.Base(path))))
}

// A File is written under a temporary name, and appears whole on Commit.
type File struct {
	*os.File
	path string
	done bool
}

// Create starts a file that will replace path. Defer Abort, then call Commit.
func Create(path string, perm fs.FileMode) (*File, error) {
	tmp, err := createTemp(filepath.Dir(path), tempPatternOf(path), perm)
	if err != nil {
		// The temporary name would mean nothing to whoever chose path.
		return nil, &fs.PathError{Op: "create", Path: path, Err: cmp.Or(errors.Unwrap(err), err)}
	}
	f := &File{File: tmp, path: path}
	if err := tmp.Chmod(perm); err != nil {
		f.Abort()
		return nil, err
	}
	return f, nil
}

// CreatePrivate makes a file in dir, under a temporary name, that only its owner can read.
func CreatePrivate(dir string) (*os.File, error) { return createTemp(dir, tempPattern, 0o600) }

// CreateUnnamed makes a private file on dir's disk that takes no room once it is closed, even by a crash.
func CreateUnnamed(dir string) (*os.File, error) {
	// The name is not one of tempPattern, since RemoveTemps may be running.
	f, err := createTemp(cmp.Or(dir, os.TempDir()), ".unnamed-*", 0o600)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Commit flushes the file and gives it its name.
func (f *File) Commit() error { return f.commit(fatal) }

func (f *File) commit(flush Policy) error {
	if err := f.rename(flush); err != nil {
		return err
	}
	return flush.SyncDir(filepath.Dir(f.path))
}

func (f *File) rename(flush Policy) error {
	if err := errors.Join(flush(f.File), f.Close()); err != nil {
		return err
	}
	if err := rename(f.Name(), f.path); err != nil {
		return err
	}
	f.done = true
	return nil
}

// WriteFiles is WriteFile for many files of one directory, and their contents by
// name. They are written side by side, so that the disk flushes many at a time.
func (flush Policy) WriteFiles(dir string, files map[string]func() []byte, perm fs.FileMode) error {
	var writers errgroup.Group
	writers.SetLimit(32)
	for name, content := range files {
		writers.Go(func() error {
			f, err := Create(filepath.Join(dir, name), perm)
			if err != nil {
				return err
			}
			defer f.Abort()
			if _, err := f.Write(content()); err != nil {
				return err
			}
			return f.rename(flush)
		})
	}
	return cmp.Or(writers.Wait(), flush.SyncDir(dir))
}

// Abort discards the file. It does nothing after Commit.
func (f *File) Abort() {
	if !f.done {
		f.done = true
		_ = f.Close()
		_ = os.Remove(f.Name()) // RemoveTemps collects what this misses.
	}
}

// RemoveTemps deletes the uncommitted files that a crash left in dir. Only
// the directory's one writer may call it, before it starts writing.
func RemoveTemps(dir string) error { return removeMatches(dir, tempPattern) }

// RemoveTempsOf is RemoveTemps for the one writer of a file, in a directory where others may write too.
func RemoveTempsOf(path string) error { return removeMatches(filepath.Dir(path), tempPatternOf(path)) }

func removeMatches(dir, pattern string) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, f := range files {
		if ok, _ := filepath.Match(pattern, f.Name()); ok {
			if err := removeAll(filepath.Join(dir, f.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// DropCachedIn has the next reads of the files in dir go to the disk, where it can.
func DropCachedIn(dir string) {
	files, _ := os.ReadDir(dir) // Whoever reads them next reports any fault.
	for _, file := range files {
		if f, _, err := OpenRegular(filepath.Join(dir, file.Name())); err == nil {
			dropCached(f)
			_ = f.Close()
		}
	}
}

// OpenRegular opens a file on a suspect disk for reading. It refuses pipes
// and devices, which could block or never end.
func OpenRegular(path string) (*os.File, fs.FileInfo, error) {
	f, err := open(path, os.O_RDONLY|nonblocking)
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", path)
	}
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return f, info, nil
}

// Copy replaces to with a copy of the regular file from, as long as that was
// on opening. The two share no storage. Holes stay holes, since a sparse file
// of any size costs an intruder nothing.
func Copy(from, to string) error { return CopyAtMost(from, to, math.MaxInt64) }

// CopyAtMost is Copy for a file that must have no more than limit bytes.
func CopyAtMost(from, to string, limit int64) error {
	src, info, err := OpenRegular(from)
	if err != nil {
		return err
	}
	defer src.Close()
	if info.Size() > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", from, info.Size(), limit)
	}
	dst, err := Create(to, info.Mode().Perm())
	if err != nil {
		return err
	}
	defer dst.Abort()
	if err := copyData(dst.File, src, info.Size()); err != nil {
		return err
	}
	_ = src.Close() // It may be the file that is replaced, for which Windows would wait.
	return dst.Commit()
}

// copyData gives the empty file dst the first size bytes of src, and writes none for its holes.
func copyData(dst, src *os.File, size int64) error {
	for at := NextData(src, 0); at < size; {
		end := min(nextHole(src, at), size)
		_, badSrc := src.Seek(at, io.SeekStart)
		_, badDst := dst.Seek(at, io.SeekStart)
		if err := errors.Join(badSrc, badDst); err != nil {
			return err
		}
		copied, err := io.Copy(dst, io.LimitReader(src, end-at))
		if err != nil || copied < end-at { // src was cut short meanwhile
			return err
		}
		at = max(end, NextData(src, end))
	}
	return dst.Truncate(size)
}

// Link replaces to with the immutable file from: a hard link where the file
// system allows one, and otherwise a copy.
func Link(from, to string) error {
	if err := link(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// LinkAll is Link for the named files of two directories, with one fsync.
func LinkAll(from, to string, names []string) error {
	for _, name := range names {
		if err := link(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return SyncDir(to)
}

func link(from, to string) error {
	err := os.Link(from, to)
	if errors.Is(err, fs.ErrExist) {
		if a, b := stat(from), stat(to); a != nil && b != nil && os.SameFile(a, b) {
			return nil
		}
		err = linkOver(from, to)
	}
	if err != nil {
		return Copy(from, to)
	}
	return nil
}

func linkOver(from, to string) error {
	dir, err := os.MkdirTemp(filepath.Dir(to), tempPattern)
	if err != nil {
		return err
	}
	defer func() { _ = removeAll(dir) }() // RemoveTemps collects what this misses.
	tmp := filepath.Join(dir, "link")
	if err := os.Link(from, tmp); err != nil {
		return err
	}
	return rename(tmp, to)
}

func stat(path string) fs.FileInfo {
	info, _ := os.Stat(path)
	return info
}

// shared reports whether a file is a symbolic link, or has other hard links.
func shared(path string, info fs.FileInfo) bool {
	return info.Mode()&fs.ModeSymlink != 0 || hasOtherLinks(path, info)
}

// Unshare gives path its own storage, so that it can be changed in place.
func Unshare(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !shared(path, info) {
		return err
	}
	return Copy(path, path)
}
