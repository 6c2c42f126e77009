package transport

import (
	"strconv"
	"sync/atomic"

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

func (c *Claims) note(header func(name string) []byte) {
	if len(header(api.HeaderHolds)) > 0 {
		c.Holds.Store(true)
	}
	if len(header(api.HeaderAlarm)) > 0 {
		c.Alarm.Store(true)
	}
	if value := header(api.HeaderFenced); len(value) > 0 {
		epoch, _ := strconv.ParseUint(string(value), 10, 64) // nonsense claims nothing
		c.Fenced.Store(epoch)
	}
	if !c.Direct.Load() && !c.Proxied.Load() {
		proxied := len(header("Server")) > 0 || len(header("Via")) > 0
		c.Proxied.Store(proxied)
		c.Direct.Store(!proxied)
	}
}
