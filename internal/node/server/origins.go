package server

import (
	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
)

// Any web page may call the API. No call heeds a cookie, so a page can do only what anyone can.

// allowAnyOrigin marks every reply, and not only those to browsers, since a cache may hand one to the other.
func allowAnyOrigin(ctx *fasthttp.RequestCtx) {
	ctx.Response.Header.SetCanonical(allowOrigin, anyOrigin)
}

var allowOrigin, anyOrigin = []byte(fasthttp.HeaderAccessControlAllowOrigin), []byte("*")

// mark sets one of the API's own headers, where a page can read it.
func mark(ctx *fasthttp.RequestCtx, header, value string) {
	ctx.Response.Header.Set(header, value)
	ctx.Response.Header.Set(fasthttp.HeaderAccessControlExposeHeaders, api.HeaderFenced+", "+api.HeaderHolds+", "+api.HeaderAlarm)
}

// answerPreflight serves pages that name a body's type. The Go client names none, and so sends no preflight.
func answerPreflight(ctx *fasthttp.RequestCtx, method string) {
	ctx.SetStatusCode(fasthttp.StatusNoContent)
	ctx.Response.Header.Set(fasthttp.HeaderAccessControlAllowMethods, method)
	ctx.Response.Header.Set(fasthttp.HeaderAccessControlAllowHeaders, fasthttp.HeaderContentType)
	ctx.Response.Header.Set(fasthttp.HeaderAccessControlMaxAge, "86400")
}
