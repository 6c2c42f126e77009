package traffic

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/faults/relay"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/state"
)

// lateReply is how long a tap listens for a reply that its client has given up on.
const lateReply = 15 * time.Second

// A Meddler stands between a tap and its clients. Calling honest passes a call
// to the replica and records it. A nil reply is a broken connection.
type Meddler func(call *relay.Call, honest func(*relay.Call) *relay.Reply) *relay.Reply

// A Tap records what one replica is sent and what it replies.
type Tap struct {
	replica, url string
	recorder     *promises.Recorder
	meddler      atomic.Pointer[Meddler]

	stop  func() error
	calls sync.RWMutex // read-locked by each call under way
}

func newTap(replica string, recorder *promises.Recorder) (*Tap, error) {
	t := &Tap{replica: replica, recorder: recorder}
	t.Meddle(nil)
	address, stop, err := relay.Serve(func(call *relay.Call) *relay.Reply {
		t.calls.RLock()
		defer t.calls.RUnlock()
		if meddle := *t.meddler.Load(); meddle != nil {
			return meddle(call, t.pass)
		}
		return t.pass(call)
	})
	t.url, t.stop = "http://"+address, stop
	return t, err
}

// Meddle puts m in the way of every call, until it is called with nil.
func (t *Tap) Meddle(m Meddler) { t.meddler.Store(&m) }

func (t *Tap) close() {
	_ = t.stop() // A second close has nothing to do.
	t.calls.Lock()
	defer t.calls.Unlock()
}

func (t *Tap) pass(call *relay.Call) *relay.Reply {
	ctx, cancel := context.WithTimeout(context.Background(), lateReply)
	defer cancel()
	began := t.recorder.Now()
	reply, err := call.Forward(ctx, t.replica)
	switch {
	case relay.Unsent(err):
		// The client must learn, as it would without a tap, that nothing was sent.
		body, _ := json.Marshal(api.Error{Code: api.CodeBusy, Message: err.Error()})
		return &relay.Reply{Status: http.StatusTooManyRequests, Body: body}
	case call.URL.Path == api.PathSubmit:
		t.noteSubmit(t.recorder.Since(began), call, reply)
	case err != nil || reply.Status != http.StatusOK:
	case call.URL.Path == api.PathEnquire && hasResults(reply): // they are held to the same promises
		t.noteSubmit(t.recorder.Since(began), call, reply)
	case call.URL.Path == api.PathLookup:
		t.noteLookup(call, reply)
	case call.URL.Path == api.PathHead:
		t.noteHead(reply)
	}
	return reply
}

// hasResults reports whether the reply to an enquiry says anything but "submit them".
func hasResults(reply *relay.Reply) bool {
	var said api.SubmitReply
	return json.Unmarshal(reply.Body, &said) != nil || len(said.Results) > 0
}

func (t *Tap) garbled(what string, err error) {
	t.recorder.Saw(promises.P2, "the honest replica %s sent %s that cannot be read (%v)", t.replica, what, err)
}

func (t *Tap) noteSubmit(span promises.Span, call *relay.Call, reply *relay.Reply) {
	var request api.SubmitRequest
	if json.Unmarshal(call.Body, &request) != nil {
		return
	}
	var said api.SubmitReply
	var failure api.Error
	otherwise := api.Result{Outcome: api.Unknown}
	if reply != nil && reply.Status == http.StatusOK {
		if err := json.Unmarshal(reply.Body, &said); err != nil || len(said.Results) != len(request.Changes) {
			t.garbled("results", err)
		}
	} else if reply != nil && json.Unmarshal(reply.Body, &failure) == nil && failure.Code != api.CodeInternal {
		otherwise = api.Result{Outcome: api.Refused, Reason: failure.Message, Retry: true}
	}
	t.recorder.With(func(r *promises.Record) {
		for i, change := range request.Changes {
			s := promises.Submission{Span: span, Replica: t.replica, Entry: change.Entry, Result: otherwise, Checkpoint: said.Checkpoint}
			if i < len(said.Results) {
				s.Result = said.Results[i]
			}
			r.Submissions = append(r.Submissions, s)
		}
	})
}

func (t *Tap) noteLookup(call *relay.Call, reply *relay.Reply) {
	query, err := state.ParseQuery(call.URL.Query().Get("q"))
	if err != nil {
		return
	}
	floor, _ := checkpoint.ParseNumber(call.URL.Query().Get("min")) // A new client has none.
	answer, err := api.ParseAnswer(reply.Body)
	var proof []byte
	if err == nil {
		proof, err = answer.NextProof()
	}
	if err != nil {
		t.garbled("an answer", err)
		return
	}
	t.recorder.With(func(r *promises.Record) {
		r.Lookups = append(r.Lookups, promises.Lookup{
			Replica:    t.replica,
			Query:      query.Range,
			Min:        floor,
			Checkpoint: answer.Checkpoint,
			Proof:      proof,
		})
	})
}

func (t *Tap) noteHead(reply *relay.Reply) {
	var head api.Head
	if err := json.Unmarshal(reply.Body, &head); err != nil || head.Checkpoint == nil {
		t.garbled("a head", err)
		return
	}
	t.recorder.With(func(r *promises.Record) {
		r.Served = append(r.Served, promises.Served{Replica: t.replica, Head: r.AddHead(head)})
	})
}
