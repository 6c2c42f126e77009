//go:build !js

package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/internal/base/direct"
)

// DialNetwork opens every connection. The client's tests replace it, to run on a simulated clock.
var DialNetwork = net.DialTimeout

func dial(address string, timeout time.Duration) (net.Conn, error) {
	conn, err := DialNetwork("tcp", address, cmp.Or(timeout, ReadAttempt))
	if err != nil {
		return nil, dialError{err}
	}
	return conn, nil
}

// dialTLS returns a dial that ends with the handshake. Package fasthttp would leave that to
// the first write, where no deadline bounds the wait for a frozen replica's answer.
func dialTLS(connect fasthttp.DialFuncWithTimeout, config *tls.Config, host string) fasthttp.DialFuncWithTimeout {
	config = cmp.Or(config.Clone(), new(tls.Config))
	config.ServerName = cmp.Or(config.ServerName, host)
	return func(address string, timeout time.Duration) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(timeout, ReadAttempt))
		defer cancel()
		plain, err := connect(address, timeout)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(plain, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = plain.Close() // it carried no request
			return nil, dialError{err}
		}
		return conn, nil
	}
}

// dialCounting returns a dial whose connections add what they receive to total.
func dialCounting(total *atomic.Int64) fasthttp.DialFuncWithTimeout {
	return func(address string, timeout time.Duration) (net.Conn, error) {
		conn, err := dial(address, timeout)
		if err != nil {
			return nil, err
		}
		return countingConn{conn, direct.Counted(conn, total)}, nil
	}
}

type countingConn struct {
	net.Conn
	counted io.Reader
}

func (c countingConn) Read(p []byte) (int, error) { return c.counted.Read(p) }
