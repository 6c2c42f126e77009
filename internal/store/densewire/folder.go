package densewire

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/base/bounded"
)

// Dir is the usual name of a client's folder, within a work directory.
const Dir = "preludes"

const (
	// preludesOnDisk is more than the strides and the state of any one check.
	preludesOnDisk = 24
	preludeSuffix  = ".prelude"
	// barTime is how long a mirror takes to find a damaged file of its own.
	barTime = 24 * time.Hour
)

// A folder keeps preludes, and a mark for each barred node. It only saves time, so nothing is
// synced and no write can fail. A prelude is checked against its name.
type folder string

func (d folder) write(name string, b []byte) {
	if os.MkdirAll(string(d), 0o755) == nil {
		_ = os.WriteFile(d.path(name), b, 0o644) // see folder
	}
}

func (d folder) path(name string) string { return filepath.Join(string(d), name) }

func (d folder) prelude(f File) ([]byte, error) {
	b, err := bounded.ReadFile(d.path(f.Name()+preludeSuffix), int(f.Length))
	if err == nil && FileOf(b) != f {
		return nil, errors.New("the prelude is damaged")
	}
	return b, err
}

// putPrelude deletes the oldest, if there are too many.
func (d folder) putPrelude(f File, b []byte) {
	d.write(f.Name()+preludeSuffix, b)
	files, _ := os.ReadDir(string(d))
	var held []fs.FileInfo
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), preludeSuffix) {
			held = append(held, info)
		}
	}
	slices.SortFunc(held, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range held[min(len(held), preludesOnDisk):] {
		_ = os.Remove(d.path(old.Name())) // Another process has done so.
	}
}

func markOf(url string) string { return fmt.Sprintf("%.8x.barred", sha256.Sum256([]byte(url))) }

func (d folder) bar(url string) { d.write(markOf(url), []byte(url+"\n")) }

func (d folder) isBarred(url string) bool {
	info, err := os.Stat(d.path(markOf(url)))
	return err == nil && time.Since(info.ModTime()) < barTime
}
