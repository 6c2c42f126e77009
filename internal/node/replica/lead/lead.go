// Package lead holds a replica's decisions on leading: when to refuse writes,
// when to hand over, what to do about a round that may have been lost, and when
// a change is in doubt. Package replica explains the rules.
//
// It has no clock, disk or socket. The replica reports what happened and when,
// and carries out what comes back. Times count from the start of the leadership.
package lead

import (
	"slices"
	"time"
)

const (
	// StaleAfter is how long a quorum is taken to be still there.
	StaleAfter = 500 * time.Millisecond
	// RefreshAfter is how long an idle checkpoint goes without fresh cosignatures.
	RefreshAfter = 2 * time.Second

	// Each of these is the least wait. It grows where rounds are slow.
	scoutAfter  = 400 * time.Millisecond
	stallAfter  = 2 * time.Second
	resignAfter = 5 * time.Second

	// firstAnswer is what a leader that has had a quorum gives cosigners that have turned slow. Its successor would start from nothing.
	firstAnswer = 8 * time.Second
	// longestTurn keeps a leader with a fault of its own from prolonging a long outage by as much again.
	longestTurn = 2 * time.Minute
	// firstRoundTrips is more than a new leader needs to connect to a mirror, align it and feed it.
	firstRoundTrips = 24
	// slowWaits is how many slow waits a leader remembers.
	slowWaits = 8
	// mostSyncs is how many syncs in a row a command may wait for: its own, and those of a compaction before it.
	mostSyncs = 10
	// slowestSync is the slowest at which writes are promised to go on.
	slowestSync = 3500 * time.Millisecond
	// reclaimEvery separates a stalled leader's looks for a lost round.
	reclaimEvery = 5 * time.Second
)

// RoundInterval is how often a round starts under steady load. An update waits half of it on average, and
// each round costs every busy client a check and a write to its disk. See journal/round.md and journal/copy-first.md.
const RoundInterval = 180 * time.Millisecond

// A Watch follows one leader's waits for the cosigners. It is for one goroutine.
type Watch struct {
	// quiet is how long there had been no checkpoint when the leadership began.
	quiet time.Duration

	hadQuorum bool
	quorumAt  time.Duration
	took      [2]time.Duration // the last two waits that ended in a quorum
	slow      []time.Duration  // the last slowWaits slow ones, since a new checkpoint was quick
	commits   [2]time.Duration // the last two waits for a majority of the replicas

	// These are of the present wait.
	began, turnBegan, reclaimAt time.Duration
	refreshing, failing         bool
	failingSince                time.Duration
}

// NewWatch returns the watch of a leader that starts when there has been no checkpoint for quiet.
func NewWatch(quiet time.Duration) *Watch { return &Watch{quiet: quiet} }

// StartsStalled reports whether to refuse writes until the first quorum, as earlier leaders must have.
func (w *Watch) StartsStalled() bool { return w.quiet > RefreshAfter+stallAfter }

// usual is what a round takes. One long wait was an outage, and two in a row are a slow network.
func (w *Watch) usual() time.Duration { return min(w.took[0], w.took[1]) }

// patience is how long a wait may last before writes are refused. On a slow disk, waits differ with what
// a cosigner has to write, and a refresh may need no write at all. So it goes by the second longest of late.
func (w *Watch) patience() time.Duration {
	if len(w.slow) < 2 || w.refreshing && w.took[1] < scoutAfter {
		return stallAfter
	}
	return max(stallAfter, 2*slices.Sorted(slices.Values(w.slow))[len(w.slow)-2])
}

// Ask notes that the leader has started to gather a checkpoint's cosignatures, or to refresh them. It returns
// how long to wait before finding out whether another replica reaches the cosigners better.
func (w *Watch) Ask(now time.Duration, refreshing bool) (scoutIn time.Duration) {
	w.refreshing = refreshing
	w.began = now
	w.turnBegan = now
	w.reclaimAt = now
	w.failing = false
	if w.hadQuorum { // a lost round is likeliest at a leader that has never had one
		w.reclaimAt += time.Second
	}
	return max(scoutAfter, 2*w.usual())
}

// A Wait is how the gathering stands while it lacks a quorum.
type Wait struct {
	// Fenced means that the trustees have closed the epoch.
	Fenced bool
	// Failing means that so many cosigners gave errors that the rest are no quorum.
	Failing bool
	// RoundTrip is the time to a majority of the replicas and back.
	RoundTrip time.Duration
	// Round is how long a round takes by the latest answers of a quorum that still answers, or 0 if there is none.
	Round time.Duration
}

// Steps are what a waiting leader does next.
type Steps struct {
	// Refuse turns new changes away until there is a quorum.
	Refuse bool
	// Reclaim asks the cosigners whether they hold a round that the leader lacks. Then call Reclaimed.
	Reclaim bool
	// Resign lets any other replica try, in case the fault is this one's.
	Resign bool
}

// Waiting says what to do about a quorum that has not come yet.
func (w *Watch) Waiting(now time.Duration, wait Wait) Steps {
	if wait.Failing && !w.failing {
		w.failingSince = now
	}
	w.failing = wait.Failing
	if !wait.Fenced && !wait.Failing && now-w.began <= max(w.patience(), 2*wait.Round) {
		return Steps{}
	}
	if now >= w.reclaimAt {
		return Steps{Refuse: true, Reclaim: true}
	}
	// No other replica can do better in an epoch that is closed.
	if wait.Fenced || !w.turnIsOver(now, wait.RoundTrip) {
		return Steps{Refuse: true}
	}
	w.turnBegan, w.failingSince = now, now
	return Steps{Refuse: true, Resign: true}
}

// turnIsOver reports whether to resign with no evidence that another would do better.
//
// A new leader starts its first round from nothing. If every turn were equally
// long, a round that needs longer would never end. So while cosigners are only
// slow, a leader gets as long as all those before it had together.
func (w *Watch) turnIsOver(now, roundTrip time.Duration) bool {
	turn := max(resignAfter+firstRoundTrips*roundTrip, 4*w.usual())
	if w.failing && now-w.failingSince > turn {
		return true
	}
	// The last wait may be the first of a slow network. A leader that left now would never learn that.
	turn = max(turn, min(2*w.took[1], longestTurn))
	if w.hadQuorum {
		turn = max(turn, firstAnswer)
	} else {
		turn = max(turn, min(w.quiet, longestTurn))
	}
	return now-w.turnBegan > turn
}

// Reclaimed notes that a look for a lost round has ended, and changed nothing.
func (w *Watch) Reclaimed(now time.Duration) { w.reclaimAt = now + reclaimEvery }

// Saved notes that the cosignatures, which took so long to gather, are committed.
func (w *Watch) Saved(now, took time.Duration) {
	w.hadQuorum, w.quorumAt = true, now
	w.took = [2]time.Duration{w.took[1], took}
	switch {
	case took >= scoutAfter:
		w.slow = append(w.slow[max(0, len(w.slow)+1-slowWaits):], took)
	case !w.refreshing:
		w.slow = nil
	}
}

// RefreshIn returns how long to stay idle before the next refresh. The answers that end an outage look
// like those of slow cosigners, and would put off the refusals of the next outage until they are asked again.
func (w *Watch) RefreshIn() time.Duration {
	if w.took[1] > stallAfter {
		return RoundInterval
	}
	return RefreshAfter
}

// CommitPatience returns how long a command may wait for a majority of the replicas before new changes are refused.
// A quick command takes one sync of the replicas' disks, and so does a write to the leader's own.
func (w *Watch) CommitPatience(roundTrip time.Duration, own Disk) time.Duration {
	usual := min(w.commits[0], w.commits[1])
	oneSync := min(max(usual, own.Last), slowestSync)
	return max(stallAfter+4*roundTrip, 2*usual, mostSyncs*oneSync)
}

// Committed notes how long a command waited for a majority of the replicas.
func (w *Watch) Committed(took time.Duration) { w.commits = [2]time.Duration{w.commits[1], took} }

// SealsAhead reports whether to seal the next round, now that one which has been open for so long has its votes. That
// gains nothing where the pace sets the wait, and its commit would delay the open round where the disks do.
func (w *Watch) SealsAhead(open time.Duration) bool {
	return open > max(RoundInterval, 2*min(w.commits[0], w.commits[1]))
}

// QuorumIsStale reports whether to see that the quorum is still there before
// sealing. A sealed change can no longer be refused.
func (w *Watch) QuorumIsStale(now time.Duration) bool {
	return !w.hadQuorum || now-w.quorumAt > StaleAfter
}
