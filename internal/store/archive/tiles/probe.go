package tiles

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// heldPath is among the tiles, since it costs a node what an entry bundle does, and takes the same turns.
	heldPath  = "tile/held/"
	heldReply = "held\n"
)

// held says whether the log has a block whole. A node's log checks all that it reads.
func (h handler) held(w http.ResponseWriter, r *http.Request) {
	n, err := strconv.ParseUint(r.PathValue("block"), 10, 64)
	if err != nil || n >= logstore.MaxSize/segment.BlockSize {
		http.Error(w, "no such block", http.StatusNotFound)
		return
	}
	if _, err := cut(h.log, n*segment.BlockSize, segment.BlockSize, 0); err != nil {
		refuse(w, err)
		return
	}
	reply(w, "text/plain; charset=utf-8", "no-store", []byte(heldReply))
}

// Probe has a node check all of a whole chunk. That finds what an honest node has lost, with no download.
func (c *Client) Probe(chunk uint64) error {
	return c.eachPart(chunk, segment.BlockSize, func(ctx context.Context, n uint64) error {
		body, err := c.get(ctx, fmt.Sprint(heldPath, n), int64(len(heldReply)))
		if fetch.IsAbsent(err) || fetch.StatusOf(err) == http.StatusForbidden || err == nil && string(body) != heldReply {
			return errors.ErrUnsupported
		}
		return err
	})
}

// eachPart asks about each run of so many entries in a chunk, by its number in the log, until one fails.
func (c *Client) eachPart(chunk, entries uint64, ask func(ctx context.Context, n uint64) error) error {
	parts := segment.ChunkSize / entries
	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(Parallel)
	for n := chunk * parts; n < (chunk+1)*parts; n++ {
		group.Go(func() error { return ask(ctx, n) })
	}
	return group.Wait()
}
