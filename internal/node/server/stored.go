package server

import (
	"errors"
	"io"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// storedPerLookup is how many stored bytes are charged as one lookup. The kernel sends
// them, so that is about what they cost.
const storedPerLookup = 4 << 10

// HandleStored serves the segments and hints in a log's directory. Call it before
// handling any shorter prefix. HandleDisk would hold each reply in memory.
func (s *Server) HandleStored(dir string) {
	get := route{fasthttp.MethodGet, func(ctx *fasthttp.RequestCtx) error {
		return onDisk(ctx, func() error { return sendStored(ctx, dir) })
	}}
	s.Handle(stored.Path, func(ctx *fasthttp.RequestCtx) { s.run(ctx, get) })
}

func sendStored(ctx *fasthttp.RequestCtx, dir string) error {
	query, _ := url.ParseQuery(string(ctx.URI().QueryString())) // Open says what is missing
	reply, err := stored.Open(dir, strings.TrimPrefix(string(ctx.Path()), stored.Path), query)
	if errors.Is(err, stored.ErrBadRange) {
		return failure(api.CodeBadRequest, "%v", err)
	}
	if err != nil {
		return failure(api.CodeNotFound, "%v", stored.ErrNotHeld)
	}
	if !Spend(ctx.Conn(), reply.Length/storedPerLookup) {
		_ = reply.Close() // read-only
		return errRate
	}
	for name, value := range stored.Headers {
		ctx.Response.Header.Set(name, value)
	}
	ctx.SetBodyStream(reply, reply.Length)
	return nil
}

// ReadFrom lets a reply reach the socket's own, which sends a file without copying it.
func (c *conn) ReadFrom(r io.Reader) (int64, error) { return io.Copy(c.Conn, r) }
