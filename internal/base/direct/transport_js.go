package direct

import (
	"context"
	"io"
	"net/http"
	"net/url"
)

// A Transport is an http.RoundTripper over the browser's fetch. It sends and fetches
// documents over plain HTTP only within this machine.
type Transport struct{}

// NewTransport returns a Transport. The browser makes the connections, so no option applies.
func NewTransport(Options) *Transport { return new(Transport) }

// CheckPrivate says why documents may not go to a URL. A page cannot see where a name leads, so only the spelling counts.
func CheckPrivate(u *url.URL) error {
	if u.Scheme == "https" || IsLoopbackHost(u.Hostname()) {
		return nil
	}
	return exposed(u.Host)
}

// RoundTrip implements http.RoundTripper. A redirect fails, since a browser shows no page one.
func (*Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if err := CheckPrivate(req.URL); err != nil && CarriesDocuments(req.URL.Path) {
		return nil, err
	}
	ctx := req.Context()
	req = req.Clone(ctx)
	req.Header.Set("js.fetch:redirect", "error")
	req.Header.Set("js.fetch:credentials", "omit")
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	// The browser has decoded the body, and does not say so to another origin. The length is that before.
	resp.ContentLength = -1
	resp.Header.Del("Content-Length")
	resp.Header.Del("Content-Encoding")
	body := resp.Body
	resp.Body = &cancellableBody{body, ctx, context.AfterFunc(ctx, func() { _ = body.Close() })} // which cannot fail
	return resp, nil
}

// CloseIdleConnections is what [http.Client.CloseIdleConnections] calls.
func (*Transport) CloseIdleConnections() {}

// A cancellableBody ends with its request's context. Package net/http heeds that only until the header has come.
type cancellableBody struct {
	io.ReadCloser
	ctx  context.Context
	stop func() bool
}

func (b *cancellableBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && b.ctx.Err() != nil { // A stream that is cancelled ends as if it were whole.
		err = context.Cause(b.ctx)
	}
	return n, err
}

func (b *cancellableBody) Close() error {
	b.stop()
	return b.ReadCloser.Close()
}

// ThroughBreaks returns ctx. A page makes no long reading.
func ThroughBreaks(ctx context.Context) context.Context { return ctx }
