// Package direct makes HTTP clients that talk only to the address they are given.
// Any node may be hostile, and a redirect would let it aim its caller at another
// host, such as a peer's private address.
package direct

import "net/http"

// Client returns a client that takes a redirect for the reply, and does not follow it.
func Client(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
