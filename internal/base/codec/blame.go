package codec

import (
	"fmt"
	"unicode/utf8"
)

// BlameFile names the file in err, if any. A parser's words would mislead if the file is no text at all.
func BlameFile(path string, file []byte, err error) error {
	switch {
	case err == nil:
		return nil
	case len(file) == 0:
		return fmt.Errorf("%s is empty", path)
	case !utf8.Valid(file):
		return fmt.Errorf("%s is not UTF-8 text: check that it is the right file, and save it in that encoding", path)
	}
	return fmt.Errorf("%s: %w", path, err)
}
