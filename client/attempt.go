package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/internal/base/fetch"
)

var errOvertaken = errors.New("another replica saved the change first")

// attempt offers the writes to one replica, or two if it ails, and settles those
// that it can. It returns an error only if asking another replica cannot help.
func (s *sender) attempt(ctx context.Context, t *failover, e *endpoint, open []*write) error {
	if err := s.client.heads.catchUpWithMemory(); err != nil {
		return err
	}
	request, err := s.newWriteRequest(s.client.Head(), open)
	if err != nil {
		return err
	}
	request.limit = t.writeLimit(request.body)
	var replies []writeReply
	var heard []delivery
	for r, d := range t.withLateReplies(ctx, request, s.deliver(ctx, t, e, request)) {
		if d.err == nil {
			replies = append(replies, writeReply{r, d})
			turn, cancel := context.WithTimeout(ctx, request.limit)
			d.err = s.takeReceipts(turn, d, r.floor, r.writes)
			cancel()
		} else {
			noteLoss(d, open)
			for _, w := range open {
				w.metOverload = w.metOverload || hasCode(d.err, api.CodeBusy)
			}
		}
		if d.to == e && transport.IsTimeout(d.err) {
			t.timeouts++
		}
		if fatal(d.err) {
			t.fail(d.to, d.err)
			for _, w := range open {
				w.doubt = true // the other request may yet land
			}
			return d.err
		}
		if r == request {
			heard = append(heard, d)
		}
		if firstOpen(open) == nil { // a receipt stands, whatever the other request does
			break
		}
	}
	// A refusal speaks for one request, so it counts only once the other has ended too.
	for _, r := range replies {
		s.takeRefusals(ctx, t, r.reply, r.request.writes)
	}
	if !slices.ContainsFunc(heard, func(d delivery) bool { return d.to == e }) {
		t.fail(e, errOvertaken)
	}
	for _, d := range heard {
		if d.err != nil {
			t.fail(d.to, d.err)
			continue
		}
		t.succeed(d.to)
		if w := firstOpen(open); w != nil {
			// It works, but cannot take writes just now, which is no reason to shun it.
			t.failed = append(t.failed, failure{d.to, w.last})
		}
	}
	return nil
}

// writeLimit is how long a request with body may take. The time to upload doubles with each request
// that ran out of time, and the rest with each round of them, so that no link is too slow.
func (t *failover) writeLimit(body []byte) time.Duration {
	const most = 10 // doublings
	rounds := t.timeouts / len(*t.client.replicas.list.Load())
	return writeAttempt<<min(rounds, most) + uploadTime(body)<<min(t.timeouts, most)
}

func firstOpen(writes []*write) *write {
	for _, w := range writes {
		if !w.settled() {
			return w
		}
	}
	return nil
}

// noteLoss puts the writes in doubt, if a request that failed may have landed.
func noteLoss(d delivery, writes []*write) {
	if changedNothing(d.err) && !d.mayBeResent {
		return
	}
	for i, w := range writes {
		if d.late != nil {
			w.late = append(w.late, lateWrite{d.late, i})
		} else {
			w.doubt = true
		}
		w.last = fmt.Errorf("%s: %w", d.to.URL, d.err)
	}
}

// takeReceipts settles the writes that a reply proves saved, and puts in doubt
// the others that it does not refuse. An error is the replica's fault.
func (s *sender) takeReceipts(ctx context.Context, d delivery, floor *Head, writes []*write) (err error) {
	var head *Head
	if slices.ContainsFunc(d.reply.Results, func(r api.Result) bool { return r.Outcome == api.Saved }) {
		head, err = s.headOfReceipts(ctx, d, floor)
	}
	headErr := err
	for i, w := range writes {
		switch r := d.reply.Results[i]; {
		case w.settled():
		case r.Outcome == api.Refused:
			w.doubt = w.doubt || r.Retry && d.mayBeResent
		case r.Outcome != api.Saved:
			w.doubt = true
			w.last = reasonOf(r)
		case headErr != nil:
			w.doubt = true
			w.last = headErr
		default:
			w.last = s.settle(w, head, r)
			if w.last != nil {
				w.doubt = true
				err = w.last
			}
		}
	}
	return err
}

// headOfReceipts returns the head that a reply names. Its replica may have frozen just
// after it answered, so the others are asked in turn while that one is silent.
func (s *sender) headOfReceipts(ctx context.Context, d delivery, floor *Head) (*Head, error) {
	asked := failover{client: s.client, began: time.Now()}
	for from := d.to; ; {
		turn, cancel := context.WithTimeout(ctx, lateAfter) // the fetch itself goes on
		head, err := s.client.heads.resolve(turn, from, floor, d.reply.Checkpoint, 0)
		silent := turn.Err() != nil && errors.Is(err, turn.Err())
		cancel()
		if err == nil || fatal(err) || ctx.Err() != nil || from == d.to && !silent {
			return head, err
		}
		asked.failed = append(asked.failed, failure{replica: from})
		if from = asked.next(); from == nil {
			from, asked.failed = d.to, nil
		}
	}
}

// takeRefusals ends the writes that a reply refuses, unless another try may pass.
func (s *sender) takeRefusals(ctx context.Context, t *failover, reply api.SubmitReply, writes []*write) {
	for i, w := range writes {
		r := reply.Results[i]
		if w.settled() || r.Outcome != api.Refused {
			continue
		}
		w.last, w.metOverload = reasonOf(r), w.metOverload || r.Busy
		switch {
		case r.Retry && r.Busy && !w.mayHaveLanded(): // asking again at once would feed the overload
			s.giveUp(w, w.last, true)
		case r.Retry:
			t.turnedAway = true
			s.client.replicas.forgetWhoIsAwake()
		case r.Final && s.outlived(ctx, w.change):
			w.doubt, w.late = false, nil
			s.doubtful.Delete(w.id)
			s.giveUp(w, w.last, false)
		default:
			s.giveUp(w, w.last, false)
			if unknown, ok := errors.AsType[*UnknownError](w.result.Err); ok {
				unknown.Refused = true
			}
		}
	}
}

func reasonOf(r api.Result) error {
	reason := errors.New(cmp.Or(transport.Printable(r.Reason), "the replica gave no reason"))
	if r.Busy {
		return busyError{reason}
	}
	return reason
}

// A writeRequest is some writes, ready to be sent to any replica.
type writeRequest struct {
	client       *Client
	writes       []*write
	floor        *Head
	query        string
	changes      []api.Submission
	body         []byte
	hasDocuments bool
	inDoubt      bool          // even a busy replica may have a receipt
	limit        time.Duration // on each request
}

func (s *sender) newWriteRequest(floor *Head, writes []*write) (r *writeRequest, err error) {
	r = &writeRequest{client: s.client, writes: slices.Clone(writes), floor: floor, query: "?" + floor.floor(), changes: make([]api.Submission, len(writes))}
	for i, w := range writes {
		r.changes[i] = w.wire
		r.inDoubt = r.inDoubt || w.mayHaveLanded()
		r.hasDocuments = r.hasDocuments || len(w.wire.Documents) > 0
	}
	r.body, err = json.Marshal(api.SubmitRequest{Changes: r.changes})
	return r, err
}

func (r *writeRequest) post(ctx context.Context, e *endpoint) delivery {
	if e.stalled.Load() {
		if d, answered := r.enquire(ctx, e); answered {
			return d
		}
	}
	pool := e.Writes
	if r.hasDocuments {
		pool = e.Documents
		asking, cancel := context.WithTimeout(ctx, r.limit)
		defer cancel()
		if err := r.client.admit(asking, e); err != nil {
			return delivery{to: e, err: enquiryError{err}}
		}
	}
	if refusals := e.load.refusals(len(r.changes)); refusals != nil && !r.inDoubt {
		return delivery{to: e, reply: api.SubmitReply{Results: refusals}}
	}
	submit := func(limit time.Duration) delivery {
		d := r.exchange(ctx, limit, e, pool, api.PathSubmit, r.body)
		d.mayBeResent = transport.Resends && !transport.IsUnsent(d.err)
		if d.err == nil && len(d.reply.Results) != len(r.changes) {
			d.err = fmt.Errorf("it gave %d results for %d changes", len(d.reply.Results), len(r.changes))
		}
		return d
	}
	return e.load.during(func() delivery {
		return withinTurn(r.turn(ctx), e, func(limit time.Duration) delivery { return submit(limit + r.slowestUpload()) })
	})
}

// slowestUpload is how long the request may be on its way.
func (r *writeRequest) slowestUpload() time.Duration { return fetch.FairTime(int64(len(r.body))) }

// turn is how long one replica gets before the next is sent the request too. Buffers on the way hide how far an
// upload has come, and a second would take half of the link from it. So documents may take half of the time that is left.
func (r *writeRequest) turn(ctx context.Context) time.Duration {
	if !r.hasDocuments {
		return r.limit
	}
	return max(r.limit, min(r.slowestUpload(), time.Until(transport.Deadline(ctx, 0))/2))
}

func (r *writeRequest) exchange(ctx context.Context, limit time.Duration, e *endpoint, pool *transport.Pool, path string, body []byte) delivery {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	d := delivery{to: e}
	reply, err := e.PostOn(ctx, pool, path+r.query, body)
	if err == nil {
		err = transport.DecodeReply(reply, &d.reply)
	}
	if err == nil {
		e.noteHeard(d.reply.Stalled)
	}
	d.err = err
	return d
}
