package client

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
)

var errLate = errors.New("it gave no answer in time")

// A question gets a proven answer, no older than floor, from one replica, and returns it with the
// head that it rests on, if any. It may run for several replicas at once, and after its call has returned.
type question[T any] func(ctx context.Context, e *endpoint, floor *Head) (T, *Head, error)

// A shortQuestion is a question that is told how long to wait for a first reply, or 0 for as long as ctx lasts.
type shortQuestion[T any] func(ctx context.Context, e *endpoint, floor *Head, patience time.Duration) (T, *Head, error)

// A reading is how one replica's attempt at a question ended.
type reading[T any] struct {
	from  *endpoint
	value T
	head  *Head
	err   error
}

// read returns the first proven answer that a replica gives.
func read[T any](ctx context.Context, c *Client, ask question[T]) (T, error) {
	return readShort(ctx, c, false, func(ctx context.Context, e *endpoint, floor *Head, _ time.Duration) (T, *Head, error) {
		return ask(ctx, e, floor)
	})
}

// readShort is read. If short is set, it first leaves silent replicas early: see leave_early.go.
func readShort[T any](caller context.Context, c *Client, short bool, ask shortQuestion[T]) (T, error) {
	err := c.heads.catchUpWithMemory()
	if err != nil {
		var none T
		return none, err
	}
	t := &failover{client: c, began: time.Now(), patient: !short}
	ctx := withLazyTimeout(caller, c.options.Timeout)
	defer ctx.cancel()
	fence := c.heads.fence.Load()
	r := askReplicas(ctx, t, ask)
	// An old checkpoint may be all there is, or all that this replica cares to show, and
	// it may keep quiet about a fence. Only the others can tell.
	if r.err == nil && r.head != nil && r.head.mayBeStale(t.began) {
		c.surveys.awaitSurvey(ctx)
		newlyFenced := c.heads.fenceOf(r.head) != nil && (fence == nil || fence.Epoch != r.head.Number.Epoch)
		if ctx.Err() == nil && (r.head.Number.Less(c.Head().Number) || newlyFenced) {
			t.failed = nil
			r = askReplicas(ctx, t, ask)
		}
	}
	return r.value, r.err
}

// askReplicas returns an answer, or why there is none.
func askReplicas[T any](ctx context.Context, t *failover, ask shortQuestion[T]) reading[T] {
	e := t.next()
	for ; e != nil && ctx.Err() == nil; e = t.next() {
		patience := t.patienceWith(e)
		if patience == readAttempt {
			break
		}
		turn := withLazyTimeout(ctx, readAttempt)
		value, head, err := ask(turn, e, t.client.Head(), patience)
		turn.cancel()
		if err == nil {
			t.succeed(e)
			return reading[T]{e, value, head, nil}
		}
		if fatal(err) {
			return reading[T]{err: err}
		}
		t.noteFailure(e, err)
		t.fail(e, err)
	}
	return askPatiently(ctx, t, e, ask)
}

// askPatiently starts with e, which may be nil, and asks one more replica after each failure or readAttempt.
// An attempt that is late stays open, so that no replica holds the call, and none is too slow to answer it.
func askPatiently[T any](ctx context.Context, t *failover, e *endpoint, ask shortQuestion[T]) reading[T] {
	attempts, stop := context.WithCancel(ctx)
	defer stop()
	// The attempt that decides the call ends every wait.
	decided := make(chan reading[T], 1)
	failures := make(chan failure)
	for ; attempts.Err() == nil; e = t.next() {
		if e == nil {
			if !t.goBack() && !t.again(attempts, t.readPatience()) && !t.awaitLate(attempts, failures) {
				break
			}
			t.takeFailures(failures)
			continue
		}
		// A lone request may have been lost with its connection, so one more goes beside it.
		if t.open[e] > 0 && t.countOpen() > 1 {
			t.failed = append(t.failed, failure{e, errLate})
			continue
		}
		t.noteOpen(e)
		go func(e *endpoint, floor *Head) {
			value, head, err := ask(attempts, e, floor, 0)
			if err != nil && !fatal(err) {
				select {
				case failures <- failure{e, err}:
				case <-attempts.Done():
				}
				return
			}
			select {
			case decided <- reading[T]{e, value, head, err}:
			default:
			}
			stop()
		}(e, t.client.Head())
		t.awaitTurn(attempts, e, failures)
	}
	t.open = nil
	select {
	case r := <-decided:
		if r.err != nil {
			return reading[T]{err: r.err}
		}
		t.succeed(r.from)
		return r
	default:
		return reading[T]{err: t.err(ctx)}
	}
}

func (t *failover) noteOpen(e *endpoint) {
	if t.open == nil {
		t.open = map[*endpoint]int{}
	}
	t.open[e]++
}

func (t *failover) countOpen() (n int) {
	for _, count := range t.open {
		n += count
	}
	return n
}

// steadyBytes is how much of a long reply must come in each readAttempt, for its replica to be left the link.
const steadyBytes = 64 << 10

// awaitTurn waits until e fails or is late, or ctx ends. It is not late while a long reply comes steadily: if the link
// is what is slow, another attempt would only share it. Liars can send steadily too, one after another. So that
// holds for the first half of the call, after which the replicas that it has kept waiting are asked sooner than usual.
func (t *failover) awaitTurn(ctx context.Context, e *endpoint, failures <-chan failure) {
	half := t.began.Add(transport.Deadline(ctx, 0).Sub(t.began) / 2)
	first := readAttempt
	if t.keptWaiting {
		first = min(readAttempt, max(time.Until(half), t.hurriedTurn))
	}
	late := time.NewTimer(first)
	defer late.Stop()
	for tiles, long := e.TileBytes.Load(), e.LongBytes.Load(); !t.hasFailed(e); {
		select {
		case f := <-failures:
			t.noteEnd(f)
		case <-late.C:
			newTiles, newLong := e.TileBytes.Load()-tiles, e.LongBytes.Load()-long
			tiles, long = tiles+newTiles, long+newLong
			switch isPast := !time.Now().Before(half); {
			case isPast && t.keptWaiting:
				t.failed = append(t.failed, failure{e, errLate}) // which is no reason to shun it
			case isPast || newTiles+newLong < steadyBytes:
				t.fail(e, errLate)
			default:
				t.keptWaiting = true
				if newLong > newTiles { // A scan keeps the tiles that it has, but a long reply counts only once it has ended.
					t.hurriedTurn = readAttempt / 2
				}
				late.Reset(min(readAttempt, time.Until(half)))
			}
		case <-ctx.Done():
			t.failed = append(t.failed, failure{e, errLate})
		}
	}
}

// awaitLate waits for an open attempt to fail, and reports whether one did. It
// does not wait if half the replicas have said what waiting will not mend.
func (t *failover) awaitLate(ctx context.Context, failures <-chan failure) bool {
	if !t.isWorthWaiting() {
		return false
	}
	select {
	case f := <-failures:
		t.noteEnd(f)
		return true
	case <-ctx.Done():
		return false
	}
}

// takeFailures notes the attempts that have failed meanwhile.
func (t *failover) takeFailures(failures <-chan failure) {
	for {
		select {
		case f := <-failures:
			t.noteEnd(f)
		default:
			return
		}
	}
}

// noteEnd records why an open attempt failed, in place of its being late.
func (t *failover) noteEnd(f failure) {
	t.open[f.replica]--
	t.forgive(f.replica)
	t.fail(f.replica, f.err)
}

func (t *failover) isWorthWaiting() bool {
	firm := 0
	for _, f := range t.failed {
		if isLasting(f.err) || hasCode(f.err, api.CodeBusy) {
			firm++
		}
	}
	return t.countOpen() > 0 && 2*firm < len(t.failed)
}

// readPatience is how long after its start a read goes on to further rounds.
func (t *failover) readPatience() time.Duration {
	switch {
	case t.hopeless():
		return 0
	case t.isWorthWaiting():
		return t.client.options.Timeout
	}
	return refusalPatience
}
