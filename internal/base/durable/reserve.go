package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// reserveStep is how much a Reserve grows at a time, so that few writes wait for it.
const reserveStep = 64 << 10

// A Reserve keeps room on the disk for a file's next version, so that the file can be replaced when
// the disk is full. The room belongs to an empty file beside it, whose name ends in ".reserve".
// A file system that cannot set room aside, such as ZFS, keeps none. It is not for concurrent use.
type Reserve struct {
	path string
	perm fs.FileMode
	kept int64
}

// OpenReserve takes up the room that was last kept for path.
func OpenReserve(path string, perm fs.FileMode) (*Reserve, error) {
	r := &Reserve{path: path, perm: perm}
	info := stat(r.name())
	if info == nil {
		return r, nil
	}
	held := info.Sys().(*syscall.Stat_t).Blocks * 512 / reserveStep * reserveStep
	if info.Size() == 0 {
		r.kept = held
		return r, nil
	}
	// A Replace was cut short, and what it wrote must not outlive the file that it was copied from.
	if err := os.Remove(r.name()); err != nil {
		return nil, err
	}
	return r, r.Keep(held)
}

func (r *Reserve) name() string { return r.path + ".reserve" }

// Keep grows the reserve to at least size bytes. Call it before the file grows to that size.
func (r *Reserve) Keep(size int64) error {
	if size <= r.kept {
		return nil
	}
	size = (size + reserveStep - 1) / reserveStep * reserveStep
	f, err := os.OpenFile(r.name(), os.O_WRONLY|os.O_CREATE, r.perm)
	if err != nil {
		return err
	}
	if err = errors.Join(setAside(f, r.kept, size-r.kept), f.Close()); err == nil {
		r.kept = size
	}
	return err
}

// Replace is WriteFile into the reserve's room, which it uses up. The room of the old version is then free for Keep.
// After an error, open the reserve again.
func (r *Reserve) Replace(data []byte) error {
	f, err := os.OpenFile(r.name(), os.O_WRONLY|os.O_CREATE, r.perm)
	if err != nil {
		return err
	}
	r.kept = 0
	if _, err = f.Write(data); err == nil {
		err = f.Truncate(int64(len(data))) // frees the rest of the room
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return (&File{File: f, path: r.path}).Commit()
}
