package server

import (
	"bufio"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/store/archive/excerpt"
)

// excerpt charges only for the request. The sweep keeps to its share of the cores and the memory, whoever rides it.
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
		}
		if err := OnCore(ctx.Conn(), func() error {
			if !s.index.CanBegin(q) {
				return failure(api.CodeBusy, "this server is still fetching or mending its log; ask a mirror, or try later")
			}
			return nil
		}); err != nil {
			return err
		}
		q.OnlyIndexes = ctx.QueryArgs().Has(excerpt.IndexesParameter)
		rider, err := s.index.Board(q, s.proxies.Caller(c.RemoteAddr().String(), headersOf(ctx)))
		if err != nil {
			return failure(api.CodeBusy, "%v", err)
		}
		ctx.SetContentType(typeBinary)
		ctx.Response.Header.Set(excerpt.BufferingHeader, "no")
		ctx.SetBodyStreamWriter(func(w *bufio.Writer) {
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
