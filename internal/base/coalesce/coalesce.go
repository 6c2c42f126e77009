// Package coalesce joins the records of a long TLS message into large writes.
//
// Package crypto/tls writes each record of 16 KiB by itself, and TCP then sends it at once.
// Where packets can be larger, as with segmentation offload or a tunnel, that costs
// several times the system calls and the packets.
package coalesce

import (
	"net"
	"sync"
	"time"
)

const (
	// A write of fullRecord bytes or more is seldom the last of its message.
	fullRecord = 16 << 10
	mostHeld   = 240 << 10
	// holdTime bounds the wait if it was.
	holdTime = time.Millisecond
)

var spare = sync.Pool{New: func() any { return new(make([]byte, 0, mostHeld+2*fullRecord)) }}

type conn struct {
	net.Conn

	mu    sync.Mutex
	held  *[]byte
	timer *time.Timer
	// err is that of a write whose caller had already left.
	err error
}

// Conn returns c for use under TLS. That closes with a short record, which sends all that is held.
func Conn(c net.Conn) net.Conn { return &conn{Conn: c} }

func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	if c.held == nil {
		if len(b) < fullRecord {
			return c.Conn.Write(b)
		}
		c.hold()
	}
	*c.held = append(*c.held, b...)
	if len(b) < fullRecord || len(*c.held) >= mostHeld {
		c.flush()
	}
	if c.err != nil {
		return 0, c.err
	}
	return len(b), nil
}

func (c *conn) hold() {
	c.held = spare.Get().(*[]byte)
	if c.timer != nil {
		c.timer.Reset(holdTime)
		return
	}
	c.timer = time.AfterFunc(holdTime, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.held != nil {
			c.flush()
		}
	})
}

func (c *conn) flush() {
	c.timer.Stop()
	_, c.err = c.Conn.Write(*c.held)
	*c.held = (*c.held)[:0]
	spare.Put(c.held)
	c.held = nil
}

type listener struct{ net.Listener }

// Listener returns l with each of its connections passed through Conn.
func Listener(l net.Listener) net.Listener { return listener{l} }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Conn(c), nil
}
