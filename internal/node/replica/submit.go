package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
)

const (
	// submitTimeout is the longest that a submission waits for its outcome, unless rounds are slow.
	submitTimeout             = 8 * time.Second
	resendPause, longestPause = 10 * time.Millisecond, 200 * time.Millisecond
	// doubtPatience is the wait for a new leader's first round. An idle registry has none.
	doubtPatience = 2 * time.Second
)

var (
	errNoLeader   = errors.New("this replica cannot reach a leader: try another, or start more replicas")
	errLeaderLost = errors.New("the leader was lost while it had the change")
	errTooSlow    = errors.New("no outcome within the time limit")
)

// A submitter sees the changes of this replica's clients through to their outcomes.
type submitter struct {
	*progress
	group      *peer.Group
	finder     *changeFinder
	outbox     *outbox
	intake     *intake // for when this replica leads
	metrics    *meters
	raftStatus func() consensus.Status
	momentOf   func(term uint64) lead.Moment
	questions  singleflight.Group
	// checkGroups is the forwarder's.
	checkGroups func(context.Context, consensus.Status, []server.Submission) error
	// ended is set once the replica has left Raft, and only answers the requests that are under way.
	ended atomic.Bool
	// owed counts the open requests that came before leaving was set.
	owed    atomic.Int64
	leaving atomic.Bool
}

// Submit implements server.Backend. It follows the lead from replica to
// replica, so that an election delays a change and does not lose it.
func (u *submitter) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	ctx, cancel := context.WithTimeoutCause(ctx, u.submitLimit(), errTooSlow)
	defer cancel()
	began := time.Now()
	if !u.leaving.Load() {
		u.owed.Add(1)
		defer u.owed.Add(-1)
	}
	// A change in doubt cannot be refused. So this is only on arrival, and not for a change in an open round.
	if len(batch) > 0 && u.outbox.refuses(batch[0].From) && !slices.ContainsFunc(batch, u.finder.isOpen) {
		return u.conclude(ctx, began, batch, u.finder.refuseAll(ctx, batch, undone(errBacklog)), make([]lead.Doubt, len(batch)))
	}
	decisions, doubts := u.pursue(ctx, batch, u.ask)
	return u.conclude(ctx, began, batch, decisions, doubts)
}

// Shed implements server.Backend.
func (u *submitter) Shed(batch []server.Submission) error {
	if !u.outbox.refuses(batch[0].From) || slices.ContainsFunc(batch, func(s server.Submission) bool { return !u.finder.isSurelyNew(s.Change) }) {
		return nil
	}
	return errBacklog
}

// Enquire implements server.Backend. No change leaves this replica, so its sender
// may take another replica's refusal as firm if this one never answers.
func (u *submitter) Enquire(ctx context.Context, batch []server.Submission) []server.Result {
	ctx, cancel := context.WithTimeoutCause(ctx, u.submitLimit(), errTooSlow)
	defer cancel()
	began, open := time.Now(), false
	decisions, doubts := u.pursue(ctx, batch, func(ctx context.Context, status consensus.Status, part []server.Submission, patience time.Duration) []decision {
		refusal := u.askIfClosed(ctx, status, patience)
		if refusal == nil && status.Leader == u.group.Self() {
			refusal = u.intake.refusalOfAll()
		}
		if refusal != nil {
			return u.finder.refuseAll(ctx, part, *refusal)
		}
		open = true
		return make([]decision, len(part))
	})
	if open {
		return nil
	}
	return u.conclude(ctx, began, batch, decisions, doubts)
}

// conclude turns the leaders' decisions into what this replica can prove.
func (u *submitter) conclude(ctx context.Context, began time.Time, batch []server.Submission, decisions []decision, doubts []lead.Doubt) []server.Result {
	catchUp := sync.OnceValue(func() error { return u.finder.reachWitnessed(ctx) })
	u.finder.recheckGroups(ctx, batch, decisions)
	for i, d := range decisions {
		if d.Outcome == api.Saved && !u.reach(ctx, ctx, d.Index+1) {
			d = inDoubt(errors.New("the leader has saved the change, but this replica cannot prove it yet"))
		}
		if d.Outcome == api.Saved && !d.Own {
			d = weigh(&doubts[i], u.now(), u.finder.unlessLoggedAsLess(ctx, batch[i].Change, d, catchUp))
		}
		decisions[i] = d
	}
	for first, end := range groupsIn(batch) { // the leader has done this, but each change's doubts have been weighed since
		keepTogether(decisions[first:end])
	}
	results := make([]server.Result, len(batch))
	for i, d := range decisions {
		results[i] = server.Result{
			Outcome: d.Outcome,
			Index:   int64(d.Index),
			Reason:  d.Reason,
			Retry:   d.Retry,
			Busy:    d.Busy,
			Final:   d.Final,
			Reads:   d.Reads,
		}
		if d.Own {
			results[i].Entry = batch[i].Change.Bytes()
		}
		u.metrics.submissions.WithLabelValues(string(d.Outcome)).Observe(time.Since(began).Seconds())
	}
	return results
}

// weigh returns what a leader's decision is worth, after the attempts before it.
func weigh(doubt *lead.Doubt, at lead.Moment, d decision) decision {
	if doubt.Weigh(d.Outcome, at) != d.Outcome && !d.Again {
		return inDoubt(fmt.Errorf("%w, and its successor says: %s", errLeaderLost, d.Reason))
	}
	return d
}

// endDoubt lets a new leader's refusal stand after a lost attempt, if that leader saves a round of its own in time.
func (u *submitter) endDoubt(ctx context.Context, doubt *lead.Doubt, s server.Submission, d decision, until time.Time) decision {
	inOutage := d.Retry && !d.Busy
	if !doubt.IsOpen() || d.Outcome != api.Refused || inOutage {
		return d
	}
	waiting, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for doubt.MayEnd(u.now()) {
		size := u.savedSize()
		if doubt.Saved(*u.savedIn.Load(), u.now()); !doubt.IsOpen() {
			return u.finder.unlessSaved(ctx, u.finder.submitted(s.Change), d)
		}
		if !u.reach(waiting, waiting, size+1) {
			break
		}
	}
	return d
}

func (u *submitter) now() lead.Moment { return u.momentOf(u.raftStatus().Term) }

// A question puts a batch to the leader of one term, as ask does.
type question func(ctx context.Context, status consensus.Status, batch []server.Submission, patience time.Duration) []decision

func (u *submitter) pursue(ctx context.Context, batch []server.Submission, ask question) ([]decision, []lead.Doubt) {
	decisions := make([]decision, len(batch))
	doubts := make([]lead.Doubt, len(batch))
	var waiting []int
	for first, end := range groupsIn(batch) {
		allLate := true // or else the leader gets the whole group, since it would take a part for all
		for i := first; i < end && allLate; i++ {
			decisions[i], allLate = u.finder.tooLate(batch[i].Change)
		}
		for i := first; i < end; i++ {
			if allLate {
				decisions[i] = u.finder.unlessSaved(ctx, u.finder.submitted(batch[i].Change), decisions[i])
			} else {
				decisions[i], waiting = decision{}, append(waiting, i)
			}
		}
	}
	for began := time.Now(); len(waiting) > 0; {
		status, starting := u.raftStatus(), false
		if status.Leader != 0 {
			part := make([]server.Submission, len(waiting))
			for j, i := range waiting {
				part[j] = batch[i]
			}
			at := u.momentOf(status.Term)
			answers := ask(ctx, status, part, u.patience(began, true))
			until := time.Now().Add(doubtPatience)
			if u.outbox.isOverloaded() { // that round is sure to come, and is slow
				until = until.Add(submitTimeout)
			}
			for j, d := range answers {
				i := waiting[j]
				decisions[i] = weigh(&doubts[i], at, u.endDoubt(ctx, &doubts[i], batch[i], d, until))
				starting = starting || d.Starting
				if d.Outcome == api.Unknown && d.Again {
					began = time.Now()
				}
			}
			waiting = slices.DeleteFunc(waiting, func(i int) bool { return !decisions[i].Again })
		}
		if status.Leader == 0 && status.Since.Before(began) {
			began = status.Since
		}
		if len(waiting) == 0 || !u.rest(ctx) || u.patience(began, starting) <= 0 {
			break
		}
	}
	for _, i := range waiting {
		refusal := undone(errNoLeader)
		if doubts[i].IsOpen() {
			refusal = inDoubt(errLeaderLost)
		} else if stopped := u.published.Load().stopped.Load(); stopped != nil && u.raftStatus().Leader != 0 {
			refusal.Reason = stopped.Reason
		} else if decisions[i].Starting {
			refusal.Reason = decisions[i].Reason
		}
		decisions[i] = u.finder.unlessSaved(ctx, u.finder.submitted(batch[i].Change), refusal)
	}
	return decisions, doubts
}

// rest pauses between two tries. The more requests wait, the longer, or their tries would starve the election that they await.
func (u *submitter) rest(ctx context.Context) bool {
	defer u.outbox.returning.Add(-1)
	return sleep.For(ctx, min(resendPause*time.Duration(1+u.outbox.returning.Add(1)/parcelChanges), longestPause))
}

// patience returns how much longer a change may wait for a leader that takes it.
func (u *submitter) patience(began time.Time, starting bool) time.Duration {
	if u.ended.Load() { // no leader can be found now, and the process would exit before it had answered
		return 0
	}
	search := lead.Search{
		Waited: time.Since(began), Quiet: u.quiet(), RoundTrip: u.group.RoundTrip(), Rounds: *u.roundTimes.Load(),
		Starting: starting, Stopped: u.published.Load().stopped.Load() != nil, CutOff: u.raftStatus().Leader == 0 && u.group.IsCutOff(),
	}
	return search.Left()
}

// ask puts a batch to the leader of one term. Patience bounds only the wait before the batch is sent.
func (u *submitter) ask(ctx context.Context, status consensus.Status, batch []server.Submission, patience time.Duration) []decision {
	if refusal := u.askIfClosed(ctx, status, patience); refusal != nil {
		return u.finder.refuseAll(ctx, batch, *refusal)
	}
	if err := u.checkGroups(ctx, status, batch); err != nil {
		if slices.ContainsFunc(batch, u.finder.isOpen) { // it cannot be refused, so it is asked about again
			err = errNotLeading
		}
		return u.finder.refuseAll(ctx, batch, undone(err))
	}
	for {
		if decisions := u.outbox.send(ctx, status, batch); decisions != nil {
			return decisions
		}
		if !slices.ContainsFunc(batch, u.finder.isOpen) { // as on arrival
			return u.finder.refuseAll(ctx, batch, undone(errBacklog))
		}
	}
}

// askIfClosed returns the leader's refusal of all changes, or nil. In an outage
// leaders take turns, and a change that was sent to one as it left could only be
// called unknown. So once checkpoints have stopped, the question goes first, alone.
func (u *submitter) askIfClosed(ctx context.Context, status consensus.Status, patience time.Duration) (refusal *decision) {
	last := u.published.Load()
	if !last.isQuiet() {
		return nil
	}
	if status.Leader == u.group.Self() {
		if refusal = u.intake.refusalOfAll(); refusal != nil && refusal.Starting {
			return refusal
		}
		last.noteRefusalOfAll(refusal)
		return nil // no request can be lost on the way, so each change gets its own answer
	}
	// All who wait share one call. One each would keep a busy leader from ending the outage.
	answer := u.questions.DoChan(strconv.FormatUint(status.Term, 10), func() (any, error) { return u.callClosed(status, last), nil })
	select {
	case said := <-answer:
		return said.Val.(*decision)
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return new(undone(errNotLeading))
}

func (u *submitter) callClosed(status consensus.Status, last *publication) *decision {
	// It may outlast those who asked, since its answer shortens the wait of the next.
	ctx, cancel := context.WithTimeout(status.Reign, max(u.patience(time.Now(), true), u.group.Patience(0)))
	defer cancel()
	refusal, err := u.refusalAt(ctx, status.Leader)
	if err != nil {
		return new(undone(errNotLeading))
	}
	last.noteRefusalOfAll(refusal)
	return refusal
}

// refusalAt returns another replica's refusalOfAll.
func (u *submitter) refusalAt(ctx context.Context, leader uint64) (refusal *decision, _ error) {
	reply, err := u.group.Client(leader).Call(ctx, closedPath, nil)
	if err == nil {
		err = bounded.JSON(reply, &refusal, nil)
	}
	return refusal, err
}
