// Package printable writes text for people.
package printable

import (
	"fmt"
	"io"
	"strings"
	"unicode"
)

const nonJoiner, joiner = '\u200c', '\u200d'

// Text keeps other people's text from steering the terminal or starting a line. It spells out what is not drawn, as [U+202E].
func Text(text string) string {
	var b strings.Builder
	var last rune
	for _, r := range text {
		if Shows(last, r) {
			b.WriteRune(r)
		} else {
			fmt.Fprintf(&b, "[U+%04X]", r)
		}
		last = r
	}
	return b.String()
}

// Shows reports whether r may stay as it is after last.
func Shows(last, r rune) bool {
	return unicode.IsGraphic(r) || (r == nonJoiner || r == joiner) && takesJoiner(last)
}

// takesJoiner reports whether a joiner after r is spelling, as in Persian, Indic scripts and emoji. Elsewhere it would only make two names look alike.
func takesJoiner(r rune) bool {
	return r > unicode.MaxLatin1 && unicode.In(r, unicode.L, unicode.M, unicode.So, unicode.Sk) && !unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Han)
}

// List prints a heading, and each line as an item under it.
func List(w io.Writer, heading string, lines []string) {
	fmt.Fprintln(w, heading)
	for _, line := range lines {
		fmt.Fprintln(w, "  -", line)
	}
}
