package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/headfile"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// listReplicas sets whom to ask: the current epoch's replicas, and those of a
// later one that the trustees have signed.
func (c *Client) listReplicas(later []string) {
	urls := c.options.Replicas
	if len(urls) == 0 {
		urls = slices.Concat(later, c.Chain().Current().Config.Replicas)
	}
	c.replicas.list.Store(new(c.replicas.endpointsAt(urls)))
}

// A failover asks the replicas in turn on behalf of one call.
type failover struct {
	client *Client
	began  time.Time
	// failed holds the replicas that have failed in this round, and why.
	failed []failure
	rounds int
	// open counts a read's attempts that are under way, at each replica.
	open map[*endpoint]int
	// keptWaiting is set once a read has left the link to a long reply. Each turn in the call's second half is then hurriedTurn.
	keptWaiting bool
	hurriedTurn time.Duration
	// timeouts counts a write's requests that ran out of time.
	timeouts int
	// lateReplies brings the replies to those, if they come after all.
	lateReplies chan writeReply
	// left are those that a short lookup did not wait out. Once it is patient, it leaves no more.
	left    []*endpoint
	patient bool
	// unheard is the first survey that nobody had answered when it settled.
	unheard      *survey
	unheardEnded bool
	// inDoubt is set while a write may have landed, so that its outcome is worth a wait.
	inDoubt bool
	// turnedAway is set once a replica has said that the registry takes no writes
	// just now. Replicas wait out an election themselves, so that will last.
	turnedAway bool
}

type failure struct {
	replica *endpoint
	err     error
}

// next returns a replica that has not failed in this round, or nil. It takes
// them in rotation, and those that failed other calls lately come last. So does
// one whose requests are piling up, long before any of them times out.
func (t *failover) next() *endpoint {
	replicas := *t.client.replicas.list.Load()
	turn := int(t.client.replicas.turn.Add(1) % (1 << 30))
	var fallback *endpoint
	for i := range replicas {
		e := replicas[(turn+i)%len(replicas)]
		if t.hasFailed(e) {
			continue
		}
		until := e.shunned.Load()
		if until == 0 && isSwamped(e, replicas) {
			fallback = e
			continue
		}
		// Just one call finds out whether a shunned replica is back.
		if until == 0 || until < momentOf(t.began) && e.shunned.CompareAndSwap(until, momentOf(t.began.Add(shunTime))) {
			return e
		}
		if fallback == nil || until < fallback.shunned.Load() {
			fallback = e
		}
	}
	return fallback
}

func (t *failover) hasFailed(e *endpoint) bool {
	return slices.ContainsFunc(t.failed, func(f failure) bool { return f.replica == e })
}

// isSwamped reports whether e has far more reads outstanding than some other
// replica in good standing.
func isSwamped(e *endpoint, replicas []*endpoint) bool {
	const slack = 16
	pending := e.Reading.Load()
	return pending > slack && slices.ContainsFunc(replicas, func(other *endpoint) bool {
		return other.shunned.Load() == 0 && pending > 2*other.Reading.Load()+slack
	})
}

func (t *failover) fail(e *endpoint, err error) {
	t.failed = append(t.failed, failure{e, err})
	if !hasCode(err, api.CodeNotFound, api.CodeForbidden) {
		e.shun()
	}
}

// shun puts e last for other calls, until it answers one.
func (e *endpoint) shun() { e.shunned.Store(momentOf(time.Now().Add(shunTime))) }

// hangUp closes e's idle connections, at most once a second. A balancer may have dealt them to a server that has since stopped.
func (e *endpoint) hangUp() {
	now := time.Now()
	if next := e.nextHangUp.Load(); next <= momentOf(now) && e.nextHangUp.CompareAndSwap(next, momentOf(now.Add(time.Second))) {
		e.Close()
	}
}

// forgive lets e be asked again in this round.
func (t *failover) forgive(e *endpoint) {
	t.failed = slices.DeleteFunc(t.failed, func(f failure) bool { return f.replica == e })
}

func (t *failover) succeed(e *endpoint) {
	if e.shunned.Load() != 0 {
		e.shunned.Store(0)
	}
}

// again starts another round after a pause, unless patience has run out.
func (t *failover) again(ctx context.Context, patience time.Duration) bool {
	t.rounds++
	for _, f := range t.failed {
		if hasCode(f.err, api.CodeBehind) {
			f.replica.hangUp()
		}
	}
	if !t.inDoubt && t.pastLimits() {
		// One call at a time waits, so a program that asks in turn is only slowed.
		// A crowd of retries would use up the allowance that they were waiting for.
		if !t.client.replicas.throttled.CompareAndSwap(false, true) {
			return false
		}
		defer t.client.replicas.throttled.Store(false)
	}
	if t.surveyAfterFailure(ctx, patience) {
		t.failed = nil
		return true
	}
	if patience > 0 && t.outwaitsSurvey() {
		patience = t.client.options.Timeout
	}
	pause := min(20*time.Millisecond<<min(t.rounds, 8), 300*time.Millisecond)
	if t.turnedAway { // few tries, or an outage multiplies the load
		pause = min(max(2*time.Since(t.began), 600*time.Millisecond), 1500*time.Millisecond)
	}
	if time.Since(t.began)+pause > min(patience, t.client.options.Timeout) {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		t.failed = nil
		return true
	}
}

// pastLimits reports whether most replicas said that this address asks too much.
func (t *failover) pastLimits() bool {
	busy := 0
	for _, f := range t.failed {
		if hasCode(f.err, api.CodeBusy) {
			busy++
		}
	}
	return 2*busy > len(t.failed)
}

// An UnavailableError says why each replica failed.
type UnavailableError struct{ Causes []error }

func (e *UnavailableError) Error() string {
	if len(e.Causes) == 0 {
		return "the trust file lists no replica; name one to ask"
	}
	return "no replica gave a proven answer:\n  " + strings.ReplaceAll(errors.Join(e.Causes...).Error(), "\n", "\n  ")
}

func (e *UnavailableError) Unwrap() []error { return e.Causes }

func (t *failover) err(ctx context.Context) error {
	var causes []error
	for _, f := range t.failed {
		causes = append(causes, fmt.Errorf("%s: %w", f.replica.URL, f.err))
	}
	if blocked := t.client.memory.Blocked(); blocked != nil {
		causes = append(causes, blocked)
	}
	if ctx.Err() != nil {
		causes = append(causes, ctx.Err())
	}
	return &UnavailableError{causes}
}

// hopeless reports whether every replica failed in a way that waiting will not mend.
func (t *failover) hopeless() bool {
	return !slices.ContainsFunc(t.failed, func(f failure) bool { return !isLasting(f.err) })
}

func isLasting(err error) bool {
	return errors.Is(err, trust.ErrUnknownOrigin) || isUnfitForDocuments(err) ||
		hasCode(err, api.CodeBadRequest, api.CodeTooLarge, api.CodeForbidden, api.CodeNotFound)
}

// noneTakesWrites reports whether every URL is a follower's, or is not fit for documents.
func (t *failover) noneTakesWrites() bool {
	return len(t.failed) > 0 && !slices.ContainsFunc(t.failed, func(f failure) bool {
		return !isUnfitForDocuments(f.err) && !hasCode(f.err, api.CodeNotFound)
	})
}

func isUnfitForDocuments(err error) bool {
	return errors.Is(err, direct.ErrPlain) || errors.Is(err, recipient.ErrUnproven)
}

func hasCode(err error, codes ...string) bool {
	reply, ok := errors.AsType[*api.Error](err)
	return ok && slices.Contains(codes, reply.Code)
}

// fatal reports whether err must reach the user even if another replica would answer.
func fatal(err error) bool {
	_, fork := errors.AsType[*ForkError](err)
	_, memory := errors.AsType[headfile.Error](err)
	_, newerRules := errors.AsType[rules.UnknownVersionError](err)
	return fork || memory || newerRules
}
