package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// Load parses a file that an earlier run may have written. If there is none, it
// returns the zero value.
func Load[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	b, err := os.ReadFile(path)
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
