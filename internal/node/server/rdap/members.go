package rdap

import (
	"strings"
	"time"

	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/state"
)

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
	link, _, _ := strings.Cut(fields["geofeed"], "\n")
	if link = strings.TrimSpace(link); link == "" {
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
