package densewire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/dense"
)

// preludesInMemory is enough for readers that work on neighbouring strides. Each takes tens of megabytes.
const preludesInMemory = 3

var errWide = errors.New("the link is too wide for the dense coding")

type readPrelude struct {
	File
	*dense.Prelude
}

// prelude returns a prelude from memory, from the folder, or from one of its holders.
func (c *Client) prelude(ctx context.Context, f File, holders []*node) (*dense.Prelude, error) {
	if p := c.inMemory(f); p != nil {
		return p, nil
	}
	if err := c.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.loading.Release(1)
	if p := c.inMemory(f); p != nil {
		return p, nil
	}
	b, err := c.dir.prelude(f)
	if err != nil {
		if b, err = c.download(ctx, f, holders); err != nil {
			return nil, err
		}
		c.dir.putPrelude(f, b)
	}
	if !c.IsOfUse() { // as that download may have shown
		return nil, errWide
	}
	p, err := dense.ReadPrelude(b)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errFalseForm, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.preludes = append(slices.Delete(c.preludes, 0, max(0, len(c.preludes)+1-preludesInMemory)), readPrelude{f, p})
	return p, nil
}

func (c *Client) inMemory(f File) *dense.Prelude {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.preludes, func(p readPrelude) bool { return p.File == f })
	if i < 0 {
		return nil
	}
	p := c.preludes[i]
	c.preludes = append(slices.Delete(c.preludes, i, i+1), p)
	return p.Prelude
}

// downloadInTurn is download once the link has room.
func (c *Client) downloadInTurn(ctx context.Context, rank uint64, f File, holders []*node) ([]byte, error) {
	done, err := holders[0].route.Queue(ctx, rank, int(f.Length))
	if err != nil {
		return nil, err
	}
	defer done()
	if !c.IsOfUse() { // More is known after the wait.
		return nil, errWide
	}
	return c.download(ctx, f, holders)
}

// download returns a file's true bytes, and bars each node that sent others.
func (c *Client) download(ctx context.Context, f File, holders []*node) ([]byte, error) {
	var mixed []part
	for asked := holders; ; {
		b, parts, err := downloadOnce(ctx, f, c.unbarred(asked))
		switch {
		case err != nil && len(asked) < len(holders) && ctx.Err() == nil:
			holders = slices.DeleteFunc(slices.Clone(holders), func(n *node) bool { return n == asked[0] })
			asked = holders
		case err != nil:
			return nil, err
		case FileOf(b) == f:
			for _, p := range mixed {
				if !bytes.HasPrefix(b[p.from:], p.bytes) {
					c.bar(p.node)
				}
			}
			return b, nil
		case len(parts) == 1:
			c.bar(parts[0].node)
			asked = holders
		default: // Only the true bytes will show whose part was false. So one node is asked for all of it.
			mixed, asked = parts, []*node{parts[0].node}
		}
	}
}

// A part is what one node sent of a file.
type part struct {
	node  *node
	from  int
	bytes []byte
}

func downloadOnce(ctx context.Context, f File, holders []*node) (b []byte, parts []part, _ error) {
	b = make([]byte, f.Length)
	var offers []fetch.Offer
	for _, n := range holders {
		open := func(ctx context.Context, from int) (io.ReadCloser, error) {
			return fetch.Open(ctx, n.client, fmt.Sprintf("%s%s%s?%s=%d", n.url, FilesPath, f.Name(), FromParameter, from))
		}
		offers = append(offers, fetch.Offer{Route: n.route, Length: len(b), Open: func(ctx context.Context, from int) (io.ReadCloser, error) {
			if last := len(parts) - 1; last >= 0 && parts[last].from == from {
				parts = parts[:last]
			} else if last >= 0 {
				parts[last].bytes = b[parts[last].from:from]
			}
			parts = append(parts, part{n, from, b[from:]})
			return fetch.Resuming(ctx, from, len(b), open)
		}})
	}
	_, err := fetch.Download(ctx, b, offers)
	return b, parts, err
}
