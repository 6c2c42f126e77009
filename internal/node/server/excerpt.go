package server

import (
	"bufio"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/store/archive/excerpt"
)

// excerptsPerAddress is an address's share of the riders of the index's sweep.
const excerptsPerAddress = 16

// excerpt charges only for the request. The sweep keeps to its share of the cores, whoever rides it.
func (s *Server) excerpt(ctx *fasthttp.RequestCtx) error {
	return withBody(ctx, excerpt.MaxRequestBytes, func(body []byte) error {
		c := connOf(ctx.Conn())
		if !c.spend(costSlow + len(body)/verdictBytesPerLookup) {
			return errRate
		}
		q, err := excerpt.ParseRequest(body)
		if err != nil {
			return badRequest(err)
		}
		switch v, err := s.atLeastMin(ctx); {
		case err != nil:
			return err
		case s.index == nil:
			return failure(api.CodeNotFound, "this server keeps no log to search; ask another")
		case q.Size > v.Number.Size:
			return failure(api.CodeBadRequest, "the log has %d entries, and not %d: give a checkpoint that has them as min", v.Number.Size, q.Size)
		case !c.excerpts.TryAcquire(1):
			return errNoTurn
		}
		// The request stays in memory for the whole ride, and takes more there than in its body.
		held := 16*len(q.Left) + 128*len(q.Wants)
		if !c.reserve(held) {
			c.excerpts.Release(1)
			return errMemory
		}
		release := func() { c.excerpts.Release(1); c.release(held) }
		rider, err := s.index.Board(q)
		if err != nil {
			release()
			return failure(api.CodeBusy, "%v", err)
		}
		ctx.SetContentType(typeBinary)
		ctx.SetBodyStreamWriter(func(w *bufio.Writer) {
			defer release()
			_ = rider.Ride(c.open, &longReply{w, c, s.limits.Transfer}) // The client has gone.
		})
		return nil
	})
}

// A longReply allows the time of a whole reply for each write.
type longReply struct {
	w     *bufio.Writer
	conn  net.Conn
	limit time.Duration
}

func (r *longReply) Write(b []byte) (int, error) {
	if err := r.conn.SetWriteDeadline(time.Now().Add(r.limit)); err != nil {
		return 0, err
	}
	if n, err := r.w.Write(b); err != nil {
		return n, err
	}
	return len(b), r.w.Flush()
}
