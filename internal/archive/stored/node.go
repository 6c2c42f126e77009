package stored

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/link"
)

// A node is a server with a Handler. One of an older release seems to hold nothing.
type node struct {
	url    string
	client *http.Client
}

// Node returns the source at a node's base URL. The client should keep Parallel
// idle connections to a host.
func Node(url string, client *http.Client) *Source {
	s := newSource(node{strings.TrimSuffix(url, "/") + Path, client}, true)
	s.device, s.route = url, link.RouteOf(client)
	return s
}

// get lets read take what it needs of a reply, so that a flood costs nothing.
func (d node) get(ctx context.Context, resource string, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, d.url+resource, nil)
	if err != nil {
		return err
	}
	resp, err := d.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return read(resp.Body)
	}
	_, _ = io.CopyN(io.Discard, resp.Body, 4096) // to keep the connection
	if resp.StatusCode == http.StatusNotFound {
		return segment.ErrAbsent
	}
	return fmt.Errorf("%s answered %d", req.URL, resp.StatusCode)
}

func (d node) index(ctx context.Context, n uint64) (x *segment.Index, err error) {
	err = d.get(ctx, indexName(n), func(body io.Reader) error {
		x, err = segment.ReadIndex(body)
		return err
	})
	return x, err
}

func (d node) read(ctx context.Context, name string, at segment.Extent, buf []byte) ([]byte, error) {
	buf = buf[:at.Length:at.Length]
	return buf, d.get(ctx, fmt.Sprintf("%s?at=%d&length=%d", name, at.Offset, at.Length), func(body io.Reader) error {
		_, err := io.ReadFull(body, buf)
		return err
	})
}
