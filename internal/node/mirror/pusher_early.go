package mirror

import (
	"context"
	"time"
)

// The votes wait for the mirrors' copies of the round, so each trip of an upload
// delays every write. The entries then follow their checkpoint and documents without waiting for the replies.
// A mirror refuses entries that overtake those, and they are sent again in their turn.

const (
	headStart = 20 * time.Millisecond
	// maxEarly bounds the bytes that may be sent twice.
	maxEarly = firstPart
)

// An earlyUpload is an add-entries call ahead of its turn.
type earlyUpload struct {
	timer *time.Timer // nil if there is no such call
	done  chan struct{}
	taken bool
	lines []byte
	err   error
}

// sendEarly posts body after headStart, if it ends the round and the votes still wait for a copy.
func (p *Pusher) sendEarly(ctx context.Context, r Round, body []byte, endsRound bool) *earlyUpload {
	e := &earlyUpload{done: make(chan struct{})}
	if r.AwaitsCopy == nil || !endsRound || len(body) > maxEarly {
		return e
	}
	e.timer = time.AfterFunc(headStart, func() {
		defer close(e.done)
		if r.AwaitsCopy() && ctx.Err() == nil {
			e.lines, e.err = p.call(ctx, addEntriesPath, body, r.Slack)
			e.taken = e.err == nil || hasStatus(e.err, statusNeedsVotes)
		}
	})
	return e
}

// wait reports whether the mirror has stored the entries. A call that has not begun is dropped.
func (e *earlyUpload) wait() bool {
	if e.timer == nil || e.timer.Stop() {
		return false
	}
	<-e.done
	return e.taken
}
