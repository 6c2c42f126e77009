package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// reserveStep is how much a Reserve grows at a time, so that few writes wait for it.
const reserveStep = 64 << 10

// A Reserve keeps room on the disk for a file's next version, so that the file can be replaced when
// the disk is full. The room belongs to a file beside it, which has only zeros, and whose name ends in ".reserve".
// A file system that cannot set room aside, such as ZFS, keeps none. It is not for concurrent use.
type Reserve struct {
	path string
	perm fs.FileMode
	kept int64
}

// OpenReserve takes up the room that was last kept for path.
func OpenReserve(path string, perm fs.FileMode) (*Reserve, error) {
	r := &Reserve{path: path, perm: perm}
	return r, r.clear() // A Replace may have been cut short.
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

// Replace is WriteFile into the reserve's room. The old version then becomes the reserve.
// Its room is not freed and taken again, since whoever filled the disk would take it first.
func (r *Reserve) Replace(data []byte) error {
	f, err := os.OpenFile(r.name(), os.O_WRONLY|os.O_CREATE, r.perm)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Truncate(int64(len(data))) // frees the rest of the room
	}
	if err == nil {
		Sync(f)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = swap(r.name(), r.path)
	}
	return errors.Join(err, r.clear())
}

// clear takes the data out of the reserve, where it must not outlive the file's, and counts the room.
func (r *Reserve) clear() error {
	r.kept = 0
	// Until the names are on the disk, a loss of power could make this the file again.
	if err := SyncDir(filepath.Dir(r.path)); err != nil {
		return err
	}
	if info := stat(r.name()); info != nil && hasOtherLinks(r.name(), info) { // Other hard links keep their content.
		return Remove(r.name())
	}
	f, err := os.OpenFile(r.name(), os.O_WRONLY|os.O_CREATE, r.perm)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	held := allocated(info)
	if info.Size() == 0 {
		r.kept = held
		return nil
	}
	if !zeroInPlace(f, info.Size()) {
		if err := f.Truncate(0); err != nil {
			return err
		}
		if setAside(f, 0, held) != nil {
			held = 0 // The next Keep says why.
		}
	}
	Sync(f) // or a loss of power could bring the data back
	r.kept = held
	return nil
}
