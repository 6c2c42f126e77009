package server

import (
	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/direct"
)

var errPlain = failure(api.CodeForbidden, "%v", direct.ErrPlainCall)

// mayCarryDocuments reports whether a request is hidden from the network.
func (s *Server) mayCarryDocuments(ctx *fasthttp.RequestCtx) bool {
	return s.proxies.Allow(ctx.RemoteAddr().String(), ctx.IsTLS(), headersOf(ctx))
}

func headersOf(ctx *fasthttp.RequestCtx) func(name string) []string {
	return func(name string) (values []string) {
		for _, value := range ctx.Request.Header.PeekAll(name) {
			values = append(values, string(value))
		}
		return values
	}
}

// OverTLS reports whether the client used HTTPS, to this server or to its proxy.
func (s *Server) OverTLS(ctx *fasthttp.RequestCtx) bool {
	return ctx.IsTLS() || len(s.proxies) > 0 && s.proxies.Has(ctx.RemoteAddr().String())
}
