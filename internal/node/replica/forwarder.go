package replica

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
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
	// unjoinedTerm is the last term whose leader was of release 0.7.0 or 0.8.0, and so took no parcels.
	unjoinedTerm atomic.Uint64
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
	leader := c.group.Client(to.Leader)
	path := parcelPath
	if slices.ContainsFunc(requests, hasGroup) {
		path = groupsPath
	}
	if path == groupsPath || c.unjoinedTerm.Load() != to.Term {
		reply, err := leader.Open(ctx, path+asSeenQuery(requests), appendRequests(a, requests...))
		if err == nil {
			defer reply.Close()
			admitted()
			c.fail(io.ErrUnexpectedEOF, readAnswers(reply, requests)...)
			return
		}
		if !errors.Is(err, peer.ErrNoSuchCall) {
			c.fail(err, requests...)
			return
		}
		if path == groupsPath {
			c.deliverUngrouped(requests, admitted)
			return
		}
		c.unjoinedTerm.Store(to.Term)
	}
	admitted() // such a leader does not say when
	var wg sync.WaitGroup
	for _, q := range requests {
		wg.Go(func() { c.deliverAlone(ctx, leader, a, q) })
	}
	wg.Wait()
}

// deliverUngrouped refuses the requests that have a group, and delivers the others.
func (c *forwarder) deliverUngrouped(requests []*request, admitted func()) {
	var others []*request
	for _, q := range requests {
		if hasGroup(q) {
			q.answerAll(undone(errNoGroups))
		} else {
			others = append(others, q)
		}
	}
	if others != nil {
		c.deliver(others, admitted)
	}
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

func (c *forwarder) deliverAlone(ctx context.Context, leader *peer.Client, a attempt, q *request) {
	reply, err := leader.Call(ctx, submitPath, appendRequests(a, q))
	var decisions []decision
	if err == nil && bounded.JSON(reply, &decisions, nil) == nil && len(decisions) == len(q.batch) {
		q.decided <- decisions
	} else {
		c.fail(err, q)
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
