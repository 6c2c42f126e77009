// Package printable writes text for people.
package printable

import (
	"fmt"
	"io"
	"strings"
	"unicode"
)

// Text keeps other people's text from steering the terminal or starting a line.
func Text(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

// List prints a heading, and each line as an item under it.
func List(w io.Writer, heading string, lines []string) {
	fmt.Fprintln(w, heading)
	for _, line := range lines {
		fmt.Fprintln(w, "  -", line)
	}
}
