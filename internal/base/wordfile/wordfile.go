// Package wordfile reads the small files that operators write by hand: a keyword
// and its words on each line, with # comments.
package wordfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"meridian.example/cadastre/internal/base/bounded"
)

const maxBytes = 4 << 20

// Read calls line for each line that has words, and adds the file's name and the
// line's number to any error. A byte order mark, carriage returns and extra
// blanks make no difference.
func Read(path string, line func(keyword string, words []string) error) error {
	file, err := bounded.ReadFile(path, maxBytes)
	if err != nil {
		return err
	}
	if !utf8.Valid(file) {
		return fmt.Errorf("%s is not UTF-8 text: save it in that encoding", path)
	}
	for i, text := range strings.Split(strings.TrimPrefix(string(file), "\ufeff"), "\n") {
		if strings.Contains(strings.TrimSpace(text), "\r") {
			return fmt.Errorf("%s:%d: a line ends in CR alone; save the file with LF or CRLF", path, i+1)
		}
		words := strings.Fields(text)
		if comment := slices.IndexFunc(words, func(w string) bool { return w[0] == '#' }); comment >= 0 {
			words = words[:comment]
		}
		if len(words) == 0 {
			continue
		}
		if err := line(words[0], words[1:]); err != nil {
			return fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
	}
	return nil
}
