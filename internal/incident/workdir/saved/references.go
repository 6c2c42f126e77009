package saved

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay/reference"
)

// naming is shared by those who write a progress, since its reference file appears before the file that names it.
var naming sync.RWMutex

// discard removes a file that a state may still be reading. On exFAT, a plain removal would leave its name until it is closed.
func discard(dir, name string) error { return durable.RemoveAll(filepath.Join(dir, name)) }

// dropUnusedReferences removes the reference files that no progress in dir names.
func dropUnusedReferences(dir string) {
	if len(reference.List(dir)) == 0 {
		return
	}
	naming.Lock()
	defer naming.Unlock()
	names := append(stopoverFiles(dir), workdir.ProgressFile, workdir.UnruledFile)
	for _, size := range waypointSizes(dir) {
		names = append(names, waypointName(size))
	}
	used := map[string]bool{}
	for _, name := range names {
		s, err := peek(dir, name)
		if _, unread := errors.AsType[*fs.PathError](err); unread && !errors.Is(err, fs.ErrNotExist) {
			return
		}
		if err == nil {
			used[s.Reference] = true
		}
	}
	for _, name := range reference.List(dir) {
		if !used[name] {
			_ = discard(dir, name) // the next writer tries again
		}
	}
}

// Bytes is about the size of the state of the progress in dir, or 0.
func Bytes(dir string) (most uint64) {
	names := []string{workdir.ProgressFile}
	if s, err := Peek(dir); err == nil && s.Reference != "" {
		names = append(names, s.Reference)
	}
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			most += uint64(info.Size())
		}
	}
	return most
}

// linkReference gives another folder the reference file of the progress in dir. Progress that is damaged stays so.
func linkReference(dir, folder string) error {
	if s, err := Peek(dir); err == nil && s.Reference != "" {
		if err := durable.Link(filepath.Join(dir, s.Reference), filepath.Join(folder, s.Reference)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
