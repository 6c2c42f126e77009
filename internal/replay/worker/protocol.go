// Package worker spreads an audit's replay over several machines.
package worker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/sig"
)

// The version in the paths covers the formats of segments and entries too.
// Messages are in package gob's encoding.
const (
	prefix    = "/worker/v2/"
	helloPath = prefix + "hello" // answered with the number of cores
)

const (
	// maxBody bounds a chunk or a hand, compressed or not. A log with a larger
	// one is replayed by the auditor alone.
	maxBody = 512 << 20
	// window is how many chunks a worker holds hands for, ahead of its replay.
	window     = 256
	maxWorkers = 128
)

// remote calls one worker.
type remote struct {
	peer.Member
	http *http.Client
}

func dial(key *sig.PrivateKey, to peer.Member) (*remote, error) {
	client, err := peer.NewClient(key, to)
	if err != nil {
		return nil, err
	}
	connect := func(ctx context.Context, _, _ string) (net.Conn, error) { return client.Dial(ctx) }
	return &remote{to, direct.New(direct.Options{DialTLS: connect, IdlePerHost: window, WriteBuffer: 64 << 10})}, nil
}

// failure is an error that one worker is taken to have caused.
type failure struct {
	worker peer.Member
	cause  error
}

func (f *failure) Error() string {
	return fmt.Sprintf("the worker at %s failed: %v", f.worker.Addr, f.cause)
}
func (f *failure) Unwrap() error { return f.cause }

// call posts the parts of a body, which are not read after it returns, and
// hands the reply to read.
func (r *remote) call(ctx context.Context, path string, read func(io.Reader) error, parts ...[]byte) error {
	if err := r.post(ctx, path, read, parts); err != nil {
		return &failure{r.Member, err}
	}
	return nil
}

func (r *remote) post(ctx context.Context, path string, read func(io.Reader) error, parts [][]byte) error {
	body := &parcel{parts: slices.Clone(parts)} // reading consumes the list
	defer body.Close()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.Addr+path, body)
	if err != nil {
		return err
	}
	for _, part := range parts {
		req.ContentLength += int64(len(part))
	}
	resp, err := r.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 500))
		return fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(reason))
	}
	if read != nil {
		return read(resp.Body)
	}
	return nil
}

// parcel is a request's body. The transport may go on reading one after a call
// has failed, when its memory is in use again, so Close cuts it off.
type parcel struct {
	mu    sync.Mutex
	parts net.Buffers
}

func (p *parcel) Read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.parts.Read(b)
}

func (p *parcel) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.parts = nil
	return nil
}
