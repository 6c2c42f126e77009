package worker

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A watchedTransport reads a worker's disks. A read may take any time while the worker
// shows that it is alive, and fails soon if it does not.
type watchedTransport struct {
	*member
	// Before silentUntil, reads fail at once.
	silentUntil atomic.Pointer[time.Time]
}

func (t *watchedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if until := t.silentUntil.Load(); until != nil && time.Now().Before(*until) {
		return nil, errQuiet
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	go t.watch(ctx, cancel)
	resp, err := t.http.Transport.RoundTrip(req.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	resp.Body = watchedBody{resp.Body, cancel}
	return resp, nil
}

func (t *watchedTransport) watch(ctx context.Context, cancel context.CancelCauseFunc) {
	for sleep.For(ctx, beatEvery) {
		pinging, stop := context.WithTimeout(ctx, quietTime+time.Second)
		_, err := t.call(pinging, pingPath, nil)
		stop()
		if err != nil && ctx.Err() == nil {
			t.silentUntil.Store(new(time.Now().Add(deadTime)))
			cancel(errQuiet)
		}
	}
}

type watchedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// ungreeted stands for a worker that never said what disks it has.
type ungreeted struct{}

func (ungreeted) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("it did not answer: start it, or leave out its --worker")
}
