package rdap

import (
	"cmp"
	"strings"
	"time"

	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/state"
)

// A meaning is how RDAP's own members are read from fields.
type meaning struct {
	name, word func(value string) string
	country    func(own, delegated string) string
	dates      func(fields map[string]string, stale state.StaleDates) (registered, changed time.Time)
	geofeed    func(fields map[string]string) string
	// contact reads one line of an e-mail address or a number.
	contact func(line string) (string, bool)
}

var current = meaning{
	name:    rpsl.Name,
	word:    rpsl.Word,
	country: func(own, delegated string) string { return cmp.Or(rpsl.Country(own), rpsl.Country(delegated)) },
	dates:   dates,
	geofeed: geofeed,
	contact: func(line string) (string, bool) {
		text := rpsl.Name(line)
		return text, text != ""
	},
}

// dates leaves out a date of change that a later edit has outdated (RFC 9083, 10.2.3).
// The log has no clock, so it cannot give the true one.
func dates(fields map[string]string, stale state.StaleDates) (registered, changed time.Time) {
	registered, _ = rpsl.Dates(fields["created"])
	if registered.IsZero() {
		registered, _ = rpsl.Dates(fields[rpsl.FieldDate])
	}
	if !stale.LastModified {
		_, changed = rpsl.Dates(fields["last-modified"])
	}
	if changed.IsZero() && !stale.Changed {
		_, changed = rpsl.Dates(fields["changed"])
	}
	return registered, changed
}

// geofeed returns the URL of a network's geofeed, or "". RFC 9632, section 3, has a field and a
// remark for it, prefers the field, and allows only https.
func geofeed(fields map[string]string) string {
	link := strings.TrimSpace(firstLine(fields["geofeed"]))
	if link == "" {
		for line := range strings.Lines(fields["remarks"]) {
			if rest, ok := strings.CutPrefix(line, "Geofeed "); ok {
				link = strings.TrimSpace(rest)
				break
			}
		}
	}
	if !strings.HasPrefix(link, "https://") {
		return ""
	}
	return rpsl.Link(link)
}

func noGeofeed(map[string]string) string { return "" }

// before5 gave dates of change however stale, and no geofeed.
var before5 = meaning{
	name: current.name, word: current.word, country: current.country, contact: current.contact, geofeed: noGeofeed,
	dates: func(fields map[string]string, _ state.StaleDates) (registered, changed time.Time) {
		return dates(fields, state.StaleDates{})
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
	geofeed: noGeofeed,
	dates: func(fields map[string]string, _ state.StaleDates) (registered, changed time.Time) {
		return firstDate(cmp.Or(fields["created"], fields[rpsl.FieldDate])), firstDate(cmp.Or(fields["last-modified"], fields["changed"]))
	},
	contact: func(line string) (string, bool) { return strings.TrimSuffix(line, "\n"), true },
}

func (w *writer) meaning() *meaning {
	switch {
	case w.version == 1:
		return &version1
	case w.version < 5:
		return &before5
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
