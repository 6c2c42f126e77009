package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// What is asked of a node is found, absent or unread. It is absent only if the node says so. Any other
// failure, a timeout or a 503 as much as a broken connection, says nothing of what the node holds.

// A StatusError is a reply other than 200.
type StatusError struct {
	URL  string
	Code int
	Body []byte
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s answered %d: %.300q", e.URL, e.Code, bytes.TrimSpace(e.Body))
}

// StatusOf returns the code of a StatusError, or 0 if no server answered.
func StatusOf(err error) int {
	if reply, ok := errors.AsType[*StatusError](err); ok {
		return reply.Code
	}
	return 0
}

// IsAbsent reports whether an error is a node's word that it has no such thing.
func IsAbsent(err error) bool { return StatusOf(err) == http.StatusNotFound }

// Refusal returns nil for a reply of 200. It closes any other, and returns its *StatusError.
func Refusal(resp *http.Response) error {
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
	return &StatusError{resp.Request.URL.String(), resp.StatusCode, body}
}

// Open returns the body of a reply of 200 to a GET.
func Open(ctx context.Context, client *http.Client, url string) (io.ReadCloser, error) {
	return send(ctx, client, http.MethodGet, url, nil)
}

// Post is Open for a question that needs a body.
func Post(ctx context.Context, client *http.Client, url string, body io.Reader) (io.ReadCloser, error) {
	return send(ctx, client, http.MethodPost, url, body)
}

func send(ctx context.Context, client *http.Client, method, url string, body io.Reader) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	resp.Request = req // not every transport sets it
	if err := Refusal(resp); err != nil {
		return nil, err
	}
	return resp.Body, nil
}
