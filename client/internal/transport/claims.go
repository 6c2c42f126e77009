package transport

import (
	"strconv"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
)

// Claims are what a replica has said in the headers of its replies.
type Claims struct {
	Fenced atomic.Uint64 // the epoch, or 0
	Holds  atomic.Bool   // some are in force
	Alarm  atomic.Bool   // it is a follower that is held at one
	// The first reply sets one of these. Cadastre never names a server, so one that does came through a proxy.
	Direct, Proxied atomic.Bool
}

func (c *Claims) note(resp *fasthttp.Response) {
	if len(resp.Header.Peek(api.HeaderHolds)) > 0 {
		c.Holds.Store(true)
	}
	if len(resp.Header.Peek(api.HeaderAlarm)) > 0 {
		c.Alarm.Store(true)
	}
	if value := resp.Header.Peek(api.HeaderFenced); len(value) > 0 {
		epoch, _ := strconv.ParseUint(string(value), 10, 64) // nonsense claims nothing
		c.Fenced.Store(epoch)
	}
	if !c.Direct.Load() && !c.Proxied.Load() {
		proxied := len(resp.Header.Server()) > 0 || len(resp.Header.Peek(fasthttp.HeaderVia)) > 0
		c.Proxied.Store(proxied)
		c.Direct.Store(!proxied)
	}
}
