package statesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meridian.example/cadastre/state"
)

var (
	// ErrNotServed reports a node that lets nobody fetch its state in parts.
	ErrNotServed = errors.New("it does not serve its state in parts")
	// ErrMovedOn means that a fetch can go on with a new offer.
	ErrMovedOn = errors.New("it no longer keeps the state that it offered")
	errSilent  = fmt.Errorf("it has sent nothing for %s", patience)
)

const (
	// patience is how long a source may send nothing at all. One reply may take longer, since many share the link.
	patience = 15 * time.Second
	maxOffer = 16 << 20
)

// A Source is a node with a [Server]. Nothing that it sends is believed.
type Source struct {
	// URL is the node's, without [Path].
	URL    string
	Client *http.Client
}

// Offer has the source keep its state, and returns what it gives as proof of that state's root.
func (s Source) Offer(ctx context.Context) ([]byte, error) {
	ctx, heard, stop := whileHeard(ctx)
	defer stop()
	return s.post(ctx, offerPath, nil, maxOffer, heard)
}

// Fetch has f get the state of the latest offer, whose root the caller has verified.
func (s Source) Fetch(ctx context.Context, f *state.Fetcher, root [32]byte) (*state.State, error) {
	ctx, heard, stop := whileHeard(ctx)
	defer stop()
	return f.Fetch(ctx, root, func(ctx context.Context, request []byte, limit int) ([]byte, error) {
		return s.post(ctx, partsPath+"?root="+rootText(root), request, limit, heard)
	})
}

// whileHeard returns a context that ends once nothing has been written to heard for as long as patience.
func whileHeard(ctx context.Context) (_ context.Context, heard io.Writer, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(patience, func() { cancel(errSilent) })
	return ctx, silenceTimer{silence}, func() {
		silence.Stop()
		cancel(nil)
	}
}

type silenceTimer struct{ *time.Timer }

func (t silenceTimer) Write(b []byte) (int, error) {
	t.Reset(patience)
	return len(b), nil
}

func (s Source) post(ctx context.Context, path string, body []byte, limit int, heard io.Writer) (_ []byte, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the state of %s: %w", s.URL, cmp.Or(context.Cause(ctx), err))
		}
	}()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := s.Client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return io.ReadAll(io.TeeReader(http.MaxBytesReader(nil, resp.Body, int64(limit)), heard))
	case http.StatusNotFound:
		return nil, ErrNotServed
	case http.StatusGone:
		return nil, ErrMovedOn
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 256)) // the status says enough
	return nil, fmt.Errorf("status %d: %q", resp.StatusCode, bytes.TrimSpace(reason))
}
