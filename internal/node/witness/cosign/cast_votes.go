package cosign

import (
	"context"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// CastVotes are calls for the votes that witnesses have cast on one checkpoint, whose replies also bring their last
// cosignatures. They name no term and so move no witness: a replica may make them before it leads.
type CastVotes struct {
	of    checkpoint.Checkpoint
	calls map[string]*castVote // by witness
}

type castVote struct {
	done  chan struct{}
	asked time.Time
	got   gate.Progress
	err   error
}

// AskCastVotes starts the calls, which last until ctx ends. The log must have signed s.
func (c *Client) AskCastVotes(ctx context.Context, e *trust.Epoch, s *checkpoint.Signed) *CastVotes {
	votes := &CastVotes{of: s.Checkpoint, calls: map[string]*castVote{}}
	for _, w := range e.Config.Witnesses.Members {
		if w.Stock {
			continue
		}
		call := &castVote{done: make(chan struct{}), asked: time.Now()}
		votes.calls[w.Name] = call
		go func() {
			defer close(call.done)
			call.got, call.err = c.Advance(ctx, w, e, gate.AdvanceRequest{Vote: &gate.Step{Note: s}})
		}()
	}
	return votes
}

// takeCastVotes adds the replies about r to it as they come. Its own calls go too, in case the votes were never cast.
func (c *Collector) takeCastVotes(r *Round) {
	for _, votes := range c.options.Cast {
		for _, a := range c.all {
			if call := votes.calls[a.to.Name]; call != nil && votes.of == r.Signed.Checkpoint {
				go func() {
					if <-call.done; call.err == nil {
						a.takeProgress(r, call.got, call.asked)
					}
				}()
			}
		}
	}
}
