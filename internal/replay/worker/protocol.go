// Package worker spreads a replay over several machines.
//
// The machine that runs the audit is the coordinator. It cuts the log into spans, and
// keeps the holdings and the judge. Workers scan spans and run the shards of records:
//
//	sources ─ stored chunks ─ scanning worker ─ ordered entries ─ coordinator
//	                            │          └──────── effects ────────┘ │
//	                   batches and effects                             │
//	                            └─ each shard's worker ─ skips and final records
//
// A worker keeps a span's batches until the replay ends. Shards learn from the news where
// each is (news.go), and fetch it. A step that is lost or slow is simply run again elsewhere (assign.go,
// shards.go), and the first result counts. For a check of seals, shards also send their writes (sealing.go).
//
// pool.go and coordinator.go are the coordinator's side, and server.go and session.go a worker's.
package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// The version in the paths also covers the formats of entries and of package wire, Plan.ShardOf, and replay.Logic.
const (
	prefix    = "/worker/v12/"
	helloPath = prefix + "hello" // answered with a greeting
	pingPath  = prefix + "ping"
	provePath = prefix + "prove" // takes a proofOrder
	// A replay's calls are under its ID, and a disk's under its number.
	replayPath = prefix + "replay/"
	diskPath   = prefix + "disk/"
	statePath  = prefix + "state/"
)

const (
	maxWorkers = 128
	// maxBody bounds a message. A log that needs a longer one is replayed by the coordinator alone.
	maxBody = 512 << 20
)

// A greeting is what a worker says of itself.
type greeting struct {
	Cores int
	Disks []diskInfo
}

// A briefing opens a replay on a worker.
type briefing struct {
	// Plan lacks its Earlier, which the worker fetches if HasEarlier.
	Plan       plan
	HasEarlier bool
	// HasBase says that the replay goes on from a state.
	HasBase bool
	Spans   int
	// Inherits, if set, is the ID of the replay whose scans this one reuses, and ScanPlan is its plan.
	Inherits string
	ScanPlan *plan
	// Workers are all of them, and Self is this one's place.
	Workers []peer.Member
	Self    int
	Sources []source
}

// A plan is the plain part of a stage.Plan.
type plan struct {
	Size               uint64
	IgnoreExpiries     bool
	Ruled              []rules.Epoch
	EarlierFor, Shards int
	Seed               [2]uint64
	IgnoreIrregular    bool
	// SealWork is the Work of its SealLimit.
	Seals    bool
	SealWork int64
	// Counts says that its CostLimit has this Allowance, from CountFrom on.
	Counts    bool
	Allowance stage.Cost
	CountFrom uint64
}

func planOf(p *stage.Plan) plan {
	plain := plan{
		Size: p.Size, IgnoreExpiries: p.IgnoreExpiries, IgnoreIrregular: p.IgnoreIrregular,
		Ruled: p.Ruled, EarlierFor: p.EarlierFor, Shards: p.Shards, Seed: p.Seed, Seals: p.Seals, SealWork: p.SealLimit().Work,
	}
	if p.CostLimit.HasAllowance() {
		plain.Counts, plain.Allowance, plain.CountFrom = true, *p.CostLimit.Allowance, p.CostLimit.From
	}
	return plain
}

// prepare returns the whole plan, given its Earlier.
func (p plan) prepare(earlier *verdict.Store) *stage.Plan {
	whole := &stage.Plan{
		Size: p.Size, IgnoreExpiries: p.IgnoreExpiries, IgnoreIrregular: p.IgnoreIrregular,
		Ruled: p.Ruled, EarlierFor: p.EarlierFor, Shards: p.Shards, Seed: p.Seed, Seals: p.Seals, Earlier: earlier,
	}
	whole.Prepare().SealLimit().Work = p.SealWork
	return whole
}

// A source is one of the audit's. It is at a URL, on some workers' disks, or else
// on the coordinator's. Several workers have it if they share a file system.
type source struct {
	URL   string
	Disks []diskOf
}

// A diskOf is a disk by its worker's number and its own.
type diskOf struct{ Worker, Disk int }

// A scanOrder asks for a span to be scanned, and its batches kept. The reply is a
// scanReport and then, unless Again is set, the parts and the names from wire.PackOrdered.
type scanOrder struct {
	Span       int
	First, End uint64
	// Hashes are the chunks' proven ones. The coordinator sends the entries of a chunk that has none.
	Hashes map[uint64]merkle.Hash
	// Sources are those that may hold the span.
	Sources []int
	Checked stage.Checked
	// Part is how many chunks to give each core.
	Part  uint64
	Again bool
	// Fingerprint has the worker remember the chunks, for a later proofOrder.
	Fingerprint bool
}

// A scanReport says where each chunk was found, by the numbers of the briefing's sources.
type scanReport struct{ Found map[uint64]stored.Found }

// A statusError is a reply other than 200.
type statusError struct {
	code   int
	reason string
}

func (e *statusError) Error() string { return e.reason }

// statusTooLarge says that no worker could do it either.
const statusTooLarge = http.StatusRequestEntityTooLarge

var errTooLarge = &statusError{statusTooLarge, fmt.Sprintf("part of the log takes over %d MiB, which is too much to send", maxBody>>20)}

func statusOf(err error) int {
	if e, ok := errors.AsType[*statusError](err); ok {
		return e.code
	}
	return http.StatusInternalServerError
}

// A link makes calls to one machine.
type link struct {
	base string
	http *http.Client
}

func newLink(key *sig.PrivateKey, to peer.Member) (link, error) {
	client, err := peer.NewClient(key, to)
	if err != nil {
		return link{}, err
	}
	return linkOver("https://"+to.Addr, client.DialBusy), nil
}

func linkOver(base string, dial func(context.Context) (net.Conn, error)) link {
	connect := func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) }
	return link{base, direct.New(direct.Options{DialTLS: connect, IdlePerHost: stored.Parallel})}
}

// open posts a body, which may be nil, and returns a good reply for the caller to close.
func (l link) open(ctx context.Context, path string, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, l.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header["Idempotency-Key"] = nil // so that a connection that was closed while idle is replaced
	resp, err := l.http.Do(req)
	if err != nil || resp.StatusCode == http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 500))
	return nil, &statusError{resp.StatusCode, string(bytes.TrimSpace(reason))}
}

// call is open for a reply that fits in memory.
func (l link) call(ctx context.Context, path string, body []byte) ([]byte, error) {
	resp, err := l.open(ctx, path, body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return readBody(resp.Body, resp.ContentLength, nil)
}

func readBody(body io.Reader, length int64, buf []byte) ([]byte, error) {
	if length < 0 || length > maxBody {
		return nil, errTooLarge
	}
	buf = slices.Grow(buf[:0], int(length))[:length]
	_, err := io.ReadFull(body, buf)
	return buf, err
}

func encode(v any) []byte {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(v); err != nil {
		panic("worker: a message cannot be encoded: " + err.Error())
	}
	return b.Bytes()
}

func decode(from io.Reader, v any) error {
	return gob.NewDecoder(io.LimitReader(from, maxBody)).Decode(v)
}

// reply sends the parts, joined.
func reply(w http.ResponseWriter, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > maxBody {
		return errTooLarge
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(length))
	for _, part := range parts {
		_, _ = w.Write(part) // the caller notices a lost reply
	}
	return nil
}

// A handler answers a call, or returns why it cannot.
type handler func(w http.ResponseWriter, r *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := h(w, r); err != nil {
		http.Error(w, err.Error(), statusOf(err))
	}
}

// number reads a path's value, which must be below limit.
func number(r *http.Request, name string, limit int) (int, error) {
	n, err := strconv.Atoi(r.PathValue(name))
	if err != nil || n < 0 || n >= limit {
		return 0, &statusError{http.StatusBadRequest, fmt.Sprintf("there is no %s %.20q", name, r.PathValue(name))}
	}
	return n, nil
}
