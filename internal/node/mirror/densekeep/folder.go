package densekeep

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/internal/store/densewire"
)

// A folder has the files that are served, each named by its hash, and a manifest for each group, which is a list of its forms.
// A failed flush does not end the process, since all of it can be made again.
type folder string

// manifestSuffix has the coding's version, so another version's files are named by nothing, and are swept away.
var manifestSuffix = ".manifest" + strconv.Itoa(dense.Version)

func (d folder) path(name string) string { return filepath.Join(string(d), name) }

func (d folder) write(name string, b []byte) error {
	if err := durable.Reporting.MkdirAll(string(d), 0o755); err != nil {
		return err
	}
	return durable.Reporting.WriteFile(d.path(name), b, 0o644)
}

func (d folder) put(b []byte) (densewire.File, error) {
	f := densewire.FileOf(b)
	return f, d.write(f.Name(), b)
}

func (d folder) putManifest(group string, forms []densewire.Form) error {
	return d.write(group+manifestSuffix, densewire.MarshalList(forms))
}

func (d folder) manifest(group string) ([]densewire.Form, error) {
	list, err := bounded.ReadFile(d.path(group+manifestSuffix), densewire.MaxListBytes)
	if err != nil {
		return nil, err
	}
	return densewire.ParseList(list)
}

// names has none if the folder cannot be read.
func (d folder) names() map[string]bool {
	files, _ := os.ReadDir(string(d))
	names := map[string]bool{}
	for _, f := range files {
		names[f.Name()] = true
	}
	return names
}

// ownName matches a file or a manifest of any version.
var ownName = regexp.MustCompile(`^([0-9a-f]{64}|(log|base)-[0-9a-f-]+\.manifest[0-9]+)$`)

// sweep deletes the cache's other files, while none is being written. It spares strangers, since the folder may be a link to one with other uses.
// What it cannot delete is left to the next sweep.
func (d folder) sweep(isKept func(name string) bool) {
	_ = durable.RemoveTemps(string(d))
	for name := range d.names() {
		if !isKept(name) && ownName.MatchString(name) {
			_ = os.Remove(d.path(name))
		}
	}
}

// removeIfDamaged reads a file, and reports whether it did.
func (d folder) removeIfDamaged(f densewire.File) bool {
	b, err := bounded.ReadFile(d.path(f.Name()), int(f.Length))
	if errors.Is(err, fs.ErrNotExist) || err == nil && densewire.FileOf(b) == f {
		return false
	}
	return os.Remove(d.path(f.Name())) == nil
}
