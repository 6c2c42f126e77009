package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
)

// In an overload a replica may take longer than its turn. The next is asked then, but the request stays
// open: closing it would leave the change in doubt for good, though every replica refuses it.
// Its reply counts whenever it comes, since the next replica may need just as long. So it is with
// a long request on a slow link, which is nearer to its end than the next.

// lateLasts is a little more than a replica takes to call a write unknown.
const lateLasts = 11 * time.Second

// A lateRequest has outlasted its turn.
type lateRequest struct {
	ended    chan struct{}
	delivery // once ended
	// silent asks for the replica's status, and its channel is closed if none comes. Nobody waits for a frozen replica.
	silent func() <-chan struct{}
}

// A lateWrite is a write's place in a late request.
type lateWrite struct {
	*lateRequest
	place int
}

// withinTurn returns what request gives, or else a timeout that leads to the open request.
func withinTurn(turn time.Duration, e *endpoint, request func(limit time.Duration) delivery) delivery {
	r := &lateRequest{ended: make(chan struct{})}
	go func() {
		defer close(r.ended)
		r.delivery = request(max(turn, lateLasts))
	}()
	select {
	case <-r.ended:
		return r.delivery
	case <-time.After(turn):
	}
	r.silent = sync.OnceValue(func() <-chan struct{} {
		silent := make(chan struct{})
		go func() {
			if _, err := e.status(readAttempt); err != nil && !hasCode(err, api.CodeBusy) {
				close(silent)
			}
		}()
		return silent
	})
	return delivery{to: e, err: context.DeadlineExceeded, late: r}
}

// A writeReply is a reply, and the request that it answers.
type writeReply struct {
	request *writeRequest
	delivery
}

// withLateReplies yields a request's deliveries, and the replies to earlier requests that come meanwhile.
func (t *failover) withLateReplies(ctx context.Context, r *writeRequest, deliveries <-chan delivery) iter.Seq2[*writeRequest, delivery] {
	return func(yield func(*writeRequest, delivery) bool) {
		for more := true; more; {
			select {
			case late := <-t.lateReplies:
				more = yield(late.request, late.delivery)
			case d, open := <-deliveries:
				if d.late != nil {
					t.expectReply(ctx, r, d.late)
				}
				more = open && yield(r, d)
			}
		}
	}
}

// expectReply passes a late request's reply, if it gets one, to t.lateReplies.
func (t *failover) expectReply(ctx context.Context, r *writeRequest, late *lateRequest) {
	if t.lateReplies == nil {
		t.lateReplies = make(chan writeReply)
	}
	go func(replies chan<- writeReply) {
		if <-late.ended; late.err != nil {
			return
		}
		select {
		case replies <- writeReply{r, late.delivery}:
		case <-ctx.Done():
		}
	}(t.lateReplies)
}

// mayLand waits for the request, and reports whether it may have put the change in the log, or may yet.
func (l lateWrite) mayLand() bool {
	select {
	case <-l.ended: // with its call, at the latest
	case <-l.silent():
		return true
	}
	return l.isUnrefused()
}

// isUnrefused is mayLand without the wait.
func (l lateWrite) isUnrefused() bool {
	select {
	case <-l.ended:
	default:
		return true
	}
	if l.err != nil {
		return !changedNothing(l.err)
	}
	return l.reply.Results[l.place].Outcome != api.Refused
}

// saysSaved reports whether the request has ended with a claim that the change is saved.
func (l lateWrite) saysSaved() bool {
	select {
	case <-l.ended:
		return l.err == nil && l.reply.Results[l.place].Outcome == api.Saved
	default:
		return false
	}
}

// awaitLate takes back a refusal, unless the write's late requests are refused too.
func (s *sender) awaitLate(w *write) {
	refusal, refused := errors.AsType[*RefusedError](w.result.Err)
	if refused && slices.ContainsFunc(w.late, lateWrite.mayLand) {
		w.doubt = true
		s.giveUp(w, refusal.cause, refusal.Temporary)
	}
}
