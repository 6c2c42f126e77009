package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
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
	if err := t.clear(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return t, nil
}

// clear removes what an unfinished run left. If anything else is there, it fails and removes nothing.
func (t *target) clear() error {
	files, err := os.ReadDir(t.dir)
	if err != nil {
		return err
	}
	moved := slices.DeleteFunc(files, func(f os.DirEntry) bool { return f.Name() == unfinishedName })
	if len(moved) > 0 && !t.isHalfPublished() {
		return fmt.Errorf("%s is not empty; name a new directory", t.dir)
	}
	for _, f := range moved {
		if err := os.RemoveAll(filepath.Join(t.dir, f.Name())); err != nil {
			return err
		}
	}
	// The manifest vouches for the files above, so it must outlast them in a crash.
	if err := durable.SyncDir(t.dir); err != nil {
		return err
	}
	return os.RemoveAll(t.unfinished())
}

// isHalfPublished reports whether a manifest that is yet to be moved lists every file in place.
func (t *target) isHalfPublished() bool {
	signed, _, err := readManifest(t.unfinished())
	if err != nil {
		return false
	}
	listed := map[string]bool{}
	for line := range strings.Lines(signed) {
		_, path, _ := strings.Cut(strings.TrimSpace(line), ` "`)
		listed[`"`+path] = true
	}
	return fs.WalkDir(os.DirFS(t.dir), ".", func(path string, d fs.DirEntry, err error) error {
		if path == unfinishedName {
			return fs.SkipDir
		}
		if err == nil && !d.IsDir() && !listed[strconv.Quote(path)] {
			return fs.ErrExist
		}
		return err
	}) == nil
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

// release removes all but a finished backup, and unlocks the directory.
func (t *target) release() error {
	var err error
	if t.isHalfPublished() {
		err = t.clear()
	}
	return errors.Join(err, os.RemoveAll(t.unfinished()), t.lock.Close())
}
