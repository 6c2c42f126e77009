package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

// steadyBytes is how much of its tiles a replica must send in each readAttempt to be left the link.
const steadyBytes = 256 << 10

// A linkTurn lets one attempt at a stretch use the client's link at a time. A read
// asks another replica whenever one is late. If the link is what is slow, those
// attempts would only share it, and none would finish a large tile.
type linkTurn chan struct{}

func newLinkTurn() linkTurn { return make(linkTurn, 1) }

// run waits for the turn, and calls attempt. The turn passes on if that fails, or once e's
// tiles stop coming steadily, or after half the time that is left, since a liar can send steadily too.
// After a success it does not: a request cannot be called back.
func (turn linkTurn) run(ctx context.Context, e *endpoint, attempt func() error) error {
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	ended := make(chan error, 1)
	go func() {
		tick := time.NewTicker(readAttempt)
		defer tick.Stop()
		half := time.NewTimer(time.Until(deadline(ctx, 0)) / 2)
		defer half.Stop()
		for steady := true; steady; {
			before := e.tileBytes.Load()
			select {
			case <-tick.C:
				steady = e.tileBytes.Load()-before >= steadyBytes
			case <-half.C:
				steady = false
			case err := <-ended:
				if err == nil {
					return
				}
				steady = false
			}
		}
		<-turn
	}()
	err := attempt()
	ended <- err
	return err
}

// dialCounting returns a dial whose connections add what they receive to total.
func dialCounting(total *atomic.Int64) fasthttp.DialFuncWithTimeout {
	return func(address string, timeout time.Duration) (net.Conn, error) {
		conn, err := dial(address, timeout)
		if err != nil {
			return nil, err
		}
		return countingConn{conn, total}, nil
	}
}

type countingConn struct {
	net.Conn
	total *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.total.Add(int64(n))
	return n, err
}
