package mirror

import (
	"context"
	"net/http"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/store/archive"
)

// The votes wait for the mirrors' copies of the round, so each trip of an upload, and each write that it waits for,
// delays every change. So the entries go beside their checkpoint and documents, and the last round's note goes after them.

const (
	// maxEarly bounds the bytes that may be sent twice.
	maxEarly = firstPart
	// overtakenPatience is how long a mirror lets entries wait for the checkpoint or the documents that they have overtaken.
	// After that, or at a mirror of 0.15.0, they are refused, and sent again in their turn.
	overtakenPatience = 200 * time.Millisecond
)

func (r Round) awaitsCopy() bool { return r.AwaitsCopy != nil && r.AwaitsCopy() }

// An earlyUpload is an add-entries call ahead of its turn.
type earlyUpload struct {
	done  chan struct{}
	taken bool
	lines []byte
	err   error
}

// sendEarly posts body, if it is wanted at once and is not large.
func (p *Pusher) sendEarly(ctx context.Context, r Round, body []byte, wanted bool) *earlyUpload {
	e := &earlyUpload{done: make(chan struct{})}
	if !wanted || len(body) > maxEarly {
		close(e.done)
		return e
	}
	go func() {
		defer close(e.done)
		e.lines, e.err = p.call(ctx, addEntriesPath, body, r.Slack)
		e.taken = e.err == nil || hasStatus(e.err, statusNeedsVotes)
	}()
	return e
}

// wait reports whether the mirror has stored the entries.
func (e *earlyUpload) wait() bool {
	<-e.done
	return e.taken
}

// uploadThenNote is uploadOver with r.Previous sent last, if the votes wait and the mirror has that note's entries.
// It does not wait for the note's reply, and noted does.
func (p *Pusher) uploadThenNote(ctx context.Context, r Round, s *checkpoint.Signed) (lines []byte, noted func() error, err error) {
	if saved, ok := r.likelySize(s); !ok || p.next < saved || !r.awaitsCopy() {
		lines, err = p.uploadOver(ctx, r, s)
		return lines, func() error { return nil }, err
	}
	r.noteFollows = true
	lines, err = p.uploadOver(ctx, r, s)
	reply := make(chan error, 1)
	go func() {
		_, err := p.call(ctx, addCosignedPath, r.Previous, r.Slack)
		reply <- refusal(err)
	}()
	return lines, func() error { return <-reply }, err
}

// patienceFor lets only the log key's uploads wait. One that waits keeps its turn, so a few strangers behind
// the leader's proxy could hold up every round. Any other sender is invited to sign its next.
func patienceFor(logKey *archive.Guard, w http.ResponseWriter, r *http.Request) time.Duration {
	if logKey.Knows(r) {
		return overtakenPatience
	}
	logKey.Challenge(w, r)
	return 0
}

// untilNotOvertaken repeats a mirror's step of an upload for as long as that may mend it.
func untilNotOvertaken(patience time.Duration, step func() (overtook bool)) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	pauses := retry.Doubling(time.Millisecond/2, 4*time.Millisecond)
	for step() {
		if !pauses.Wait(ctx) {
			return
		}
	}
}
