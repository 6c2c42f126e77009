package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/trust"
)

// A Pool is the limits on one kind of request. The connections are the browser's.
type Pool struct {
	maxReply int64
	// received counts each reply, but for its first uncounted bytes.
	received  *atomic.Int64
	uncounted int64
	// private is set if requests may carry documents.
	private bool
}

// Resends is true, since a browser sends a request again by itself if a connection that it has used before breaks.
const Resends = true

// A browser does not say how far a failed request came, so any may have been sent.
var errTimeout, errNoConnection = os.ErrDeadlineExceeded, errors.New("no connection")

// A browser shares connections by itself.
type pipeline struct{}

func (*pipeline) pays(int32) bool { return false }

func (*pipeline) get(string, time.Time) ([]byte, error) { return nil, errors.ErrUnsupported }

func (n *Node) connect(*url.URL, *tls.Config) {
	pool := func(maxReply int64) *Pool {
		return &Pool{maxReply: maxReply, received: &n.LongBytes, uncounted: shortReply}
	}
	n.Reads, n.Records = pool(maxReadBytes), pool(trust.MaxFileBytes)
	n.Writes, n.Histories, n.Documents = pool(history.MaxReplyBytes), pool(history.MaxReplyBytes), pool(history.MaxReplyBytes)
	n.Tiles = &Pool{maxReply: maxTileBytes, received: &n.TileBytes}
	n.Documents.private, n.Writes.received = true, new(atomic.Int64)
}

func (n *Node) Close() {}

func (n *Node) exchangeOnce(pool *Pool, target string, body []byte, until time.Time, use func([]byte) error) error {
	ctx, cancel := context.WithDeadline(context.Background(), until)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, n.URL+target, bytes.NewReader(body))
	if err == nil && pool.private {
		err = direct.CheckPrivate(req.URL)
	}
	if err != nil {
		return dialError{err}
	}
	resp, err := new(direct.Transport).RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	limited := io.LimitReader(resp.Body, pool.maxReply+1)
	reply, err := io.ReadAll(io.MultiReader(io.LimitReader(limited, pool.uncounted), direct.Counted(limited, pool.received)))
	if err != nil {
		return err
	}
	if int64(len(reply)) > pool.maxReply {
		return fmt.Errorf("its reply is longer than %d bytes", pool.maxReply)
	}
	n.Claims.note(func(name string) []byte { return []byte(resp.Header.Get(name)) })
	return readReply(resp.StatusCode, reply, use)
}
