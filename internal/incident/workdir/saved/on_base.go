package saved

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

// Folder returns where an audit's directory keeps the progress that rests on a base, or on none if that is nil.
// Only whoever has just found that base to be vouched can name the first kind, so nobody else takes it up, in any release.
func Folder(dir string, base *trust.SignedBase) string {
	if base == nil {
		return dir
	}
	return filepath.Join(dir, workdir.FromBaseDir, base.Digest.String())
}

// Folders lists those of bases.
func Folders(dir string) (folders []string) {
	all, _ := os.ReadDir(filepath.Join(dir, workdir.FromBaseDir)) // then there are none
	for _, file := range all {
		if file.IsDir() {
			folders = append(folders, filepath.Join(dir, workdir.FromBaseDir, file.Name()))
		}
	}
	return folders
}

// ClaimFolder makes the Folder of a base. It deletes the progress on any other, which is as large, and costs no download to make again.
func ClaimFolder(dir string, base *trust.SignedBase) (folder string, err error) {
	folder = Folder(dir, base)
	for _, other := range Folders(dir) {
		if other != folder {
			err = errors.Join(err, durable.RemoveAll(other))
		}
	}
	return folder, errors.Join(err, durable.MkdirAll(folder, 0o755))
}

// BytesOnBases is the disk that the progress on bases takes.
func BytesOnBases(dir string) (bytes uint64) {
	_ = filepath.WalkDir(filepath.Join(dir, workdir.FromBaseDir), func(_ string, file fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := file.Info(); err == nil {
			bytes += uint64(info.Size())
		}
		return nil
	}) // What is not counted is only left free twice.
	return bytes
}

// PeekAll is Peek for the progress, each waypoint and any stopover. It leaves out those that cannot be read.
func PeekAll(dir string) (all []*Progress) {
	names := append(stopoverFiles(dir), workdir.ProgressFile)
	for _, size := range waypointSizes(dir) {
		names = append(names, waypointName(size))
	}
	for _, name := range names {
		if s, err := peek(dir, name); err == nil {
			all = append(all, s)
		}
	}
	return all
}
