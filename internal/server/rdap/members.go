package rdap

import (
	"cmp"
	"strings"
	"time"

	"meridian.example/cadastre/internal/rpsl"
)

// A meaning is how RDAP's own members are read from fields.
type meaning struct {
	name, word func(value string) string
	country    func(own, delegated string) string
	dates      func(fields map[string]string) (registered, changed time.Time)
	// contact reads one line of an e-mail address or a number.
	contact func(line string) (string, bool)
}

var current = meaning{
	name:    rpsl.Name,
	word:    rpsl.Word,
	country: func(own, delegated string) string { return cmp.Or(rpsl.Country(own), rpsl.Country(delegated)) },
	dates: func(fields map[string]string) (registered, changed time.Time) {
		registered, _ = rpsl.Dates(fields["created"])
		if registered.IsZero() {
			registered, _ = rpsl.Dates(fields[rpsl.FieldDate])
		}
		_, changed = rpsl.Dates(fields["last-modified"])
		if changed.IsZero() {
			_, changed = rpsl.Dates(fields["changed"])
		}
		return registered, changed
	},
	contact: func(line string) (string, bool) {
		text := rpsl.Name(line)
		return text, text != ""
	},
}

// version1 took each field's raw first line. No replica answers so, but a saved
// response is verified by writing it again.
var version1 = meaning{
	name: firstLine,
	word: firstLine,
	country: func(own, delegated string) string {
		if country := firstLine(cmp.Or(own, delegated)); len(country) == 2 {
			return strings.ToUpper(country)
		}
		return ""
	},
	dates: func(fields map[string]string) (registered, changed time.Time) {
		return firstDate(cmp.Or(fields["created"], fields[rpsl.FieldDate])), firstDate(cmp.Or(fields["last-modified"], fields["changed"]))
	},
	contact: func(line string) (string, bool) { return strings.TrimSuffix(line, "\n"), true },
}

func (w *writer) meaning() *meaning {
	if w.version1 {
		return &version1
	}
	return &current
}

func firstLine(value string) string {
	line, _, _ := strings.Cut(value, "\n")
	return line
}

func firstDate(value string) time.Time {
	for _, layout := range []string{time.DateOnly, "20060102", time.RFC3339} {
		if date, err := time.Parse(layout, firstLine(value)); err == nil {
			return date
		}
	}
	return time.Time{}
}
