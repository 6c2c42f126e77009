package mirror

import (
	"bytes"
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/witness/gate"
)

func (p *Pusher) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	reply, err := p.send(ctx, path, body)
	return reply, refusal(err)
}

// sendWhole makes one call of the present round.
func (p *Pusher) sendWhole(ctx context.Context, path string, body []byte) ([]byte, error) {
	return p.call(ctx, path, body, p.slack)
}

// call makes one call. It is safe beside a later push.
func (p *Pusher) call(ctx context.Context, path string, body []byte, slack time.Duration) ([]byte, error) {
	usual := callTimeout + slack + time.Duration(len(body)/slowestLink)*time.Second
	return retry.Beside(ctx, usual, func(ctx context.Context) ([]byte, error) { return p.remote.PostUnlimited(ctx, path, body) })
}

// refusal gives a reply other than 200 the form of a witness's.
func refusal(err error) error {
	reply, ok := errors.AsType[*fetch.StatusError](err)
	if !ok {
		return err
	}
	at, _ := checkpoint.ParseSize(string(bytes.TrimSpace(reply.Body)))
	return &gate.Refusal{Status: reply.Code, Reason: reply.Error(), At: at}
}
