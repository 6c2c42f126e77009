package densewire

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
)

// wideLink is the bytes a second above which decoding takes longer than the bytes that it saves. It is 150 Mbit/s.
const wideLink = 150e6 / 8

// mostDecoding bounds the memory of the chunks that are being decoded. That many keep up with any narrow link.
const mostDecoding = 4

// A Client fetches dense forms from the nodes on one link. It is safe for concurrent use, and needs no closing.
type Client struct {
	dir      folder
	nodes    []*node
	decoding *semaphore.Weighted
	// loading is held to get a prelude that is not in memory.
	loading *semaphore.Weighted

	mu       sync.Mutex
	preludes []readPrelude // the most recently used last
	// listEnded is closed and replaced whenever a listing has.
	listEnded chan struct{}
}

// A node is a server that may have dense forms. Its client's lock guards the fields that change.
type node struct {
	url    string
	client *http.Client
	route  *fetch.Route

	lists map[string]*listing
	// isLate says that its last list was, and isBarred that it has sent something false.
	isLate, isBarred bool
}

// NewClient returns a client with no nodes. In dir, which it makes if need be, it keeps what the next client must not fetch again.
func NewClient(dir string) *Client {
	return &Client{
		dir: folder(dir), loading: semaphore.NewWeighted(1), listEnded: make(chan struct{}),
		decoding: semaphore.NewWeighted(int64(min(mostDecoding, runtime.GOMAXPROCS(0)))),
	}
}

// Add names a node, before the first use. It is left out unless its client is from fetch.NewRoute.
func (c *Client) Add(url string, client *http.Client) {
	if route := fetch.RouteOf(client); route != nil {
		c.nodes = append(c.nodes, &node{url: strings.TrimSuffix(url, "/"), client: client, route: route, lists: map[string]*listing{}})
	}
}

// IsOfUse reports false if there is no node, or the link has shown itself to be wide.
func (c *Client) IsOfUse() bool { return len(c.nodes) > 0 && !c.nodes[0].route.IsWiderThan(wideLink) }

// Chunk shows use the entries of the nth chunk, which have this root, or reports false.
func (c *Client) Chunk(ctx context.Context, n uint64, root merkle.Hash, use func(entries [][]byte)) bool {
	return c.get(ctx, n, ListOfChunk(n), root, func(prelude *dense.Prelude, coded []byte) bool {
		entries, err := prelude.DecodeChunk(n*segment.ChunkSize, segment.ChunkSize, coded)
		if err != nil || merkle.RootOf(entries, 0, nil) != root {
			return false
		}
		use(entries)
		return true
	})
}

// Piece returns a piece from a base's list, checked, or nil. Those of a lower rank cross the link first.
func (c *Client) Piece(ctx context.Context, rank uint64, list string, p bases.Piece) (plain []byte) {
	c.get(ctx, rank, list, p.Hash, func(prelude *dense.Prelude, coded []byte) bool {
		decoded, err := prelude.DecodePiece(p.Length, coded)
		if err == nil && p.Check(decoded) == nil {
			plain = decoded
		}
		return plain != nil
	})
	return plain
}

// errFalseForm says that the files are those of a form, and do not give what its list said.
var errFalseForm = errors.New("a dense form is false")

func (c *Client) get(ctx context.Context, rank uint64, list string, plain [32]byte, accept func(*dense.Prelude, []byte) bool) bool {
	if !c.IsOfUse() {
		return false
	}
	form, holders := c.find(ctx, list, plain)
	if holders == nil {
		return false
	}
	err := c.take(ctx, rank, form, holders, accept)
	switch {
	case errors.Is(err, errFalseForm):
		c.bar(holders...)
	case err != nil && ctx.Err() == nil && !errors.Is(err, errWide):
		c.setAside(list, holders)
	}
	return err == nil
}

func (c *Client) take(ctx context.Context, rank uint64, form Form, holders []*node, accept func(*dense.Prelude, []byte) bool) error {
	prelude, err := c.prelude(ctx, form.Prelude, holders)
	if err != nil {
		return err
	}
	coded, err := c.downloadInTurn(ctx, rank, form.Coded, holders)
	if err != nil {
		return err
	}
	if err := c.decoding.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.decoding.Release(1)
	if !accept(prelude, coded) {
		return errFalseForm
	}
	return nil
}

// bar ends the use of some nodes' dense forms. Their stored forms may be sound, so nobody else is told.
func (c *Client) bar(nodes ...*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.isBarred = true
		c.dir.bar(n.url)
	}
}

// unbarred leaves out the nodes that this client or another has barred.
func (c *Client) unbarred(nodes []*node) (left []*node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		if !n.isBarred && !c.dir.isBarred(n.url) {
			left = append(left, n)
		}
	}
	return left
}
