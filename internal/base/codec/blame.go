package codec

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"
)

// ErrUTF16 refuses a file for which IsUTF16 holds.
var ErrUTF16 = errors.New("it is not UTF-8 text but UTF-16, as Windows PowerShell's > writes: save it as UTF-8, or write it with --out, or from cmd.exe")

// IsUTF16 reports whether a file starts with that encoding's byte order mark.
func IsUTF16(file []byte) bool {
	return bytes.HasPrefix(file, []byte("\xff\xfe")) || bytes.HasPrefix(file, []byte("\xfe\xff"))
}

// BlameFile names the file in err, if any. A parser's words would mislead if the file is no text at all.
func BlameFile(path string, file []byte, err error) error {
	switch {
	case err == nil:
		return nil
	case len(file) == 0:
		return fmt.Errorf("%s is empty", path)
	case IsUTF16(file):
		return fmt.Errorf("%s: %w", path, ErrUTF16)
	case !utf8.Valid(file):
		return fmt.Errorf("%s is not UTF-8 text: check that it is the right file, and save it in that encoding", path)
	}
	return fmt.Errorf("%s: %w", path, err)
}
