package rdap

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
)

const methods = "GET, HEAD, OPTIONS"

// Frontend serves RDAP on ln, under a path that is empty or has passed [CheckRoot].
func Frontend(ln net.Listener, root string) server.Frontend {
	return func(ctx context.Context, s *server.Server) error {
		f := &frontend{server: s, root: root}
		f.head.Store(new(reading.Head))
		return s.ServeOn(ctx, ln, f.handle)
	}
}

type frontend struct {
	server *server.Server
	root   string
	head   atomic.Pointer[reading.Head] // the last answer's, for a refusal's notices
}

func (f *frontend) handle(ctx *fasthttp.RequestCtx) {
	header := &ctx.Response.Header
	header.SetContentType(mediaType)
	header.Set("Access-Control-Allow-Origin", "*") // RFC 7480, 5.6
	header.Set("X-Content-Type-Options", "nosniff")
	switch {
	case ctx.IsOptions():
		header.Set("Access-Control-Allow-Methods", methods)
		header.Set("Access-Control-Allow-Headers", "*")
		ctx.SetStatusCode(http.StatusNoContent)
		return
	case !ctx.IsGet() && !ctx.IsHead():
		header.Set("Allow", methods)
		f.refuse(ctx, http.StatusMethodNotAllowed, "RDAP only reads: use GET or HEAD")
		return
	}
	status, location := 0, ""
	path := string(ctx.URI().Path())
	isLong := strings.HasPrefix(path, "/entity/") || strings.HasPrefix(path, f.root+"/entity/")
	reply, err := f.server.Answer(ctx.Conn(), f.requestURL(ctx), isLong, func(b []byte, r *reading.Reading) []byte {
		if f.head.Load() != r.Head {
			f.head.Store(r.Head)
		}
		b, status, location = appendResponse(b, r)
		return b
	})
	if err == nil {
		if location != "" {
			header.Set("Location", location)
		}
		ctx.SetStatusCode(status)
		reply.Send(ctx)
		return
	}
	status = http.StatusServiceUnavailable
	if public, ok := errors.AsType[*api.Error](err); ok && public.Code == api.CodeBusy {
		status = http.StatusTooManyRequests
	}
	header.Set("Retry-After", "1")
	f.refuse(ctx, status, err.Error())
}

func (f *frontend) requestURL(ctx *fasthttp.RequestCtx) string {
	uri, scheme := ctx.URI(), "http://"
	if f.server.OverTLS(ctx) {
		scheme = "https://"
	}
	request := scheme + string(uri.Host()) + underRoot(f.root, string(uri.PathOriginal()))
	if query := uri.QueryString(); len(query) > 0 {
		request += "?" + string(query)
	}
	return request
}

func (f *frontend) refuse(ctx *fasthttp.RequestCtx, status int, why string) {
	ctx.SetStatusCode(status)
	ctx.SetBody(appendRefusal(nil, f.requestURL(ctx), f.head.Load().Service, status, why))
}
