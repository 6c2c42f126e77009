package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
)

var copiesHeader = durable.Stamp("cadastre copies 1")

// IsURL reports whether a copy's location is a URL rather than a directory.
func IsURL(location string) bool {
	return strings.HasPrefix(location, "http://") || strings.HasPrefix(location, "https://")
}

func writeCopies(dir string, locations []string) error {
	text := copiesHeader
	for _, l := range locations {
		if !IsURL(l) {
			var err error
			if l, err = filepath.Abs(l); err != nil {
				return err
			}
		}
		if strings.ContainsAny(l, "\r\n") {
			return fmt.Errorf("the location %q holds a line break; rename it", l)
		}
		if !strings.Contains(text, "\n"+l+"\n") {
			text += l + "\n"
		}
	}
	return durable.WriteFile(filepath.Join(dir, copiesName), []byte(text), 0o644)
}

// ReadCopies reads the list of locations, which an operator may have edited.
func ReadCopies(dir string) ([]string, error) {
	path := filepath.Join(dir, copiesName)
	b, err := readFile(path, 1<<20)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if durable.OtherStamp(b, copiesHeader) {
		return nil, fmt.Errorf("%s has an unknown version; use the release that wrote it", path)
	}
	var locations []string
	for line := range strings.Lines(string(b)) {
		line = strings.TrimSpace(line)
		if IsURL(line) || filepath.IsAbs(line) {
			locations = append(locations, line)
		}
	}
	return locations, err
}
