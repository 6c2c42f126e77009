package rpsl

import (
	"net/netip"
	"net/url"
	"regexp"
)

var (
	// Lengths are checked apart: counted repeats would cost every process half a megabyte.
	uriText  = regexp.MustCompile(`^[\w.~:/?#\[\]@!$&'()*+,;=%-]+$`) // RFC 3986, 2
	hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]*$`)
)

// Link returns text if it is a URL that a notice can link to, or else "".
func Link(text string) string {
	u, err := url.Parse(text)
	if err != nil || len(text) > 512 || !uriText.MatchString(text) {
		return ""
	}
	if (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" || u.Scheme == "mailto" {
		return text
	}
	return ""
}

// Host returns text if it is a host's name or address without a port, or else "".
func Host(text string) string {
	if address, err := netip.ParseAddr(text); err == nil && address.Zone() == "" || len(text) <= 254 && hostName.MatchString(text) {
		return text
	}
	return ""
}
