package server

import (
	"context"
	"net"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/api"
)

var errNoTurn = failure(api.CodeBusy, "your address has too many long requests waiting; send fewer at once")

// OnCore runs a call that keeps a core busy for much longer than a lookup, in
// its address's turn. However many connections one address opens, it then
// leaves a core for others.
func OnCore(c net.Conn, call func() error) error { return InTurn(c, connOf(c).cores, call) }

// onDisk runs a call that reads the log or a document, in its address's turn.
func onDisk(ctx *fasthttp.RequestCtx, call func() error) error {
	c := connOf(ctx.Conn())
	return c.slowly(c.disk, call)
}

// slowly charges for a read of the log, and runs call in one of the turns.
func (c *conn) slowly(turns *semaphore.Weighted, call func() error) error {
	if !c.spend(costSlow) {
		return errRate
	}
	return InTurn(c, turns, call)
}

// InTurn runs call in one of the turns, unless none comes in time, or the server closes c meanwhile.
func InTurn(c net.Conn, turns *semaphore.Weighted, call func() error) error {
	if err := takeTurn(connOf(c).open, turns); err != nil {
		return err
	}
	defer turns.Release(1)
	return call()
}

// takeTurn takes a free turn, or waits for one until ctx ends or turnWait has passed.
func takeTurn(ctx context.Context, turns *semaphore.Weighted) error {
	if !turns.TryAcquire(1) {
		wait, cancel := context.WithTimeout(ctx, turnWait)
		defer cancel()
		if turns.Acquire(wait, 1) != nil {
			return errNoTurn
		}
	}
	return nil
}
