package server

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server/reading"
)

// This file is for the other protocols, which answer from the same views and
// draw on the same limits.

// A Frontend serves another protocol until ctx ends.
type Frontend func(ctx context.Context, s *Server) error

// Limits returns the limits in force.
func (s *Server) Limits() Limits { return s.limits }

// Answer runs write on a reading of the newest view, in that version of the wording, and charges c for the work.
// A long answer waits its address's turn, as does one that proves to be long.
// It returns what write appended, held against c's address, or an error that is fit to show to the client.
func (s *Server) Answer(c net.Conn, request string, long bool, write func([]byte, *reading.Reading) []byte) (reply *Reply, _ error) {
	err := s.read(c, request, long, func(r *reading.Reading) {
		reply = NewReply() // only now, so that a query has no buffer while it waits
		reply.Bytes = write(reply.Bytes, r)
	})
	if err == nil {
		err = reply.Hold(c)
	}
	if err != nil && reply != nil {
		_ = reply.Close()
		return nil, err
	}
	return reply, err
}

func (s *Server) read(c net.Conn, request string, long bool, write func(*reading.Reading)) error {
	if !Spend(c, costLookup) {
		return errRate
	}
	turns, hasTurn := connOf(c).cores, false
	awaitTurn := func() error {
		err := takeTurn(connOf(c).open, turns)
		hasTurn = err == nil
		return err
	}
	defer func() {
		if hasTurn {
			turns.Release(1)
		}
	}()
	if long {
		if err := awaitTurn(); err != nil {
			return err
		}
	}
	v, err := s.Current()
	if err == nil && s.alone != nil && s.alone() {
		err = failure(api.CodeBehind, "this node has reached no other node that can vouch for it since it started, so its data may be old; ask another")
	}
	if err != nil {
		return s.public(request, err)
	}
	r := reading.Begin(v.head(), v.State, request)
	defer r.Free()
	if !long {
		r.AwaitTurn = awaitTurn
	}
	write(r)
	if errors.Is(r.Err(), reading.ErrTooLong) {
		connOf(c).owe(r.Cost())
		return failure(api.CodeTooLarge, "%v", r.Err())
	}
	if r.Err() != nil {
		return s.public(request, r.Err())
	}
	if !Spend(c, r.Cost()) {
		return errRate
	}
	s.metrics.lookups.Inc()
	return nil
}

// A Reply is a reusable buffer. Garbage is dear beside a large state, which
// every collection must trace.
type Reply struct {
	Bytes  []byte
	reader bytes.Reader
	holder *conn
}

// maxPooled is the largest buffer that is used again. Its next user is charged only for what it writes.
const maxPooled = 2 * smallReply

var replies = sync.Pool{New: func() any { return new(Reply) }}

// NewReply returns an empty reply, which must be closed.
func NewReply() *Reply { return replies.Get().(*Reply) }

// Hold counts a large reply against c's address until it is closed.
func (r *Reply) Hold(c net.Conn) error {
	if len(r.Bytes) <= smallReply {
		return nil
	}
	if !connOf(c).reserve(len(r.Bytes)) {
		return errMemory
	}
	r.holder = connOf(c)
	return nil
}

// Send makes r, once held, the body of an HTTP response, and closes it in time.
func (r *Reply) Send(ctx *fasthttp.RequestCtx) {
	if r.holder == nil {
		ctx.SetBody(r.Bytes)
		_ = r.Close()
		return
	}
	r.reader.Reset(r.Bytes)
	ctx.SetBodyStream(r, len(r.Bytes))
}

func (r *Reply) Read(b []byte) (int, error) { return r.reader.Read(b) }

// Close gives back the reply and its share of memory.
func (r *Reply) Close() error {
	if r.holder != nil {
		r.holder.release(len(r.Bytes))
	}
	if *r = (Reply{Bytes: r.Bytes[:0]}); cap(r.Bytes) <= maxPooled {
		replies.Put(r)
	}
	return nil
}

// ServeOn serves handler on a listener of its own until ctx ends, with the
// server's limits and certificate.
func (s *Server) ServeOn(ctx context.Context, ln net.Listener, handler fasthttp.RequestHandler) error {
	web := s.newHTTP(func(ctx *fasthttp.RequestCtx) {
		defer s.finish(ctx)
		handler(ctx)
	})
	return s.serve(ctx, web, ln)
}
