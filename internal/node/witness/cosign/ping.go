package cosign

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// ErrOutOfReach means that too few cosigners answered a Ping.
var ErrOutOfReach = errors.New("too few witnesses or mirrors answer")

// suspectAfter is how long Reach waits on one connection before it also tries another. Further ones get a quarter of that.
const suspectAfter = 200 * time.Millisecond

// Ping returns as soon as a quorum of witnesses and one of mirrors have said that they
// are well, or cannot. The other calls go on until ctx ends, and leave their connections open.
func (c *Client) Ping(ctx context.Context, config *trust.Config) error {
	return pingQuorums(config, func(to trust.Cosigner) bool { return c.isWell(ctx, to) })
}

// Warm opens as many connections to each witness as a round can use at once, or keeps them open. It does not wait.
// With ahead, it also opens those for [Client.AskCastVotes].
func (c *Client) Warm(ctx context.Context, witnesses trust.Group, ahead bool) {
	calls := usualCalls
	if ahead {
		calls = idlePerHost
	}
	for _, to := range witnesses.Members {
		for range calls {
			go c.isWell(ctx, to) // the leader reports on those that fail
		}
	}
}

// Reach is Ping, but is not held up by idle connections that have died unnoticed, as when
// a firewall forgets them. It says how a replica that has been idle would do as the leader.
func (c *Client) Reach(ctx context.Context, config *trust.Config) error {
	return pingQuorums(config, func(to trust.Cosigner) bool {
		// A call that hangs holds its connection, so the last one here gets none of the old.
		// That also keeps the dead ones from the round that follows a handover.
		answers := make(chan bool, idlePerHost+1)
		wait := suspectAfter
		for range cap(answers) {
			go func() { answers <- c.isWell(ctx, to) }()
			select {
			case well := <-answers:
				return well
			case <-time.After(wait):
				wait = suspectAfter / 4
			}
		}
		return <-answers
	})
}

func (c *Client) isWell(ctx context.Context, to trust.Cosigner) bool {
	return c.checkHealth(ctx, to) == nil
}

func (c *Client) checkHealth(ctx context.Context, to trust.Cosigner) error {
	_, err := c.do(ctx, to, call{path: "/healthz"})
	if to.Stock && gate.StatusOf(err) != 0 { // a stock witness has no such call
		return nil
	}
	return err
}

func pingQuorums(config *trust.Config, isWell func(trust.Cosigner) bool) error {
	groups := []trust.Group{config.Witnesses, config.Mirrors}
	reached := make(chan bool, len(groups))
	for _, g := range groups {
		go func() { reached <- pingGroup(g, isWell) }()
	}
	for range groups {
		if !<-reached {
			return ErrOutOfReach
		}
	}
	return nil
}

func pingGroup(g trust.Group, isWell func(trust.Cosigner) bool) bool {
	answers := make(chan bool, len(g.Members))
	for _, to := range g.Members {
		go func() { answers <- isWell(to) }()
	}
	well := 0
	for left := len(g.Members); well < g.Quorum && well+left >= g.Quorum; left-- {
		if <-answers {
			well++
		}
	}
	return well >= g.Quorum
}
