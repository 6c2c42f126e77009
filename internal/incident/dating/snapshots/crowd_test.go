package snapshots

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A narrowLink brings witnesses' rows in equal shares of its rate. The hosts are the witnesses' names.
type narrowLink struct {
	chain  *trust.Chain
	rows   []clock.Row
	frozen map[string]bool
	// perByte is the time that one takes.
	perByte time.Duration
	mu      sync.Mutex
	free    time.Time
}

func (l *narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	if l.frozen[r.URL.Host] {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if trace := httptrace.ContextClientTrace(ctx); trace != nil {
		trace.GotFirstResponseByte()
	}
	q, _ := clock.ParseQuery(r.URL.Query())
	page := q.Sign(l.chain.ID(), q.Select(l.rows), trusttest.Key(r.URL.Host))
	const turns = 50
	for range turns {
		l.mu.Lock()
		l.free = time.Now().Add(max(0, time.Until(l.free)) + l.perByte*time.Duration(len(page))/turns)
		wait := time.Until(l.free)
		l.mu.Unlock()
		if !sleep.For(ctx, wait) {
			return nil, ctx.Err()
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(page))}, nil
}

func TestTheRowsOfManyWitnessesCrossANarrowLinkInItsOwnTime(t *testing.T) {
	const witnesses, quorum = 400, 250
	chain, addresses := trusttest.Found(t, trusttest.Founding(witnesses, quorum, 0)), trust.Addresses{Cosigners: map[string]string{}}
	link := &narrowLink{chain: chain, frozen: map[string]bool{}, rows: []clock.Row{{Epoch: 1, Tree: checkpoint.Tree{Size: longLog}, Time: 1}}}
	for i, w := range chain.Current().Config.Witnesses.Members {
		addresses.Cosigners[w.Name], link.frozen[w.Name] = "http://"+w.Name, i >= quorum
	}
	const each = time.Second / 2 // two pages at 15 Mbit/s
	link.perByte = each / (clock.RowBytes + 64)
	synctest.Test(t, func(t *testing.T) {
		began, client := time.Now(), cosign.NewClientOver(&http.Client{Transport: link})
		heard := New(Options{Client: client, Chain: chain.WithAddresses(addresses), Head: anyHead{}, Up: quorum}).Quorum(t.Context())
		if took := time.Since(began); heard.Complete != quorum || took > quorum*each*11/10 {
			t.Errorf("%d witnesses were heard in %v, and the link carries all %d in %v", heard.Complete, took, quorum, quorum*each)
		}
	})
}
