package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/durable"
)

// unfinishedName is where a backup is built. It lies inside the target, which may
// be a mount point, or the only directory that the operator can write to.
const unfinishedName = ".unfinished"

// A target is a locked directory that holds no backup.
type target struct {
	dir  string
	lock io.Closer
}

// claim locks dir before it looks, so that no other run can fill it in between.
func claim(dir string) (*target, error) {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, err
	}
	t := &target{dir, lock}
	files, err := os.ReadDir(dir)
	if slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name() != unfinishedName }) {
		err = fmt.Errorf("%s is not empty; name a new directory", dir)
	}
	if err == nil {
		err = os.RemoveAll(t.unfinished()) // of a run that was killed
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return t, nil
}

func (t *target) unfinished() string { return filepath.Join(t.dir, unfinishedName) }

// publish moves the finished files into place. The manifest goes last, since it makes them a backup.
func (t *target) publish() error {
	files, err := os.ReadDir(t.unfinished())
	if err != nil {
		return err
	}
	move := func(name string) error {
		return durable.Rename(filepath.Join(t.unfinished(), name), filepath.Join(t.dir, name))
	}
	for _, f := range files {
		if f.Name() == manifestName {
			continue
		}
		if err := move(f.Name()); err != nil {
			return err
		}
	}
	return move(manifestName)
}

// release removes what was not published, and unlocks the directory.
func (t *target) release() error {
	return errors.Join(os.RemoveAll(t.unfinished()), t.lock.Close())
}
