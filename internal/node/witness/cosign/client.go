// Package cosign is the asking side of the witness protocol: a [Client] for each
// call that witnesses and mirrors answer, and the leader's [Collector], which
// gets checkpoints fully cosigned.
//
// Any cosigner may lie, hang or send garbage. So every reply is limited in size
// and time, and nothing signed is returned before it has been verified.
// Package witness describes the calls.
package cosign

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// A call that has taken callTimeout stays open, and is made again beside itself.
	callTimeout = 5 * time.Second
	// pollTimeout ends a call whose caller must report a cosigner that is silent.
	pollTimeout     = 20 * time.Second
	transferTimeout = time.Minute // for records, which can be megabytes
	maxReply        = 32 << 10
	smallBundle     = 256 << 10
	// usualCalls is how many calls a leader has open at a witness: one in each lane, and a
	// new leader's question about the holds or a ping. A call that must connect costs the round a trip.
	usualCalls = int(lanes) + 1
	// idlePerHost also allows for the [CastVotes] of two open rounds.
	idlePerHost = usualCalls + 2
)

var errOversized = errors.New("its reply is over the limit")

// A Client calls witnesses and mirrors. It is safe for concurrent use.
type Client struct {
	// Slack, if set before the first call, is added to each call's time limit. On starved
	// processors every call may overrun a fixed one, and so would each retry.
	Slack func() time.Duration

	http      *http.Client
	dial      map[string]string
	downloads chan struct{}
	// keepsAfterStatus is false for a node, which may ask a thousand witnesses and then nothing for a long time.
	keepsAfterStatus bool
}

// NewClient returns a client. A cosigner whose URL is a key of dial, which may be
// nil, is called at that key's value instead.
func NewClient(dial map[string]string) *Client {
	return &Client{dial: dial, downloads: make(chan struct{}, 2), http: direct.New(direct.Options{UseProxy: true, Connect: direct.SlowestConnect, IdlePerHost: idlePerHost})}
}

// NewCommandClient returns one for a command that asks all cosigners one question after another. It keeps its
// connections after a status too, since each new one costs a round trip, and more with TLS.
func NewCommandClient() *Client {
	c := NewClient(nil)
	c.keepsAfterStatus = true
	return c
}

// NewClientOver returns a client that calls through web, for a caller with its own roots of trust.
func NewClientOver(web *http.Client) *Client {
	c := NewClient(nil)
	c.http = web
	return c
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// A call is one HTTP request. It is a POST if it has a body.
type call struct {
	path    string
	body    []byte
	limit   int64         // on the reply; maxReply if 0
	timeout time.Duration // before the call is made again; callTimeout if 0
	once    bool          // do not keep the connection
	patient bool          // only the context ends it, since the caller cannot do without a reply
}

// do returns a *gate.Refusal for any status but 200.
func (c *Client) do(ctx context.Context, to trust.Cosigner, k call) ([]byte, error) {
	timeout := max(k.timeout, callTimeout)
	if c.Slack != nil {
		timeout += c.Slack()
	}
	if !k.patient {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout+pollTimeout-callTimeout)
		defer cancel()
	}
	return retry.Beside(ctx, timeout, func(ctx context.Context) ([]byte, error) { return c.exchange(ctx, to, k) })
}

// searchTries bounds the time that a witness can take up by saying that it is busy.
const searchTries = 8

// search is do for a call that takes a turn at a witness's history. Behind a proxy all
// callers share one place in the rotation, so a 429 does not mean that the witness has failed.
func (c *Client) search(ctx context.Context, to trust.Cosigner, k call) ([]byte, error) {
	for try := 1; ; try++ {
		reply, err := c.do(ctx, to, k)
		if gate.StatusOf(err) != http.StatusTooManyRequests || try == searchTries || !sleep.For(ctx, 100*time.Millisecond) {
			return reply, err
		}
	}
}

func (c *Client) request(ctx context.Context, to trust.Cosigner, k call) (*http.Response, error) {
	base, method := to.URL, http.MethodGet
	if other, ok := c.dial[base]; ok {
		base = other
	}
	if base == "" {
		return nil, errors.New("the trust file gives no URL for it")
	}
	if k.body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, base+k.path, bytes.NewReader(k.body))
	if err != nil {
		return nil, err
	}
	req.Close = k.once
	req.Header["Idempotency-Key"] = nil // not sent; lets net/http retry on a connection that a restart closed
	return c.http.Do(req)
}

func (c *Client) exchange(ctx context.Context, to trust.Cosigner, k call) ([]byte, error) {
	resp, err := c.request(ctx, to, k)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	limit := max(k.limit, maxReply)
	reply, err := io.ReadAll(io.LimitReader(resp.Body, limit+1))
	switch {
	case err != nil:
		return nil, err
	case int64(len(reply)) > limit:
		return nil, fmt.Errorf("%w of %d bytes", errOversized, limit)
	case resp.StatusCode != http.StatusOK:
		return nil, refusal(resp.StatusCode, strings.TrimSpace(string(reply)))
	}
	return reply, nil
}

func refusal(status int, text string) error {
	r := &gate.Refusal{Status: status, Reason: fmt.Sprintf("it refused with status %d: %.300q", status, text)}
	var err error
	r.At, err = checkpoint.ParseSize(text)
	if err != nil && status == http.StatusConflict {
		r.Status = http.StatusUnprocessableEntity // older witnesses say 409, with no size, for another root
	}
	return r
}

// AddCheckpoint makes one add-checkpoint call, and returns the verified cosignature.
// It waits for a silent witness until ctx ends.
func (c *Client) AddCheckpoint(ctx context.Context, to trust.Cosigner, req gate.Request) (checkpoint.Signature, error) {
	reply, err := c.do(ctx, to, call{path: "/add-checkpoint" + req.Term.Query(), body: req.Marshal(), patient: true})
	if err != nil {
		return checkpoint.Signature{}, err
	}
	return verifyReply(to, req.Signed.Checkpoint, reply)
}

// Advance makes one advance call, in an epoch that escrows, and returns the verified
// reply. It waits for a silent witness until ctx ends.
func (c *Client) Advance(ctx context.Context, to trust.Cosigner, e *trust.Epoch, req gate.AdvanceRequest) (gate.Progress, error) {
	body, err := c.do(ctx, to, call{path: "/advance", body: req.Marshal(), patient: true})
	if err != nil {
		return gate.Progress{}, err
	}
	var reply gate.AdvanceReply
	if err := json.Unmarshal(body, &reply); err != nil {
		return gate.Progress{}, fmt.Errorf("its reply is garbage: %w", err)
	}
	return reply.Verify(e, to, req)
}

func verifyReply(from trust.Cosigner, c checkpoint.Checkpoint, reply []byte) (checkpoint.Signature, error) {
	lines, err := checkpoint.ParseSignatures(reply)
	if err != nil {
		return checkpoint.Signature{}, fmt.Errorf("its reply is garbage: %w", err)
	}
	line, ok := from.NoteKey().Find(c, lines)
	if !ok {
		return checkpoint.Signature{}, errors.New("its reply holds no good cosignature")
	}
	return line, nil
}

// OpenEpoch gives a cosigner the chain's newest record, and any that it missed.
func (c *Client) OpenEpoch(ctx context.Context, to trust.Cosigner, chain *trust.Chain) error {
	_, err := c.send(ctx, to, "/epochs", chain, chain.Current().Number-1, nil)
	return err
}

// Fence delivers a signed fence order, with any records that the cosigner
// missed, and returns its verified answer.
func (c *Client) Fence(ctx context.Context, to trust.Cosigner, chain *trust.Chain, order *trust.Fence) (trust.Answer, error) {
	e := chain.Epoch(order.Epoch)
	if e == nil {
		return trust.Answer{}, fmt.Errorf("the order is for epoch %d, whose record is not known", order.Epoch)
	}
	reply, err := c.send(ctx, to, "/fence", chain, chain.Current().Number, order)
	if err != nil {
		return trust.Answer{}, err
	}
	a, err := trust.ParseAnswer(reply)
	if err != nil {
		return trust.Answer{}, fmt.Errorf("its answer is garbage: %w", err)
	}
	if a.Cosigner != to.Name {
		return trust.Answer{}, fmt.Errorf("it answered in the name of %s", a.Cosigner)
	}
	if err := e.CheckAnswer(order, a); err != nil {
		return trust.Answer{}, err
	}
	a.Escrow = e.EscrowOf(a.Tree, a.Escrow)
	return a, nil
}

// send posts the records after an epoch, and starts earlier if it is told to.
func (c *Client) send(ctx context.Context, to trust.Cosigner, path string, chain *trust.Chain, after uint64, order *trust.Fence) ([]byte, error) {
	post := func(after uint64) ([]byte, error) {
		k := call{path: path, body: trust.Bundle{Records: chain.Records(after), Fence: order}.Marshal()}
		if len(k.body) > smallBundle {
			k.timeout = transferTimeout
		}
		return c.do(ctx, to, k)
	}
	reply, err := post(after)
	if at, ok := gate.AtOf(err, http.StatusConflict); ok {
		return post(at)
	}
	return reply, err
}

// Statements returns the records that a cosigner holds after chain's, as far as the trustees
// signed them, and its fence order if it has one. Verify them with Chain.Extend and Epoch.CheckFence.
func (c *Client) Statements(ctx context.Context, from trust.Cosigner, chain *trust.Chain) (trust.Bundle, error) {
	path := fmt.Sprintf("/epochs?after=%d", chain.Current().Number)
	reply, err := c.do(ctx, from, call{path: path, limit: smallBundle})
	if errors.Is(err, errOversized) {
		// Large ones take turns, or a few liars could fill our memory.
		select {
		case c.downloads <- struct{}{}:
			defer func() { <-c.downloads }()
		case <-ctx.Done():
			return trust.Bundle{}, context.Cause(ctx)
		}
		reply, err = c.do(ctx, from, call{path: path, limit: trust.MaxFileBytes, timeout: transferTimeout})
	}
	if err != nil {
		return trust.Bundle{}, err
	}
	b, err := chain.ParseBundle(reply)
	if len(b.Records) > 0 { // A bad statement proves nothing about the good ones before it.
		return b, nil
	}
	return b, err
}

// Status returns what a cosigner says it holds, signed just now.
func (c *Client) Status(ctx context.Context, from trust.Cosigner, chain *trust.Chain) (gate.Status, error) {
	return c.status(ctx, from, chain, call{})
}

// Newest returns what a mirror shows as its newest fully cosigned checkpoint. It is not verified.
func (c *Client) Newest(ctx context.Context, mirror trust.Cosigner) (*checkpoint.Signed, error) {
	reply, err := c.do(ctx, mirror, call{path: "/log/checkpoint", limit: checkpoint.MaxNoteBytes})
	if err != nil {
		return nil, err
	}
	return checkpoint.Parse(reply)
}

// ProbeParameter has a cosigner try its disk before it gives its status.
const ProbeParameter = "probe"

// StatusAfterProbe is Status from a cosigner that has just tried whether its disk takes a new file.
func (c *Client) StatusAfterProbe(ctx context.Context, from trust.Cosigner, chain *trust.Chain) (gate.Status, error) {
	return c.status(ctx, from, chain, call{path: "&" + ProbeParameter})
}

// status takes any further parameters in k.path.
func (c *Client) status(ctx context.Context, from trust.Cosigner, chain *trust.Chain, k call) (gate.Status, error) {
	var nonce trust.Hash
	_, _ = rand.Read(nonce[:]) // never fails
	k.path, k.once = "/status?nonce="+nonce.String()+k.path, !c.keepsAfterStatus
	reply, err := c.do(ctx, from, k)
	if err != nil {
		return gate.Status{}, err
	}
	var s gate.Status
	if json.Unmarshal(reply, &s) != nil || len(s.Recent) > gate.MaxRecentEscrowed || !sig.Verify(from.Key, s.Digest(chain.ID(), nonce), s.Signature) {
		return gate.Status{}, errors.New("its status is not signed by its key for this registry and this request")
	}
	return s, nil
}
