//go:build !js

package transport

import (
	"bufio"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// A lookup has a connection to itself unless pipelineAfter others to the same
	// replica are under way. Then it goes down one of maxPipelines shared connections.
	pipelineAfter = 4
	maxPipelines  = 12
	// A burst is written before any reply is read, so it must fit a socket's buffer.
	burstRequests = 64
	burstBytes    = 16 << 10
)

// A pipeline sends a busy client's lookups in bursts, as HTTP/1.1 allows. Most
// of a lookup's cost at both ends is system calls, which a burst shares. Unlike
// fasthttp.PipelineClient, it limits the size of a reply.
type pipeline struct {
	pool    *fasthttp.HostClient // for its address and settings
	connect fasthttp.DialFuncWithTimeout
	claims  *Claims
	// head and tail go around a request's target.
	head, tail string

	mu      sync.Mutex
	waiting []*call
	busy    int
	idle    []*pipelinedConn
}

type call struct {
	target string
	until  time.Time
	body   []byte
	done   chan error
}

type pipelinedConn struct {
	net.Conn
	replies  *bufio.Reader
	requests []byte
	used     time.Time
}

// pays reports whether a lookup should share a connection, when so many others are under way.
func (*pipeline) pays(others int32) bool { return others >= pipelineAfter }

// get returns the body of the reply to a GET for target.
func (p *pipeline) get(target string, until time.Time) ([]byte, error) {
	c := &call{target: target, until: until, done: make(chan error, 1)}
	p.mu.Lock()
	p.waiting = append(p.waiting, c)
	if p.busy < maxPipelines {
		p.busy++
		go p.work()
	}
	p.mu.Unlock()
	timer := fasthttp.AcquireTimer(time.Until(until))
	defer fasthttp.ReleaseTimer(timer)
	select {
	case err := <-c.done:
		return c.body, err
	case <-timer.C:
		return nil, fasthttp.ErrTimeout
	}
}

// work sends bursts down one connection until no call waits.
func (p *pipeline) work() {
	var l *pipelinedConn
	var burst []*call
	for {
		// A new goroutine runs next, so without this a burst would leave with the one call that started it.
		runtime.Gosched()
		burst, l = p.take(burst[:0], l)
		if len(burst) == 0 {
			return
		}
		l = p.answer(l, burst)
	}
}

// errLastReply means that the server closed a connection in good order, as a proxy does after some number of requests.
var errLastReply = errors.New("the server has closed the connection")

// answer ends every call of a burst, over l or new connections. It returns a connection that is still good, or nil.
func (p *pipeline) answer(l *pipelinedConn, burst []*call) *pipelinedConn {
	err := errLastReply
	for ; len(burst) > 0 && errors.Is(err, errLastReply); l = nil {
		if l == nil {
			if l, err = p.dial(); err != nil {
				break
			}
		}
		if burst, err = p.send(l, burst); err == nil {
			return l
		}
		_ = l.Close()
	}
	if len(burst) > 0 {
		p.close() // as in Exchange, the others are probably dead too
	}
	for _, c := range burst {
		c.done <- err
	}
	return nil
}

// take returns the next burst, and l or an idle connection to send it on. If there is
// no burst, it keeps l and counts the worker as gone.
func (p *pipeline) take(burst []*call, l *pipelinedConn) ([]*call, *pipelinedConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for size := 0; len(p.waiting) > 0 && len(burst) < burstRequests && size < burstBytes; {
		if c := p.waiting[0]; now.Before(c.until) {
			burst = append(burst, c)
			size += len(p.head) + len(c.target) + len(p.tail)
		}
		p.waiting[0], p.waiting = nil, p.waiting[1:]
	}
	if len(burst) == 0 {
		p.busy--
		if l != nil {
			l.used, p.idle = now, append(p.idle, l)
		}
		return nil, nil
	}
	for l == nil && len(p.idle) > 0 {
		l = p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if now.Sub(l.used) > fasthttp.DefaultMaxIdleConnDuration {
			_ = l.Close() // the server may have dropped it by now
			l = nil
		}
	}
	return burst, l
}

func (p *pipeline) dial() (*pipelinedConn, error) {
	conn, err := p.connect(p.pool.Addr, ReadAttempt)
	if err != nil {
		return nil, err
	}
	return &pipelinedConn{Conn: conn, replies: bufio.NewReaderSize(conn, 32<<10)}, nil
}

// send answers the calls in order. On an error it returns those that are left.
func (p *pipeline) send(l *pipelinedConn, burst []*call) ([]*call, error) {
	l.requests = l.requests[:0]
	for _, c := range burst {
		l.requests = append(append(append(l.requests, p.head...), c.target...), p.tail...)
	}
	if err := l.SetDeadline(time.Now().Add(ReadAttempt)); err != nil {
		return burst, err
	}
	if _, err := l.Write(l.requests); err != nil {
		return burst, err
	}
	resp := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(resp)
	for i, c := range burst {
		if err := resp.ReadLimitBody(l.replies, p.pool.MaxResponseBodySize); err != nil {
			return burst[i:], err
		}
		p.claims.note(resp.Header.Peek)
		c.done <- readReply(resp.StatusCode(), resp.Body(), func(body []byte) error {
			c.body = append([]byte(nil), body...)
			return nil
		})
		if resp.ConnectionClose() {
			return burst[i+1:], errLastReply
		}
	}
	return nil, nil
}

func (p *pipeline) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.idle {
		_ = l.Close()
	}
	p.idle = nil
}
