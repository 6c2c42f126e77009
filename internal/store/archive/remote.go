package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	maxReply = 4 << 20
	// A node that hangs or trickles must not hold up its reader for ever.
	getTimeout  = 30 * time.Second
	scanTimeout = 5 * time.Minute
	// A node that is too busy to send documents is asked again, after pauses that double.
	firstBusyPause = 250 * time.Millisecond
	busyTries      = 4
	lastBusyPause  = 2 * time.Second
)

var defaultClient = direct.New(direct.Options{Connect: direct.SlowestConnect, Reply: 15 * time.Second, IdlePerHost: 2 * stored.Parallel})

// A Remote makes requests of another node, signing those that need it.
type Remote struct {
	URL string
	key *sig.PrivateKey
	// spare, unless nil, signs a request that the node refuses under key.
	spare     *sig.PrivateKey
	client    *http.Client
	challenge atomic.Pointer[string]
	// signed is set for a URL that may be anyone's. See Under.
	signed func() *trust.Config
	pass   recipient.Pass
	// name is nameMark and the node's key, or empty. With insists, every request names it.
	name    string
	insists bool
	// tileLimit is the time for each request for a part of its log.
	tileLimit retry.Limit
	// vouchesFor is what it said with its last pack of documents.
	vouchesFor atomic.Uint64
}

// NewRemote returns a Remote for a base URL. The key and client may be nil.
// Give a key only for a node that may see what the key can read.
func NewRemote(url string, key *sig.PrivateKey, client *http.Client) *Remote {
	return &Remote{URL: strings.TrimSuffix(url, "/"), key: key, client: cmp.Or(client, defaultClient)}
}

// Under makes r send documents, and signed requests for them, only if package recipient
// admits its URL under a record's Config. With a nil Config it admits none.
func (r *Remote) Under(signed func() *trust.Config) *Remote {
	r.signed = signed
	return r
}

// checkDisclosure refuses a request that would give documents to a stranger. It is signed if challenge is not nil.
func (r *Remote) checkDisclosure(ctx context.Context, path string, body []byte, challenge *string) error {
	path, _, _ = strings.Cut(path, "?")
	if !direct.CarriesDocuments(path) || body == nil && (challenge == nil || givenAt(*challenge, r.URL)) {
		return nil
	}
	switch err := r.admit(ctx); {
	case err == nil:
		return nil
	case body != nil:
		return fmt.Errorf("no document was sent to %s: %w; upgrade that node, and give the URL in its own trust file too", r.URL, err)
	default:
		return fmt.Errorf("nothing was signed for %s, which could pass the request on to another node: %w; "+
			"use a replica's or mirror's URL as its own trust file has it, or the IP address and port at which it listens", r.URL, err)
	}
}

func (r *Remote) admit(ctx context.Context) error {
	if r.signed == nil {
		return nil
	}
	signed := r.signed()
	if signed == nil {
		return recipient.ErrUnproven
	}
	err := r.pass.Check(ctx, signed, r.URL, func(ctx context.Context, path string) ([]byte, error) {
		return NewRemote(r.URL, nil, r.client).Get(ctx, path, recipient.MaxProof)
	})
	if reply, refused := errors.AsType[*fetch.StatusError](err); refused { // That status is not the answer to the caller's request.
		return fmt.Errorf("%w (status %d)", recipient.ErrUnproven, reply.Code)
	}
	return err
}

// For makes r refuse a challenge that names another node than this one.
func (r *Remote) For(node sig.PublicKey) *Remote {
	r.name = nameMark + node.String()
	return r
}

// OnlyFor is For, and names the node in each request even if its challenge does not. So
// it is safe for a node that must not see what others hold.
func (r *Remote) OnlyFor(node sig.PublicKey) *Remote {
	r.insists = true
	return r.For(node)
}

// Client returns the HTTP client in use.
func (r *Remote) Client() *http.Client { return r.client }

// Do makes one request, answering the node's challenge if it has a key.
func (r *Remote) Do(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	resp, err := r.doAs(ctx, r.key, method, path, body)
	if err != nil || resp.StatusCode != http.StatusForbidden || r.spare == nil {
		return resp, err
	}
	_, _ = readReply(resp, 0) // to keep the connection
	return r.doAs(ctx, r.spare, method, path, body)
}

func (r *Remote) doAs(ctx context.Context, key *sig.PrivateKey, method, path string, body []byte) (*http.Response, error) {
	for retried := false; ; retried = true {
		req, err := http.NewRequestWithContext(ctx, method, r.URL+path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		if body != nil {
			req.Header.Set("Content-Type", "application/octet-stream")
		}
		held := r.challenge.Load()
		if err := r.checkDisclosure(ctx, path, body, held); err != nil {
			return nil, err
		}
		if held != nil {
			authorize := func(key *sig.PrivateKey) {
				req.Header.Set("Authorization", authorization(key, *held, method, path, body))
			}
			if err := signWith(ctx, key, authorize); err != nil {
				return nil, err
			}
		}
		resp, err := r.client.Do(req)
		if err != nil {
			return nil, err
		}
		challenge, asked := strings.CutPrefix(resp.Header.Get("WWW-Authenticate"), scheme)
		if asked && resp.StatusCode != http.StatusUnauthorized && key != nil { // A crowded mirror serves signed calls first.
			_ = r.TakeChallenge(challenge) // Without it, calls still get their turn.
		}
		if resp.StatusCode != http.StatusUnauthorized || !asked || retried || key == nil {
			return resp, nil
		}
		_, _ = readReply(resp, 0) // to keep the connection
		if err := r.TakeChallenge(challenge); err != nil {
			return nil, err
		}
	}
}

func signWith(ctx context.Context, key *sig.PrivateKey, authorize func(*sig.PrivateKey)) error {
	if key.IsExternal() { // It may wait for a person.
		return document.Meanwhile(ctx, func() error { return key.Use(authorize) })
	}
	return key.Use(authorize)
}

// TakeChallenge has r sign its next requests for a challenge that its node gave.
func (r *Remote) TakeChallenge(challenge string) error {
	bare, _, named := strings.Cut(challenge, nameMark)
	if named && r.name != "" && challenge != bare+r.name {
		return fmt.Errorf("nothing was signed for %s, whose challenge names another node's key: check its URL in the trust file", r.URL)
	}
	if r.insists {
		challenge = bare + r.name
	}
	r.challenge.Store(&challenge)
	return nil
}

// AskChallenge returns the challenge that the node gives for a POST to path, or "". It signs nothing, unless r has a key.
func (r *Remote) AskChallenge(ctx context.Context, path string) string {
	resp, err := r.Do(ctx, http.MethodPost, path, nil)
	if err != nil {
		return ""
	}
	_, _ = readReply(resp, 0) // to keep the connection
	if challenge, asked := strings.CutPrefix(resp.Header.Get("WWW-Authenticate"), scheme); asked {
		return challenge
	}
	return ""
}

// readReply closes a reply. It returns the body, or else a *fetch.StatusError.
func readReply(resp *http.Response, limit int64) ([]byte, error) {
	defer resp.Body.Close()
	if err := fetch.Refusal(resp); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, limit))
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", resp.Request.URL, err)
	}
	return body, nil
}

// Get fetches a body of at most limit bytes, for as long as it comes at a fair rate.
func (r *Remote) Get(ctx context.Context, path string, limit int64) (body []byte, err error) {
	_, err = r.download(ctx, path, limit+1, func(reply io.Reader) error {
		body, err = io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(reply), limit))
		return err
	})
	if err != nil {
		return nil, err
	}
	return body, nil
}

// Post sends a body and returns the reply's.
func (r *Remote) Post(ctx context.Context, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, getTimeout+fetch.FairTime(int64(len(body))))
	defer cancel()
	return r.PostUnlimited(ctx, path, body)
}

// PostUnlimited is Post for a caller that limits the time itself.
func (r *Remote) PostUnlimited(ctx context.Context, path string, body []byte) ([]byte, error) {
	resp, err := r.Do(ctx, http.MethodPost, path, body)
	if err != nil {
		return nil, err
	}
	return readReply(resp, maxReply)
}

// records returns the node's epoch records, and an error unless it said that there are no more. Its checkpoint named an epoch, or 0.
func (r *Remote) records(ctx context.Context, named uint64) (records [][]byte, unread error) {
	const maxEpochs = 10_000
	for room := int64(maxRecords); len(records) < maxEpochs; {
		var b []byte
		var err error
		retry.AmongServersBriefly(ctx, func() bool {
			b, err = r.Get(ctx, fmt.Sprintf("%s%d", recordsPath, len(records)+1), room)
			return fetch.IsAbsent(err) && uint64(len(records)) < named
		})
		if fetch.IsAbsent(err) {
			break
		}
		if err != nil {
			return records, fmt.Errorf("the record of epoch %d was not read: %w", len(records)+1, err)
		}
		records = append(records, b)
		room -= int64(len(b))
	}
	return records, nil
}

func (r *Remote) documentSource() document.Source {
	return document.Source{Scan: func(ctx context.Context, first, end uint64, visit func(document.Key, []byte)) error {
		return remoteDocuments{ctx, r}.Scan(first, end, visit)
	}}
}

// getOnceFree asks a node for documents, and asks again a few times if it is too busy.
func (r *Remote) getOnceFree(ctx context.Context, path string) (*http.Response, error) {
	resp, err := r.Do(ctx, http.MethodGet, path, nil)
	pauses := retry.Doubling(firstBusyPause, lastBusyPause)
	for try := 0; err == nil && resp.StatusCode == http.StatusTooManyRequests && try < busyTries; try++ {
		_, _ = readReply(resp, 0) // to keep the connection
		pauses.Wait(ctx)          // if ctx ends, Do says so
		resp, err = r.Do(ctx, http.MethodGet, path, nil)
	}
	return resp, err
}

type remoteDocuments struct {
	ctx context.Context // a Copy's methods take none
	*Remote
}

func (r remoteDocuments) Get(k document.Key) ([]byte, error) {
	data, err := r.Remote.Get(r.ctx, fmt.Sprintf("%s/%d/%s", DocumentsPath, k.Index, k.Hash), entry.MaxDocument)
	if err != nil {
		return nil, fmt.Errorf("%v %w: %w", k, document.ErrNotHeld, err)
	}
	if !k.Matches(data) {
		return nil, fmt.Errorf("%v %w: %s sent other bytes", k, document.ErrNotHeld, r.URL)
	}
	return data, nil
}

func (r remoteDocuments) Scan(first, end uint64, visit func(document.Key, []byte)) error {
	for first < end {
		stop := min(end, first-first%scanSpan+scanSpan)
		if err := r.scan(first, stop, visit); err != nil {
			return err
		}
		first = stop
	}
	return nil
}

func (r remoteDocuments) scan(first, end uint64, visit func(document.Key, []byte)) error {
	ctx, cancel := context.WithTimeout(r.ctx, scanTimeout)
	defer cancel()
	path := fmt.Sprintf("%s?first=%d&end=%d", DocumentsPath, first, end)
	if list, ok := document.ListIn(ctx, first, end); ok {
		path += "&list=" + list.String()
	}
	resp, err := r.getOnceFree(ctx, path)
	if err != nil {
		return err
	}
	if err := fetch.Refusal(resp); err != nil {
		return err
	}
	defer resp.Body.Close()
	r.vouchesFor.Store(vouchedIn(resp))
	return document.ReadPack(document.Arriving(ctx, resp.Body), func(k document.Key, data []byte) {
		if k.Index >= first && k.Index < end {
			visit(k, data)
		}
	})
}
