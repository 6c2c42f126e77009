package client_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestADocumentIsReadAsAnOutageEnds(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
	alice, details := r.Member("ALICE", "10.1.0.0/16"), entry.NewDocument([]byte("a name and an address"))
	op := &entry.SetDetails{Holder: alice, Key: trusttest.Key("ALICE").Public(), Details: details.Hash()}
	change := &client.Change{Change: r.Change(op, "ALICE"), Documents: []entry.Document{details}}
	var ends sync.Once
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathDocument {
			ends.Do(func() {
				r.Clock = time.Now
				r.Pad(1)
			})
		}
		return forward()
	}))
	saved := must(c.Submit(t.Context(), change))
	if got, err := c.Document(t.Context(), saved.Index, details.Hash(), trusttest.Key("ALICE")); err != nil || !bytes.Equal(got, details) {
		t.Errorf("got %q, %v", got, err)
	}
}

// The link needs 5.6 of the call's 7 s to send the document, and 4.2 to fetch it.
func TestALargeDocumentCrossesASlowLink(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	large := func() *client.Change {
		content := make([]byte, 1<<20)
		_, _ = rand.Read(content)
		details := entry.NewDocument(content)
		op := &entry.SetDetails{Holder: alice, Key: trusttest.Key("ALICE").Public(), Details: details.Hash()}
		return &client.Change{Change: r.Change(op, "ALICE"), Documents: []entry.Document{details}}
	}
	far := func() *client.Client {
		narrow, options := link.New(link.Shape{Mbit: 2}), client.Options{Dir: t.TempDir(), Timeout: 7 * time.Second}
		for range 5 {
			options.Replicas = append(options.Replicas, "http://"+must(narrow.Relay(strings.TrimPrefix(r.URL(), "http://"))))
		}
		c := must(client.New(r.Trust, options))
		t.Cleanup(func() { c.Close(); _ = narrow.Close() })
		return c
	}
	first := large()
	saved := must(open(t, r.Trust, t.TempDir(), r.URL()).Submit(t.Context(), first))
	reader, unread := far(), make(chan error)
	go func() {
		_, err := reader.Document(t.Context(), saved.Index, first.Documents[0].Hash(), trusttest.Key("ALICE"))
		unread <- err
	}()
	_, unsent := far().Submit(t.Context(), large())
	if err := errors.Join(unsent, <-unread); err != nil {
		t.Error(err)
	}
}

// paced returns a reader that takes its bytes' time at each of some limiters.
func paced(ctx context.Context, r io.Reader, limiters ...*rate.Limiter) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := r.Read(p[:min(len(p), 4096)])
		for _, l := range limiters {
			err = cmp.Or(l.WaitN(ctx, n), err)
		}
		return n, err
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// The link needs up to 55% of a call's time. Where the replica that is asked first trickles, that takes half, and it needs up to a third.
func TestADocumentCrossesAnyLinkThatHasTheTime(t *testing.T) {
	if err := crossLinks(t, 600<<10, 2000); err != nil {
		t.Error(err)
	}
}

// This one sends quickly enough to be left the link, and the others then share it in the second half.
func TestKnownIssueAReplicaThatSendsSteadilyButSlowlyFailsADownload(t *testing.T) {
	if err := crossLinks(t, 2<<20, 40_000); err != nil {
		t.Skipf("known issue: %v", err)
	}
}

// crossLinks saves and fetches a document of at least some bytes over seeded links. On every other one the first replica trickles, and sends it at a given rate.
func crossLinks(t *testing.T, least int, trickle rate.Limit) (failures error) {
	for seed := range uint64(8) {
		inBubble(t, func(t *testing.T, b *bubble, _ *client.Change) {
			random, trickles := mathrand.New(mathrand.NewPCG(seed, 0)), seed%2 == 1
			content := make([]byte, least+random.IntN(1<<20))
			timeout, share := time.Duration(15+random.IntN(15))*time.Second, map[bool]float64{false: 0.55, true: 1.0 / 3}[trickles]
			down := float64(len(content)) / (timeout.Seconds() * share * (1 - random.Float64()/4))
			in, out := rate.NewLimiter(rate.Limit(down*4/3), 4096), rate.NewLimiter(rate.Limit(down), 4096)
			roundTrip, options := time.Duration(random.IntN(300))*time.Millisecond, client.Options{Dir: t.TempDir(), Timeout: timeout}
			var submits, reads atomic.Int32
			far := http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
				up, back := []*rate.Limiter{in}, []*rate.Limiter{out}
				if trickles && (q.URL.Path == api.PathSubmit && submits.Add(1) == 1 || q.URL.Path == api.PathDocument && reads.Add(1) == 1) {
					up, back = append(up, rate.NewLimiter(2000, 4096)), append(back, rate.NewLimiter(trickle, 4096))
				}
				body, err := io.ReadAll(paced(q.Context(), q.Body, up...))
				if err != nil || !sleep.For(q.Context(), roundTrip) {
					return
				}
				reply := httptest.NewRecorder()
				editing(b.web, b.url, func(_ *http.Request, forward func() (int, []byte)) (int, []byte) { return forward() }).
					ServeHTTP(reply, httptest.NewRequest(q.Method, q.URL.RequestURI(), bytes.NewReader(body)))
				w.WriteHeader(reply.Code)
				_, _ = io.Copy(w, paced(q.Context(), reply.Body, back...))
			})
			for range 5 {
				options.Replicas = append(options.Replicas, servePipes(t, far))
			}
			c := must(client.New(b.Trust, options))
			defer c.Close()
			details, key := entry.NewDocument(content), trusttest.Key("ALICE")
			op := &entry.SetDetails{Holder: must(c.Find(t.Context(), "10.1.0.1")).Holder.ID, Key: key.Public(), Details: details.Hash()}
			saved, err := c.Submit(t.Context(), &client.Change{Change: b.Change(op, "ALICE"), Documents: []entry.Document{details}})
			if err == nil {
				_, err = c.Document(t.Context(), saved.Index, details.Hash(), key)
			}
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("seed %d: %d bytes at %.0f a second, within %v: %w", seed, len(content), down, timeout, err))
			}
		})
	}
	return failures
}
