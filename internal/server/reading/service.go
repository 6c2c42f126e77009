package reading

import (
	"net/netip"
	"net/url"
	"regexp"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/state"
)

// A Service is what a registry tells its readers about itself. It comes from the
// pool's fields and not from a replica's flags, so that it is proven like the
// rest of an answer. A value that is unset or malformed is empty.
type Service struct {
	Terms      string // the URL of the terms of service
	Inaccuracy string // the URL at which to report wrong data
	Port43     string // the WHOIS server's host
}

var (
	serviceQuery = state.Query{Kind: state.QueryHolder, Holder: entry.Pool, Limit: 1}

	// Lengths are checked apart: counted repeats would cost every process half a megabyte.
	uriText  = regexp.MustCompile(`^[\w.~:/?#\[\]@!$&'()*+,;=%-]+$`) // RFC 3986, 2
	hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]*$`)
)

func serviceOf(pool *state.Answer) Service {
	if pool == nil || pool.Holder == nil {
		return Service{}
	}
	fields := pool.Holder.Fields
	return Service{link(fields["terms-of-service"]), link(fields["inaccuracy-report"]), host(fields["port43"])}
}

func link(text string) string {
	u, err := url.Parse(text)
	if err != nil || len(text) > 512 || !uriText.MatchString(text) {
		return ""
	}
	if (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" || u.Scheme == "mailto" {
		return text
	}
	return ""
}

func host(text string) string {
	if address, err := netip.ParseAddr(text); err == nil && address.Zone() == "" || len(text) <= 254 && hostName.MatchString(text) {
		return text
	}
	return ""
}
