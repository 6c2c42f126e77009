// Package direct makes every HTTP client of the product, and holds the rules on
// what may cross a network.
//
// A client talks only to the address that it is given. Any node may be hostile,
// and a redirect would let it aim its caller at another host, such as a peer's
// private address.
//
// Documents are personal data and evidence, so they leave a machine only inside
// TLS. Both ends enforce that: see [Transport] and [Proxies].
package direct

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// A DialFunc opens a connection, as [net.Dialer.DialContext] does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// SlowestConnect is the Connect for asking a witness, a mirror or a replica's public
// address. It only frees the socket of a frozen node: a caller's own deadline ends its
// wait, and a connection that comes too late for one request serves the next.
const SlowestConnect = 30 * time.Second

// Options adjust a Transport. With zero timeouts, only a request's context ends it.
type Options struct {
	// Connect bounds a dial and a TLS handshake, each. Reply bounds the wait for a reply's header.
	Connect, Reply time.Duration
	// IdlePerHost is how many unused connections to one host stay open. The default is 2.
	IdlePerHost int
	// TLS configures https connections, unless DialTLS makes them.
	TLS           *tls.Config
	Dial, DialTLS DialFunc
	// Multiplex, unless it is 0, puts all calls to a host on a few HTTP/2 connections.
	// One that is silent for a second is pinged, and dropped if the answer takes so long.
	Multiplex time.Duration
	// UseProxy heeds $HTTP_PROXY and $HTTPS_PROXY.
	UseProxy bool
}

// New returns a client with a Transport of its own.
func New(o Options) *http.Client { return Client(NewTransport(o)) }

// Client returns a client that takes a redirect for the reply, and does not follow it.
func Client(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
