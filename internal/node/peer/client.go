package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/coalesce"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/sig"
)

const (
	// A handshake also waits for processors at both ends, and one that is cut short only starts again.
	dialTimeout, handshakeTimeout = 2 * time.Second, 30 * time.Second
	// briskSilence is how long a near replica gets to show that a connection lives.
	briskSilence = 2 * time.Second
	maxReply     = 256 << 20
)

// ErrNoSuchCall means that a replica does not know a path, or does not serve it yet.
var ErrNoSuchCall = errors.New("it does not answer that call: it is still starting, or needs an upgrade")

// ErrUnreached marks a call that failed because no connection could be made.
var ErrUnreached = errors.New("no connection")

// A Client calls one replica's private listener.
type Client struct {
	Member
	lockedOut bool // see [Group.LockOut]
	tls       *tls.Config
	// brisk soon drops a silent connection. While starved is set, calls go to patient instead.
	brisk, patient *http.Client
	starved        atomic.Bool
	// roundTrip is in nanoseconds, or 0 while it does not answer. See [Group.Measure].
	roundTrip atomic.Int64
	// answerDue is when it counts as out of reach, unless it answers another ping. It is nil before the first.
	answerDue atomic.Pointer[time.Time]
}

// NewClient returns a client that calls to as the holder of key.
func NewClient(key *sig.PrivateKey, to Member) (*Client, error) {
	cert, err := certificate(key, "")
	if err != nil {
		return nil, err
	}
	return newClient(cert, to), nil
}

func newClient(cert tls.Certificate, to Member) *Client {
	c := &Client{Member: to}
	c.tls = pinned(cert, func(state *tls.ConnectionState) bool { return remoteKey(state) == to.Key && !c.lockedOut })
	if _, isAtHand := cert.PrivateKey.(ed25519.PrivateKey); !isAtHand {
		c.tls.ServerName = slowSignerName
	}
	// Calls share one HTTP/2 connection, since thousands can wait for one round.
	shared := c.tls.Clone()
	shared.NextProtos = []string{"h2"}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dial(ctx, shared, dialTimeout, nil) }
	c.brisk = direct.New(direct.Options{DialTLS: dial, Multiplex: briskSilence})
	c.patient = direct.New(direct.Options{DialTLS: dial, Multiplex: handshakeTimeout})
	return c
}

// BePatient has later calls wait longer for a silent connection.
func (c *Client) BePatient() { c.starved.Store(true) }

func (c *Client) http() *http.Client {
	if c.starved.Load() {
		return c.patient
	}
	return c.brisk
}

// Dial opens an authenticated connection of the caller's own, for HTTP/1.1.
func (c *Client) Dial(ctx context.Context) (net.Conn, error) {
	return c.dial(ctx, c.tls, dialTimeout, nil)
}

// DialToSend is Dial for one of many connections that send much. As with DialBusy, each keeps few bytes in flight.
func (c *Client) DialToSend(ctx context.Context) (net.Conn, error) {
	return c.dial(ctx, c.tls, dialTimeout, (*net.TCPConn).SetWriteBuffer)
}

// DialBusy is Dial for one of many connections to machines that may be very busy, and are
// watched in another way. Each keeps few bytes in flight. With the system's own limit
// they fill the network's queues together, and TCP sends much of it twice.
func (c *Client) DialBusy(ctx context.Context) (net.Conn, error) {
	return c.dial(ctx, c.tls, handshakeTimeout, (*net.TCPConn).SetReadBuffer)
}

// dial leaves the sizes of the buffers to the system, but for the one that limit sets.
func (c *Client) dial(ctx context.Context, config *tls.Config, patience time.Duration, limit func(*net.TCPConn, int) error) (net.Conn, error) {
	plain, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", c.Addr)
	if err != nil {
		return nil, fmt.Errorf("%w to %s: %w", ErrUnreached, c.Addr, err)
	}
	if tcp, ok := plain.(*net.TCPConn); ok && limit != nil {
		const inFlight = 256 << 10
		_ = limit(tcp, inFlight) // it only saves time
	}
	timeout := handshakeTimeout
	if config.ServerName == slowSignerName {
		timeout = slowHandshake
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn := tls.Client(coalesce.Conn(plain), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = plain.Close() // nothing of the caller's was sent
		return nil, fmt.Errorf("%w to %s: %w", ErrUnreached, c.Addr, err)
	}
	return conn, nil
}

// Transport returns a transport that reaches the replicas at the addresses that
// [Group.URL] gives, whichever machine has each place, and passes on other requests.
func (g *Group) Transport(other *direct.Transport) http.RoundTripper { return transport{other, g} }

// URL returns the base address of replica id, for use with [Group.Transport].
func (g *Group) URL(id uint64) string { return fmt.Sprintf("https://replica-%d.invalid", id) }

type transport struct {
	*direct.Transport
	group *Group
}

func (t transport) RoundTrip(req *http.Request) (*http.Response, error) {
	for _, id := range t.group.Others() {
		if "https://"+req.URL.Host == t.group.URL(id) {
			return t.group.Client(id).http().Transport.RoundTrip(req)
		}
	}
	return t.Transport.RoundTrip(req)
}

// URL returns the address of path on the replica.
func (c *Client) URL(path string) string { return "https://" + c.Addr + path }

// Open posts body to path and returns the reply, which the caller closes.
func (c *Client) Open(ctx context.Context, path string, body []byte) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL(path), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := c.http().Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusNotFound {
			return nil, fmt.Errorf("replica at %s: %s: %w", c.Addr, path, ErrNoSuchCall)
		}
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
		return nil, fmt.Errorf("replica at %s: %s", c.Addr, bytes.TrimSpace(reason))
	}
	return resp.Body, nil
}

// Call is Open for a reply that fits in memory.
func (c *Client) Call(ctx context.Context, path string, body []byte) ([]byte, error) {
	reply, err := c.Open(ctx, path, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(http.MaxBytesReader(nil, reply, maxReply))
}

// Close drops idle connections.
func (c *Client) Close() {
	c.brisk.CloseIdleConnections()
	c.patient.CloseIdleConnections()
}
