package client

import (
	"slices"
	"time"

	"meridian.example/cadastre/client/internal/transport"
)

// A frozen or cut-off replica gives no error, only silence. So a short lookup
// leaves a replica that takes far longer than it usually does, and asks the next.
// If all are slow, that would only add to their load, so such moves are rationed.

const (
	// A lookup waits slowFactor times the replica's usual time, and at least leastWait.
	slowFactor = 4
	leastWait  = 80 * time.Millisecond
	// firstWait is for a replica that has not answered yet, and for a new checkpoint, which takes a write to disk.
	firstWait = 300 * time.Millisecond
	// Each move costs moveCost answers. Beyond a debt of maxDebt, lookups wait as long as any read.
	moveCost = 10
	maxDebt  = 32 * moveCost
)

// patienceWith returns how long a short lookup waits for e. Among several, that is less than
// readAttempt only while there is a replica in good standing to move to.
func (t *failover) patienceWith(e *endpoint) time.Duration {
	// Few calls go to a shunned replica, so leaving it again needs no ration.
	if t.patient || t.rounds > 0 || e.shunned.Load() == 0 && t.client.replicas.debt.Load() >= maxDebt {
		return readAttempt
	}
	replicas := *t.client.replicas.list.Load()
	// A request that stays open needs a goroutine and timers, which cost a quarter of a lookup. So a lone
	// URL that is usually quick, such as a load balancer's, is left too, and then asked again with no hurry.
	if usual := time.Duration(e.usual.Load()); len(replicas) == 1 && e.shunned.Load() == 0 && usual != 0 && slowFactor*usual < firstWait {
		return firstWait
	}
	if !slices.ContainsFunc(replicas, func(other *endpoint) bool {
		return other != e && other.shunned.Load() == 0 && !t.hasFailed(other)
	}) {
		return readAttempt
	}
	wait := firstWait
	if usual := e.usual.Load(); usual != 0 {
		wait = max(leastWait, slowFactor*time.Duration(usual))
	}
	// Each move doubles the wait, in case it is the client's own link that has slowed.
	return min(wait<<min(len(t.left), 8), readAttempt)
}

// noteAnswer learns how long e takes, and pays off some debt.
func (rs *replicaSet) noteAnswer(e *endpoint, took time.Duration) {
	usual := e.usual.Load()
	if usual == 0 {
		usual = int64(took)
	}
	e.usual.Store(usual + (int64(took)-usual)/4) // a sample that is lost to a race does no harm
	if rs.debt.Load() > 0 {
		rs.debt.Add(-1)
	}
}

// noteFailure records a move, if err only says that the patience with e ran out.
func (t *failover) noteFailure(e *endpoint, err error) {
	if !transport.IsTimeout(err) {
		return
	}
	t.left = append(t.left, e)
	if e.shunned.Load() == 0 {
		t.client.replicas.debt.Add(moveCost)
	}
}

// goBack gives the replicas that were left their full time, once no other has answered.
func (t *failover) goBack() bool {
	if len(t.left) == 0 {
		return false
	}
	for _, e := range t.left {
		t.forgive(e)
	}
	t.left, t.patient = nil, true
	return true
}
