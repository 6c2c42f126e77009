package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// ReadFile is os.ReadFile for a file that another process may be replacing or removing.
func ReadFile(path string) ([]byte, error) {
	f, err := open(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var content bytes.Buffer
	if info, err := f.Stat(); err == nil {
		content.Grow(int(info.Size()) + bytes.MinRead)
	}
	_, err = content.ReadFrom(f)
	return content.Bytes(), err
}

// Load parses a file that an earlier run may have written. If there is none, it
// returns the zero value.
func Load[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	b, err := ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	}
	if err == nil {
		value, err = parse(b)
	}
	if err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
