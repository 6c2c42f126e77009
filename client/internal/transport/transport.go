// Package transport is a client's HTTP connections to one node. It chooses no node, and sends no write twice.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"filippo.io/torchwood"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/retry"
)

const (
	// ReadAttempt limits a dial, a burst of lookups, and a request whose context sets no deadline.
	ReadAttempt  = 2 * time.Second
	maxReadBytes = 8 << 20
	// shortReply is more than a lookup's reply takes, as a rule.
	shortReply = 16 << 10
	// maxTileBytes is the size of a tile of the largest entries, each after its length.
	maxTileBytes = torchwood.TileWidth * (2 + entry.MaxSize)
)

// A Node is the HTTP connections to one node.
type Node struct {
	URL string
	// Writes hold their connection for a second or more, so they have a pool
	// of their own and cannot keep reads waiting.
	Reads, Writes, Records *Pool
	// Histories is for pages of history, which may carry wide verdicts. So may the reply to a write.
	Histories *Pool
	// Tiles is for the log's entry tiles, which may be larger than any other read.
	Tiles *Pool
	// TileBytes counts what that pool has received.
	TileBytes atomic.Int64
	// LongBytes counts what has come of other reads' long replies. Short ones say nothing of a request that is late, however many they are.
	LongBytes atomic.Int64
	// Documents is for requests that carry or fetch them. Without TLS it stays on this machine.
	Documents *Pool
	pipeline  *pipeline
	// Reading counts the reads under way.
	Reading atomic.Int32
	Claims  Claims
}

// Init points a new Node at a URL. It makes no connection, and the Node must not be copied afterwards.
func (n *Node) Init(address string, config *tls.Config) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("%q is not an http or https URL", address)
	}
	*n = Node{URL: strings.TrimSuffix(address, "/")}
	n.connect(u, config)
	return nil
}

// Get sends a GET for target, a path with its query. The reply is only valid
// during use. It starts no goroutine, so it lasts until ctx's deadline, and
// notices a cancellation only before it begins.
func (n *Node) Get(ctx context.Context, target string, use func([]byte) error) error {
	return n.GetOn(ctx, n.Reads, target, use)
}

// GetOn is Get on the connections of one pool.
func (n *Node) GetOn(ctx context.Context, pool *Pool, target string, use func([]byte) error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	n.Reading.Add(1)
	defer n.Reading.Add(-1)
	return n.Exchange(pool, target, nil, Deadline(ctx, 0), use)
}

// Lookup is Get for a reply to keep. If shared is set, it may be pipelined.
func (n *Node) Lookup(target string, shared bool, until time.Time) (body []byte, err error) {
	others := n.Reading.Add(1) - 1
	defer n.Reading.Add(-1)
	if shared && n.pipeline.pays(others) {
		body, err = n.pipeline.get(target, until)
		// A shared connection waits only ReadAttempt. A lookup that has longer goes on alone.
		if !IsTimeout(err) || time.Until(until) < ReadAttempt {
			return body, err
		}
	}
	err = n.Exchange(n.Reads, target, nil, until, func(b []byte) error {
		body = slices.Clone(b)
		return nil
	})
	return body, err
}

func (n *Node) GetJSON(ctx context.Context, target string, reply any) error {
	return n.Get(ctx, target, func(body []byte) error { return DecodeReply(body, reply) })
}

// Post sends body, and returns as soon as ctx ends.
func (n *Node) Post(ctx context.Context, target string, body []byte) ([]byte, error) {
	return n.PostOn(ctx, n.Writes, target, body)
}

// PostOn is Post on the connections of one pool.
func (n *Node) PostOn(ctx context.Context, pool *Pool, target string, body []byte) ([]byte, error) {
	var reply []byte
	done := make(chan error, 1)
	until := Deadline(ctx, 0)
	go func() {
		done <- n.Exchange(pool, target, body, until, func(b []byte) error {
			reply = append(reply, b...)
			return nil
		})
	}()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Exchange makes a request, and passes the reply's body to use. A proxy may deal each request to another server, and
// one read takes several requests, so a request that met a server which is behind is repeated alone, until time runs out.
func (n *Node) Exchange(pool *Pool, target string, body []byte, until time.Time, use func([]byte) error) error {
	err := n.exchangeOnce(pool, target, body, until, use)
	if err == nil || pool == n.Writes || pool == n.Documents || !n.Claims.Proxied.Load() {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), until)
	defer cancel()
	for pauses := retry.Doubling(time.Millisecond, 250*time.Millisecond); isBehind(err) && pauses.Wait(ctx); {
		next := n.exchangeOnce(pool, target, body, until, use)
		if IsTimeout(next) { // the last reply says more
			break
		}
		err = next
	}
	return err
}

// GetShown is GetOn for what this URL has just named. A server that lacks it is another one, even if no header shows a proxy.
func (n *Node) GetShown(ctx context.Context, pool *Pool, target string, use func([]byte) error) (err error) {
	retry.AmongServers(ctx, func() bool {
		err = n.GetOn(ctx, pool, target, use)
		return isBehind(err) || hasCode(err, api.CodeNotFound) || errors.Is(err, statusError(http.StatusNotFound))
	})
	return err
}

// GetShownJSON is GetShown for a reply to decode.
func (n *Node) GetShownJSON(ctx context.Context, target string, reply any) error {
	return n.GetShown(ctx, n.Reads, target, func(body []byte) error { return DecodeReply(body, reply) })
}

func isBehind(err error) bool { return hasCode(err, api.CodeBehind) }

func hasCode(err error, code string) bool {
	reply, ok := errors.AsType[*api.Error](err)
	return ok && reply.Code == code
}

// Deadline returns the end of a request that may take limit, or with 0, as long as ctx lasts.
// Every call puts a deadline on its context.
func Deadline(ctx context.Context, limit time.Duration) time.Time {
	until := time.Now().Add(cmp.Or(limit, ReadAttempt))
	if d, ok := ctx.Deadline(); ok && (limit == 0 || d.Before(until)) {
		return d
	}
	return until
}
