package stored

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A node is a server with a Handler. One that serves only tiles seems to hold nothing.
type node struct {
	url    string
	client *http.Client
}

// Node returns the source at a node's base URL. The client should keep Parallel
// idle connections to a host.
func Node(url string, client *http.Client) *Source {
	s := newSource(node{strings.TrimSuffix(url, "/") + Path, client}, true)
	s.device, s.route = url, fetch.RouteOf(client)
	return s
}

func (d node) open(ctx context.Context, resource string) (io.ReadCloser, error) {
	body, err := fetch.Open(ctx, d.client, d.url+resource)
	if fetch.IsAbsent(err) {
		return nil, segment.ErrAbsent
	}
	return body, err
}

// openRange returns the bytes of an extent of a file, from an offset within the extent.
func (d node) openRange(ctx context.Context, name string, at segment.Extent, from int) (io.ReadCloser, error) {
	return fetch.Resuming(ctx, from, at.Length, func(ctx context.Context, from int) (io.ReadCloser, error) {
		return d.open(ctx, fmt.Sprintf("%s?at=%d&length=%d", name, at.Offset+int64(from), at.Length-from))
	})
}

// offer returns some bytes of segment n at a node that has a route.
func (s *Source) offer(n uint64, at segment.Extent) fetch.Offer {
	return fetch.Offer{Route: s.route, Length: at.Length, Open: func(ctx context.Context, from int) (io.ReadCloser, error) {
		return s.files.(node).openRange(ctx, segment.Name(n), at, from)
	}}
}

// index, like read, takes only what it needs of the reply, so that a flood costs nothing.
func (d node) index(ctx context.Context, n uint64) (*segment.Index, error) {
	body, err := d.open(ctx, indexName(n))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return segment.ReadIndex(body)
}

func (d node) read(ctx context.Context, name string, at segment.Extent, buf []byte) ([]byte, error) {
	body, err := d.openRange(ctx, name, at, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	buf = buf[:at.Length:at.Length]
	_, err = io.ReadFull(body, buf)
	return buf, err
}
