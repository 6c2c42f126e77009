package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
)

// Clone copies the archive in from, which nobody is writing, to a new directory.
// The two share segments, hints, packs and the state by hard link where they can.
func Clone(from, to string) error {
	if err := Create(to); err != nil {
		return err
	}
	for _, sub := range []string{LogDir(""), DocumentDir(""), epochsName} {
		files, err := os.ReadDir(filepath.Join(from, sub))
		if err != nil {
			return err
		}
		var names []string
		for _, f := range files {
			if name := f.Name(); slices.Contains([]string{".seg", ".hints", ".pack"}, filepath.Ext(name)) {
				names = append(names, name)
			} else if !strings.HasPrefix(name, ".") {
				err = errors.Join(err, durable.Copy(filepath.Join(from, sub, name), filepath.Join(to, sub, name)))
			}
		}
		if err := errors.Join(err, durable.LinkAll(filepath.Join(from, sub), filepath.Join(to, sub), names)); err != nil {
			return err
		}
	}
	for name, transfer := range map[string]func(from, to string) error{
		StatePath(""): durable.Link, quarantineName: durable.Link, copiesName: durable.Copy, checkpointName: durable.Copy,
	} {
		if err := transfer(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
