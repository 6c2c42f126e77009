//go:build !js

package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/trust"
)

// A Pool is the connections for one kind of request.
type Pool = fasthttp.HostClient

// Resends says whether a request can reach a node twice, with only the second reply heard.
const Resends = false

var errTimeout, errNoConnection error = fasthttp.ErrTimeout, fasthttp.ErrNoFreeConns

func (n *Node) connect(u *url.URL, config *tls.Config) {
	secure := u.Scheme == "https"
	secured := func(plain fasthttp.DialFuncWithTimeout) fasthttp.DialFuncWithTimeout {
		if secure {
			return dialTLS(plain, config, u.Hostname())
		}
		return plain
	}
	connect, forReads := secured(dial), secured(dialCounting(dial, &n.LongBytes, shortReply))
	pool := func(size, maxReply int, connect fasthttp.DialFuncWithTimeout) *fasthttp.HostClient {
		return &fasthttp.HostClient{
			Addr:                fasthttp.AddMissingPort(u.Host, secure),
			IsTLS:               secure,
			DialTimeout:         connect,
			MaxConns:            size,
			MaxConnWaitTimeout:  time.Minute,
			MaxResponseBodySize: maxReply,
			// Every resend must be ours, or a refusal of the second attempt
			// would hide that the first may have landed.
			MaxIdemponentCallAttempts: 1,
			NoDefaultUserAgentHeader:  true,
			DisablePathNormalizing:    true,
		}
	}
	n.Reads = pool(1024, maxReadBytes, forReads)
	n.Writes = pool(4096, history.MaxReplyBytes, connect)
	n.Histories = pool(1024, history.MaxReplyBytes, forReads)
	n.Tiles = pool(1024, maxTileBytes, secured(dialCounting(dial, &n.TileBytes, 0)))
	n.Records = pool(4, trust.MaxFileBytes, forReads)
	n.Documents = pool(n.Writes.MaxConns, n.Writes.MaxResponseBodySize, forReads)
	if !secure {
		n.Documents.DialTimeout = func(address string, timeout time.Duration) (net.Conn, error) {
			conn, err := direct.DialLoopback(address, func() (net.Conn, error) {
				return dialCounting(n.Writes.DialTimeout, &n.LongBytes, shortReply)(address, timeout)
			})
			if err != nil {
				return nil, dialError{err}
			}
			return conn, nil
		}
	}
	n.pipeline = &pipeline{
		pool:    n.Reads,
		connect: connect,
		claims:  &n.Claims,
		head:    "GET " + strings.TrimSuffix(u.EscapedPath(), "/"),
		tail:    " HTTP/1.1\r\nHost: " + u.Host + "\r\n\r\n",
	}
}

func (n *Node) Close() {
	n.Reads.CloseIdleConnections()
	n.Writes.CloseIdleConnections()
	n.Documents.CloseIdleConnections()
	n.Records.CloseIdleConnections()
	n.Histories.CloseIdleConnections()
	n.Tiles.CloseIdleConnections()
	n.pipeline.close()
}

func (n *Node) exchangeOnce(pool *fasthttp.HostClient, target string, body []byte, until time.Time, use func([]byte) error) error {
	req := fasthttp.AcquireRequest()
	resp := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(req)
	defer fasthttp.ReleaseResponse(resp)
	req.SetRequestURI(n.URL + target)
	if body != nil {
		req.Header.SetMethod(fasthttp.MethodPost)
		req.SetBodyRaw(body)
	}
	if err := pool.DoDeadline(req, resp, until); err != nil {
		// The node may have restarted, which leaves every pooled connection dead.
		if !errors.Is(err, fasthttp.ErrTimeout) && !errors.Is(err, direct.ErrPlain) {
			n.Close()
		}
		return err
	}
	n.Claims.note(resp.Header.Peek)
	return readReply(resp.StatusCode(), resp.Body(), use)
}
