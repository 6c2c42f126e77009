package replica

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/server"
)

// A forwarder takes the outbox's parcels to the leader, and brings back its decisions.
type forwarder struct {
	group *peer.Group
	// decideHere is for when this replica leads.
	decideHere func(context.Context, parcel)
	limit      func() time.Duration
	raftStatus func() consensus.Status

	// sender and lostCalls go into each [attempt].
	sender    uint64
	lostCalls atomic.Uint64
	// groupsTerm is a term whose leader is known to admit a group whole.
	groupsTerm atomic.Uint64
}

// loneBatchPath is a call that 0.14.0 serves, and no later release.
const loneBatchPath = "/replica/submit"

var errNoGroups = errors.New("the leader runs release 0.14.0, which could save only a part of a group: upgrade it, and send the changes again")

// checkGroups returns why a batch's groups may not go to a leader, or nil. Release 0.14.0 takes a parcel
// with a group like any later one, and then admits its changes one by one. Only its other calls give it away.
func (c *forwarder) checkGroups(ctx context.Context, to consensus.Status, batch []server.Submission) error {
	if to.Leader == c.group.Self() || c.groupsTerm.Load() == to.Term || !hasGroup(batch) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(to.Reign, cancel)()
	_, err := c.group.Client(to.Leader).Call(ctx, loneBatchPath, nil) // with no changes, so it has no effect
	if errors.Is(err, peer.ErrNoSuchCall) {
		c.groupsTerm.Store(to.Term)
		return nil
	}
	if _, unanswered := errors.AsType[*url.Error](err); unanswered {
		return errNotLeading
	}
	return errNoGroups
}

func (c *forwarder) deliver(requests []*request, admitted func()) {
	to := requests[0].to
	a := attempt{to.Term, c.sender, c.lostCalls.Load()}
	if to.Leader == c.group.Self() {
		p := parcel{attempt: a, admitted: admitted, decided: func(i int, d []decision) { requests[i].decided <- d }}
		for _, q := range requests {
			p.batches = append(p.batches, q.batch)
		}
		c.decideHere(context.Background(), p)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.limit())
	defer cancel()
	defer context.AfterFunc(to.Reign, func() {
		c.awaitLoss(ctx, to)
		cancel()
	})()
	reply, err := c.group.Client(to.Leader).Open(ctx, parcelPath+asSeenQuery(requests), appendRequests(a, requests...))
	if err != nil {
		c.fail(err, requests...)
		return
	}
	defer reply.Close()
	admitted()
	c.fail(io.ErrUnexpectedEOF, readAnswers(reply, requests)...)
}

// leaderMayReturn is how long a call outlasts its leader's heartbeats, if no election begins.
const leaderMayReturn = 500 * time.Millisecond

// awaitLoss returns once a leader whose reign has ended is not about to be heard from again.
// A busy one misses heartbeats and keeps its term. Giving a call up then would put every change in doubt.
func (c *forwarder) awaitLoss(ctx context.Context, of consensus.Status) {
	for heard := time.Now(); time.Since(heard) < leaderMayReturn; {
		now := c.raftStatus()
		if now.Leader == of.Leader && now.Since.After(of.Since) {
			heard = time.Now()
		}
		if now.Term != of.Term || !sleep.For(ctx, parcelGap) {
			return
		}
	}
}

// fail answers the requests for which a call brought no decisions.
func (c *forwarder) fail(err error, requests ...*request) {
	d := undone(errNotLeading)
	if len(requests) > 0 && !errors.Is(err, peer.ErrUnreached) {
		c.lostCalls.Add(1)
		d = decision{Outcome: api.Unknown, Again: true}
	}
	for _, q := range requests {
		q.answerAll(d)
	}
}

// readAnswers passes on each answer as it comes, and returns the requests that got none.
func readAnswers(reply io.Reader, requests []*request) (unanswered []*request) {
	unanswered = slices.Clone(requests)
	lines := bufio.NewScanner(reply)
	lines.Buffer(nil, api.MaxRequest)
	for lines.Scan() {
		var a answer
		if bounded.JSON(lines.Bytes(), &a, nil) != nil || a.Request >= uint(len(requests)) {
			break
		}
		if q := unanswered[a.Request]; q != nil && len(a.Decisions) == len(q.batch) {
			q.decided <- a.Decisions
			unanswered[a.Request] = nil
		}
	}
	return slices.DeleteFunc(unanswered, func(q *request) bool { return q == nil })
}
