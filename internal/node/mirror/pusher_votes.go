package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// The votes go in a call of their own, the moment that they are in, beside whatever else is on its
// way. The mirror gives its cosignature to the later of the votes and the entries. So neither waits
// for the other, and add-entries keeps the form that tlog-mirror gives it.

const (
	// maxVoteCalls allows for one call that came before the mirror knew the epoch, and one more that came
	// after an upload which needed it to replace another round.
	maxVoteCalls = 3
	// voteCallGrace is how long a call stays open once its answer is not needed. Ending it would close a
	// connection that the next round wants.
	voteCallGrace = time.Second
	// votePatience is how long a push stays open for the votes after its upload. It then ends, so
	// that a mirror which has the entries is not reported as hanging when witnesses are.
	votePatience = time.Second
)

// ErrNeedsVotes means that the mirror wants the round's votes, and the Round has none to give. It
// holds the entries and their documents, unless it would have to replace another round's for them.
var ErrNeedsVotes = errors.New("the mirror wants a quorum of witnesses' votes for the round")

// A lacksVotes is an error of Round.Votes, which says nothing against the mirror.
type lacksVotes struct{ error }

func (e lacksVotes) Unwrap() error { return e.error }

// A voteCall waits for a round's votes, and sends them to the mirror.
type voteCall struct {
	// giveUp ends the wait for the votes, but no call that has them.
	giveUp context.CancelFunc
	// deferred is set if the answer is still wanted after the push has ended.
	deferred atomic.Bool

	done  chan struct{}
	lines []byte
	err   error
}

// sendVotes starts a call, which lasts until ctx ends.
func (p *Pusher) sendVotes(ctx context.Context, r Round) *voteCall {
	waiting, giveUp := context.WithCancel(ctx)
	c := &voteCall{giveUp: giveUp, done: make(chan struct{}), err: ErrNeedsVotes}
	if r.Votes == nil {
		close(c.done)
		return c
	}
	go func() {
		defer close(c.done)
		var votes []byte
		if votes, c.err = r.Votes(waiting); c.err != nil {
			c.err = lacksVotes{c.err}
			return
		}
		lingering, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		defer context.AfterFunc(ctx, func() {
			grace := voteCallGrace
			if c.deferred.Load() {
				grace = callTimeout + r.Slack
			}
			time.AfterFunc(grace, stop)
		})()
		var beside sync.WaitGroup
		defer beside.Wait()
		beside.Go(func() { p.sendEarlier(lingering, r) })
		lines, err := p.call(lingering, addVotesPath, votes, r.Slack)
		c.lines, c.err = lines, refusal(err)
	}()
	return c
}

// sendEarlier gives the mirror the note of the round that r overlaps. Once witnesses
// cosign r, a replica that starts waits for that note, and may have only the mirrors to ask.
func (p *Pusher) sendEarlier(ctx context.Context, r Round) {
	if r.Earlier == nil {
		return
	}
	if note := r.Earlier(); note != nil {
		_, _ = p.call(ctx, addCosignedPath, note, r.Slack) // the next push brings it too
	}
}

// wait returns the mirror's signature lines. With again, it has not cosigned, but may if all is sent again.
func (c *voteCall) wait(ctx context.Context, followed <-chan struct{}) (lines []byte, again bool, err error) {
	defer time.AfterFunc(votePatience, c.giveUp).Stop()
	select {
	case <-c.done:
		status := gate.StatusOf(c.err)
		return c.lines, status == http.StatusAccepted || status == http.StatusNotFound, c.err
	case <-followed:
		c.deferred.Store(true)
		return nil, false, &cosign.Deferred{Lines: func() []byte { <-c.done; return c.lines }}
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}
