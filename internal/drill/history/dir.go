package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
)

// A Dir is the directory of one generated history.
type Dir string

// marker is the first file written, so that an interrupted run is recognized too.
const marker = "generated-history"

func (d Dir) path(parts ...string) string {
	return filepath.Join(append([]string{string(d)}, parts...)...)
}

// Trust is the trust file.
func (d Dir) Trust() string { return d.path("trust") }

// Copy is the archive of a replica, a backup or a mirror, by Name.
func (d Dir) Copy(name string) string { return d.path("copies", name) }

// Disk is the witness store of a witness or a mirror, by Name.
func (d Dir) Disk(name string) string { return d.path("witnesses", name) }

// Scratch is for whoever recovers the history. Nothing else may be changed.
func (d Dir) Scratch() string { return d.path("run") }

func (d Dir) summaries() string    { return d.path("parts") }
func (d Dir) summary(n int) string { return d.path("parts", fmt.Sprintf("%03d.part", n)) }
func (d Dir) master() string       { return d.path("copies", "true") }
func (d Dir) expectations() string { return d.path("expected.json") }
func (d Dir) sealedState() string  { return d.path("copies", "sealed.state") }
func (d Dir) state() string        { return d.path("expected.state") }

// prepare empties the directory of an earlier history, and checks that its
// disk has room for the next.
func (d Dir) prepare(bytes uint64) error {
	files, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(d.path(marker)); err != nil && len(files) > 0 {
		return fmt.Errorf("%s holds files that are not a generated history: choose an empty directory", d)
	}
	for _, path := range []string{d.expectations(), d.state(), d.Trust(), d.path("copies"), d.path("witnesses"), d.summaries(), d.Scratch()} {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(string(d), 0o755); err != nil {
		return err
	}
	if free, err := durable.Free(string(d)); err == nil && free < bytes {
		return fmt.Errorf("this history needs about %.1f GB, and %s has %.1f GB free: make room or ask for fewer changes",
			float64(bytes)/1e9, d, float64(free)/1e9)
	}
	return os.WriteFile(d.path(marker), nil, 0o644)
}
