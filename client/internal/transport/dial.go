//go:build !js

package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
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

// dialCounting returns a dial whose connections add to total what they receive of each reply, past its first so many bytes.
func dialCounting(dial fasthttp.DialFuncWithTimeout, total *atomic.Int64, past int) fasthttp.DialFuncWithTimeout {
	return func(address string, timeout time.Duration) (net.Conn, error) {
		conn, err := dial(address, timeout)
		if err != nil {
			return nil, err
		}
		return &countingConn{Conn: conn, total: total, past: past}, nil
	}
}

// A countingConn carries one request at a time.
type countingConn struct {
	net.Conn
	total *atomic.Int64
	// reply is the bytes since the last request, which count once they exceed past.
	reply atomic.Int64
	past  int
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.reply.Store(0)
	return c.Conn.Write(p)
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.reply.Add(int64(n)) > int64(c.past) {
		c.total.Add(int64(n))
	}
	return n, err
}
