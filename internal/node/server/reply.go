package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
)

const (
	typeBinary = "application/octet-stream"
	typeText   = "text/plain; charset=utf-8"
	typeJSON   = "application/json"

	chunked = -1 // fasthttp's content length for a chunked body
)

var (
	errRate   = failure(api.CodeBusy, "your address is past this replica's rate limit; slow down, or use another replica")
	errMemory = failure(api.CodeBusy, "too many large requests and replies are in transit; try again shortly")
	errPanic  = errors.New("the request could not be handled")
)

func failure(code, format string, args ...any) error {
	return &api.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func badRequest(err error) error { return failure(api.CodeBadRequest, "%v", err) }

// public counts a failure, and returns what its client may be told.
func (s *Server) public(request string, err error) *api.Error {
	reply, public := errors.AsType[*api.Error](err)
	switch {
	case public:
	case errors.Is(err, ErrNotHeld):
		reply = &api.Error{Code: api.CodeNotFound, Message: ErrNotHeld.Error()}
	default:
		// The cause may name files, so it goes only to the operator.
		s.log.Warn("request failed", "request", request, "error", err)
		reply = &api.Error{Code: api.CodeInternal, Message: "this replica could not answer; ask another"}
	}
	s.metrics.failures.WithLabelValues(reply.Code).Inc()
	return reply
}

func (s *Server) fail(ctx *fasthttp.RequestCtx, err error) {
	reply := s.public(string(ctx.Path()), err)
	ctx.Response.Reset()
	ctx.Response.SwapBody(nil) // or the connection would keep a refused reply's buffer, uncharged
	ctx.SetStatusCode(reply.Status())
	_ = writeJSON(ctx, reply) // two strings always encode
}

func writeJSON(ctx *fasthttp.RequestCtx, v any) error {
	ctx.SetContentType(typeJSON)
	return json.NewEncoder(ctx).Encode(v)
}

// intArg reads a required query argument that is an index or a size.
func intArg(ctx *fasthttp.RequestCtx, name string) (uint64, error) {
	text := ctx.QueryArgs().Peek(name)
	n, err := checkpoint.ParseSize(string(text))
	if err != nil {
		return 0, failure(api.CodeBadRequest, "%s=%q is not a whole number", name, text)
	}
	return n, nil
}

// numberArg reads an optional checkpoint number.
func numberArg(ctx *fasthttp.RequestCtx, name string) (checkpoint.Number, error) {
	text := ctx.QueryArgs().Peek(name)
	if len(text) == 0 {
		return checkpoint.Number{}, nil
	}
	n, err := checkpoint.ParseNumber(string(text))
	if err != nil {
		return n, badRequest(err)
	}
	return n, nil
}

type bodyRead struct{}

func hasBody(ctx *fasthttp.RequestCtx) bool {
	length := ctx.Request.Header.ContentLength()
	return length > 0 || length == chunked
}

// withBody reads the request's body, which counts against the caller's memory
// until use returns.
func withBody(ctx *fasthttp.RequestCtx, limit int, use func([]byte) error) error {
	length := ctx.Request.Header.ContentLength()
	if length <= 0 {
		return failure(api.CodeBadRequest, "the request needs a body and a Content-Length")
	}
	if length > limit {
		return tooLarge(length, limit)
	}
	c := connOf(ctx.Conn())
	if !c.reserve(length) {
		return errMemory
	}
	defer c.release(length)
	body := make([]byte, length)
	if _, err := io.ReadFull(ctx.RequestBodyStream(), body); err != nil {
		return failure(api.CodeBadRequest, "the body ended before its Content-Length, or took too long")
	}
	ctx.SetUserValue(bodyRead{}, true)
	return use(body)
}

func tooLarge(length, limit int) error {
	return failure(api.CodeTooLarge, "the body has %d bytes, and the limit is %d; send it in parts", length, limit)
}

// invite answers "Expect: 100-continue", so that a client need not begin a body that no call takes.
func (s *Server) invite(ctx *fasthttp.RequestCtx) (status int) {
	if length := ctx.Request.Header.ContentLength(); length > api.MaxRequest {
		s.fail(ctx, tooLarge(length, api.MaxRequest))
		return ctx.Response.StatusCode()
	}
	return fasthttp.StatusContinue
}

// holdLargeReply counts a large reply against its address until it is sent,
// so that clients which never read cannot fill the replica's memory.
func (s *Server) holdLargeReply(ctx *fasthttp.RequestCtx) {
	if ctx.Response.IsBodyStream() || len(ctx.Response.Body()) <= smallReply {
		return
	}
	c := connOf(ctx.Conn())
	body := ctx.Response.SwapBody(nil)
	switch {
	case c.reserve(len(body)):
		ctx.SetBodyStream(&heldReply{Reader: bytes.NewReader(body), conn: c}, len(body))
	case string(ctx.Path()) == api.PathSubmit:
		// Its changes may have landed, and a refusal would say that none did.
		s.fail(ctx, failure(api.CodeInternal, "there is no room for the receipts; send the same changes again"))
	default:
		s.fail(ctx, errMemory)
	}
}

type heldReply struct {
	*bytes.Reader
	conn *conn
}

func (r *heldReply) Close() error {
	if r.conn != nil {
		r.conn.release(int(r.Size()))
		r.conn = nil
	}
	return nil
}
