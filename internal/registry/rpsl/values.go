package rpsl

import (
	"strings"
	"time"
)

// Uncomment drops an end-of-line comment from one line of a value that is
// interpreted. Free text keeps its "#", which real dumps use in addresses and in "&#351;".
func Uncomment(line string) string {
	line, _, _ = strings.Cut(line, "#")
	return strings.TrimSpace(line)
}

// Word returns what a field of one value says, such as status or org: its first
// line that is more than a comment.
func Word(value string) string {
	for line := range strings.Lines(value) {
		if word := Uncomment(line); word != "" {
			return word
		}
	}
	return ""
}

// Name returns what a field such as netname or org-name says. Names are free text,
// so only a "#" that stands alone starts a comment: "Shop #2" is whole.
func Name(value string) string {
	for line := range strings.SplitSeq(value, "\n") {
		name, _, _ := strings.Cut(" "+line+" ", " # ")
		name = strings.TrimSpace(name)
		if name != "" {
			return name
		}
	}
	return ""
}

// Country returns the two-letter code in a field, in upper case, or "" if it has none.
func Country(value string) string {
	code := Word(value)
	letter := func(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' }
	if len(code) != 2 || !letter(code[0]) || !letter(code[1]) {
		return ""
	}
	return strings.ToUpper(code)
}

// Dates returns the earliest and the latest date on the lines of a field, or
// zero times if it has none.
func Dates(value string) (earliest, latest time.Time) {
	for line := range strings.Lines(value) {
		date, ok := parseDate(line)
		if !ok {
			continue
		}
		if earliest.IsZero() || date.Before(earliest) {
			earliest = date
		}
		if latest.IsZero() || date.After(latest) {
			latest = date
		}
	}
	return earliest, latest
}

// parseDate reads only forms that start with the year, since 01/02/2024 is two
// days. RFC 2622 puts an e-mail address before the date of a "changed" line.
func parseDate(line string) (time.Time, bool) {
	text := Uncomment(line)
	if author, rest, ok := strings.Cut(text, " "); ok && strings.Contains(author, "@") {
		text = strings.TrimSpace(rest)
	}
	layout := time.RFC3339
	switch len(text) {
	case 0:
		return time.Time{}, false
	case len("20060102"):
		layout = "20060102"
	case len(time.DateOnly):
		layout = time.DateOnly
	case len(time.DateTime):
		layout = time.DateTime
	}
	date, err := time.Parse(layout, text)
	// 01021103 parses, but as the year 102.
	return date, err == nil && date.Year() >= 1900 && date.Year() < 2200
}

// Interpreted reports whether an attribute's value is a word or a date, in which "#"
// starts a comment, and not free text.
func Interpreted(name string) bool {
	switch name {
	case "org", "status", "country", "created", "changed", "last-modified", "source", "netname", "as-name", "abuse-mailbox", "e-mail":
		return true
	}
	return false
}

// RegistryField reports whether only the registry fills in an attribute of this name.
// Readers show a holder's own value as a remark, or not at all.
func RegistryField(name string) bool {
	return name == "org" || name == "source" || name == "as-block" || Reserved(name)
}
