package client

import (
	"context"
	"encoding/json"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
)

// A replica can freeze just after it has answered a probe, and a change that it was given is then in
// doubt. So a replica that says it is stalled is not given the change. It gets an enquiry, which it
// answers as it would the change, and never passes on. The loss of an enquiry leaves no doubt.

// An enquiryError means that a replica was only asked about the writes, and did not answer.
type enquiryError struct{ error }

func (e enquiryError) Unwrap() error { return e.error }

// enquire returns what e would answer to the writes, unless it has to be given them.
func (r *writeRequest) enquire(ctx context.Context, e *endpoint) (d delivery, answered bool) {
	request := api.SubmitRequest{Changes: make([]api.Submission, len(r.changes))}
	for i, change := range r.changes {
		request.Changes[i].Entry = change.Entry // documents matter only to a leader that takes the change
	}
	body, err := json.Marshal(request)
	if err != nil {
		return delivery{}, false
	}
	d = r.exchange(ctx, r.limit, e, e.Writes, api.PathEnquire, body)
	if d.err != nil && (transport.IsTimeout(d.err) || ctx.Err() != nil) {
		d.err = enquiryError{d.err}
		return d, true
	}
	// A failure must not keep the writes back for good: the replica may have
	// gone back to an earlier release, or be behind a proxy that bars the path.
	return d, d.err == nil && len(d.reply.Results) == len(r.changes)
}
