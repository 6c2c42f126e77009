package cosign

import (
	"context"
	"errors"

	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// ErrOutOfReach means that too few cosigners answered a Ping.
var ErrOutOfReach = errors.New("too few witnesses or mirrors answer")

// Ping returns as soon as a quorum of witnesses and one of mirrors have said that they
// are well, or cannot. The other calls go on until ctx ends, and leave their connections open.
func (c *Client) Ping(ctx context.Context, config *trust.Config) error {
	groups := []trust.Group{config.Witnesses, config.Mirrors}
	reached := make(chan bool, len(groups))
	for _, g := range groups {
		go func() { reached <- c.pingGroup(ctx, g) }()
	}
	for range groups {
		if !<-reached {
			return ErrOutOfReach
		}
	}
	return nil
}

func (c *Client) pingGroup(ctx context.Context, g trust.Group) bool {
	answers := make(chan bool, len(g.Members))
	for _, to := range g.Members {
		go func() {
			_, err := c.do(ctx, to, call{path: "/healthz"})
			answers <- err == nil || to.Stock && gate.StatusOf(err) != 0 // a stock witness has no such call
		}()
	}
	well := 0
	for left := len(g.Members); well < g.Quorum && well+left >= g.Quorum; left-- {
		if <-answers {
			well++
		}
	}
	return well >= g.Quorum
}
