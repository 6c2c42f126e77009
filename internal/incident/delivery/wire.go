// Package delivery takes a recovery's seed to replicas that were started beforehand.
//
// Nearly all of a seed is its state, which is final well before the epoch is cosigned.
// So it goes first, while its trie is still being built, and is loaded as it arrives. It is
// cut into pieces, and each piece goes to one replica, which passes it to the
// others. That uses the links between all of them, where the sender's own would
// take five times as long. The other files follow once the recovery is complete, and
// only then does a replica have a seed. One that missed some pieces gets them directly.
//
// Better still, replicas get a state before the final one is known: an audit's, or as a hint that of
// a suspect disk. They serve none of it, and later fetch only what differs.
//
// The sender proves that it holds the new log key, and each replica its own key.
// That keeps the seed's documents private, and strangers out. It does not make
// the seed true: a replica checks it against the cosigned checkpoint like any other.
package delivery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A "root" is that of the seed's state. A "snapshot" is that too, or else any other name for
// one that was begun before its root was known.
const (
	// hintPrefix starts the name of a snapshot from a suspect disk.
	hintPrefix = "hint-"

	// readyPath takes nothing, and answers if the replica is waiting: with holdsState, if it does.
	readyPath  = "/seed/2/ready"
	holdsState = "state"
	// advancePath has a replica that holds a state fetch the one with some "root". See advance.go.
	advancePath = "/seed/2/advance"
	// piecePath takes the piece of a "snapshot" with some "number", packed. An empty
	// one follows the last. Each "to" is a replica to pass it on to, and the reply has a
	// line for each of those that did not take it.
	piecePath = "/seed/2/piece"
	// filesPath takes the other files of the seed with some "root", as a tar file.
	filesPath = "/seed/2/files"
	// completePath takes nothing, and makes a seed of those files and the state. The reply is
	// empty, or else the number of the first piece that is missing.
	completePath = "/seed/2/complete"
	// SeededPath takes nothing. A replica that waits no more answers it, if it has the epoch of the caller's log key.
	SeededPath = "/seed/2/seeded"
	// DocumentsPath takes a pack of documents that the seed has gained since such a replica got it.
	DocumentsPath = "/seed/2/documents"
)

const (
	// pieceSize is the bytes of a snapshot in each piece but the last.
	pieceSize = 1 << 20
	// piecesAtOnce is how many a replica is given at a time. Each has a connection of its
	// own, since one connection seldom fills a link.
	piecesAtOnce = 8

	// hopPatience is how long a replica may stall while others wait for it.
	hopPatience = 3 * time.Second
	// directPatience is for calls that hold up no other replica.
	directPatience = 10 * time.Second
)

// A caller calls replicas, as the holder of the new log key.
type caller struct {
	key     *sig.PrivateKey
	mu      sync.Mutex
	clients map[peer.Member]*http.Client
}

func (c *caller) client(to peer.Member) (*http.Client, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if client := c.clients[to]; client != nil {
		return client, nil
	}
	replica, err := peer.NewClient(c.key, to)
	if err != nil {
		return nil, err
	}
	if c.clients == nil {
		c.clients = map[peer.Member]*http.Client{}
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return replica.DialToSend(ctx) }
	c.clients[to] = direct.New(direct.Options{DialTLS: dial, IdlePerHost: piecesAtOnce})
	return c.clients[to], nil
}

// close drops the connections that are not in use.
func (c *caller) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, client := range c.clients {
		client.CloseIdleConnections()
	}
}

var errStalled = errors.New("it has stopped answering")

// post sends body to a replica. It gives up when nothing has moved for as long as patience.
func (c *caller) post(ctx context.Context, to peer.Member, path string, query url.Values, body io.Reader, patience time.Duration) (string, error) {
	client, err := c.client(to)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(patience, func() { cancel(errStalled) })
	defer stall.Stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.Addr+path+"?"+query.Encode(), body)
	if err != nil {
		return "", err
	}
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = movingBody{req.Body, func() { stall.Reset(patience) }}
	}
	resp, err := client.Do(req)
	if err != nil {
		return "", errors.Unwrap(err) // the address, with its query, would only clutter the message
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, 16<<10))
	if resp.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(reply))
	}
	return string(reply), err
}

// A movingBody tells of each read.
type movingBody struct {
	io.ReadCloser
	moved func()
}

func (b movingBody) Read(p []byte) (int, error) {
	b.moved()
	return b.ReadCloser.Read(p)
}

// each calls f for all the replicas at once.
func each(replicas []peer.Member, f func(peer.Member) error) []error {
	errs := make([]error, len(replicas))
	var calls sync.WaitGroup
	for i, m := range replicas {
		calls.Go(func() { errs[i] = f(m) })
	}
	calls.Wait()
	return errs
}
