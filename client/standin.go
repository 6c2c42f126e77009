package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/internal/base/sleep"
)

// A write takes over a second where witnesses are far, so its silence alone says little. Once it
// is late, the client compares the status of its replica with another's. If only
// the other is well, that one stands in and is sent the write too. In an outage or
// an overload no replica is better than another, so nothing is sent twice.

const (
	// A write is late after lateAfter. If its replica freezes, a comparison shows that within
	// comparisonLasts and shortestSilence, which is in time for a new leader's first round.
	lateAfter = 200 * time.Millisecond
	// A replica counts as silent after slowFactor times as long as its last status took, within these bounds.
	shortestSilence, longestSilence = 150 * time.Millisecond, 300 * time.Millisecond
	// comparisonLasts is how long one comparison serves all the writes at a replica.
	comparisonLasts = 200 * time.Millisecond
	// standInWait is enough to connect across an ocean, and ask.
	standInWait = time.Second
	// usualLag is how long a sound replica may take to get a checkpoint that another has.
	usualLag = 150 * time.Millisecond
	// mostStandIns is how many replicas may fail together. One that was cut off with the first still looks well for a moment.
	mostStandIns = 2
)

// A comparison is the stand-in that was found for a replica at some time, or nil.
type comparison struct {
	at      time.Time
	standIn *endpoint
}

// A delivery is how one request with writes ended.
type delivery struct {
	to    *endpoint
	reply api.SubmitReply
	err   error
	late  *lateRequest // if err only says that its turn is over
	// mayBeResent means that an earlier copy of the request may have landed. A replica that has judged
	// the change would know of that copy, but one that turns it away unread would not.
	mayBeResent bool
}

// deliver sends the writes to e, and also to a stand-in if e ails, and so on if that ails too. The channel
// yields each request's delivery, and is closed after the last. No request
// is given up for its stand-in's, since that would leave the writes in doubt.
func (s *sender) deliver(ctx context.Context, t *failover, e *endpoint, r *writeRequest) <-chan delivery {
	tried := &failover{failed: slices.Clone(t.failed)} // the caller may go on with t
	deliveries := make(chan delivery, 1+mostStandIns)
	var offer func(e *endpoint, standIns int)
	offer = func(e *endpoint, standIns int) {
		answered, stop := context.WithCancel(ctx)
		watched := make(chan struct{})
		watch := time.AfterFunc(lateAfter+uploadTime(r.body), func() {
			defer close(watched)
			if standIns == mostStandIns {
				return
			}
			tried.failed = append(tried.failed, failure{replica: e})
			if standIn := s.awaitStandIn(answered, tried, e); standIn != nil {
				offer(standIn, standIns+1)
			}
		})
		deliveries <- r.post(ctx, e)
		stop()
		if !watch.Stop() {
			<-watched
		}
	}
	go func() {
		defer close(deliveries)
		offer(e, 0)
	}()
	return deliveries
}

// awaitStandIn returns a replica that is doing better than e, or nil once ctx ends.
// It is one that the failover has yet to ask, so a round still sends each replica one request at most.
func (s *sender) awaitStandIn(ctx context.Context, t *failover, e *endpoint) *endpoint {
	// A replica that has said nothing since the last comparison would only fail the next too, a round later.
	if last := e.compared.Load(); last != nil && last.standIn != nil && time.Since(last.at) < min(standInWait, e.heard.since()) && !t.hasFailed(last.standIn) && ctx.Err() == nil {
		return last.standIn
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return nil
		case found := <-s.comparisons.DoChan(e.URL, func() (any, error) { return s.standInFor(e), nil }):
			last := found.Val.(*comparison)
			if last.standIn != nil && !t.hasFailed(last.standIn) && ctx.Err() == nil {
				return last.standIn
			}
			sleep.For(ctx, comparisonLasts-time.Since(last.at))
		}
	}
	return nil
}

// standInFor compares e with another replica, unless that has just been done.
func (s *sender) standInFor(e *endpoint) *comparison {
	if last := e.compared.Load(); last != nil && time.Since(last.at) < comparisonLasts {
		return last
	}
	standIn := s.findBetter(e)
	if standIn != nil { // so that new writes need not be late there first
		e.shun()
	}
	found := &comparison{at: time.Now(), standIn: standIn}
	e.compared.Store(found)
	return found
}

// A report is a replica's status, and how long that took.
type report struct {
	from *endpoint
	api.Status
	took time.Duration
	err  error
}

func (e *endpoint) report(patience time.Duration, to chan<- report) {
	began := time.Now()
	status, err := e.status(patience)
	took := time.Since(began)
	if err == nil {
		e.statusTook.Store(int64(took))
	}
	to <- report{e, status, took, err}
}

// silenceAfter returns how long e's status may take before that means anything.
func (e *endpoint) silenceAfter() time.Duration {
	last := cmp.Or(time.Duration(e.statusTook.Load()), longestSilence)
	return min(max(slowFactor*last, shortestSilence), longestSilence)
}

// findBetter returns a replica that could save a write, if e is silent, knows no leader or has fallen behind.
// A status is only a replica's word. A false one can cost a second request, or the wait that this would have spared.
func (s *sender) findBetter(e *endpoint) *endpoint {
	began, answer := time.Now(), make(chan report, 1)
	go e.report(slowFactor*standInWait, answer)
	other := s.firstReport(e)
	if other.from == nil {
		return nil
	}
	// Where all are slow, e gets longer in proportion.
	patience := max(e.silenceAfter(), slowFactor*other.took)
	var own report
	select {
	case own = <-answer:
	case <-time.After(max(patience-time.Since(began), time.Millisecond)):
		// If e led, the others are replacing it, and the write should wait with them. One
		// that has been cut off knows no leader either, but lacks the newest checkpoint too.
		head := s.client.Head()
		if other.Serving && other.Leader == "" && (head == nil || !other.Checkpoint.Less(head.Number)) {
			return other.from
		}
		own.err = os.ErrDeadlineExceeded
	}
	if !other.Serving || other.Leader == "" || other.Problem != "" {
		return nil
	}
	if own.err == nil && own.Term < other.Term { // e's leader has been replaced, and e does not know it yet
		return other.from
	}
	if own.err == nil && own.Leader != "" && own.Checkpoint.Less(other.Checkpoint) {
		time.Sleep(usualLag)
		own.Status, own.err = e.status(patience)
	}
	if _, refused := errors.AsType[*api.Error](own.err); refused || own.err == nil && own.Leader != "" && !own.Checkpoint.Less(other.Checkpoint) {
		return nil
	}
	return other.from
}

// firstReport returns the status of a replica other than e, or the zero report. It asks
// one more whenever those so far are slow, since a whole site may have frozen with e.
func (s *sender) firstReport(e *endpoint) report {
	others := failover{client: s.client, began: time.Now(), failed: []failure{{replica: e}}}
	reports, waiting := make(chan report), 0
	defer func() {
		go func() {
			for ; waiting > 0; waiting-- {
				others.noteReport(<-reports)
			}
		}()
	}()
	for next := others.next(); next != nil || waiting > 0; next = others.next() {
		if next != nil {
			others.failed = append(others.failed, failure{replica: next})
			waiting++
			go next.report(standInWait, reports)
		}
		select {
		case r := <-reports:
			waiting--
			if others.noteReport(r); r.err == nil {
				return r
			}
		case <-time.After(shortestSilence):
		}
	}
	return report{}
}

func (t *failover) noteReport(r report) {
	if r.err != nil {
		t.fail(r.from, r.err)
	}
}

func (e *endpoint) status(patience time.Duration) (status api.Status, err error) {
	err = e.Exchange(e.Reads, api.PathStatus+"?"+api.StatusBrief, nil, time.Now().Add(patience), func(body []byte) error {
		return transport.DecodeReply(body, &status)
	})
	return status, err
}
