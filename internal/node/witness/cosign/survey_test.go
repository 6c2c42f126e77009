package cosign_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A crowd is 1,000 witnesses behind one port, and a newcomer that surveys them.
type crowd struct {
	chain    *trust.Chain
	mux      *http.ServeMux
	newcomer *witness.Store
}

// newCrowd has witness i claim an epoch, if claim gives one.
func newCrowd(t *testing.T, claim func(i int, r *http.Request) (epoch uint64)) *crowd {
	c := &crowd{chain: tt.Found(t, tt.Founding(1000, 625, 0)), mux: http.NewServeMux()}
	members := c.chain.Current().Config.Witnesses.Members
	c.mux.HandleFunc("/{i}/status", func(w http.ResponseWriter, r *http.Request) {
		i, _ := strconv.Atoi(r.PathValue("i"))
		nonce, _ := entry.ParseHash(r.FormValue("nonce"))
		if s := (gate.Status{Epoch: claim(i, r)}); s.Epoch > 0 {
			s.Signature = tt.Key(members[i].Name).Sign(s.Digest(c.chain.ID(), nonce))
			_ = json.NewEncoder(w).Encode(s)
		}
	})
	server := httptest.NewServer(c.mux)
	t.Cleanup(server.Close)
	urls := map[string]string{}
	for i, w := range members {
		urls[w.Name] = fmt.Sprintf("%s/%d", server.URL, i)
	}
	var err error
	if c.newcomer, err = witness.Open(t.TempDir(), tt.Key("newcomer"), c.chain.WithAddresses(trust.Addresses{Cosigners: urls}), nil); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.newcomer.Close() })
	return c
}

func (c *crowd) relearn(t *testing.T, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return c.newcomer.Relearn(ctx, cosign.NewClient(nil))
}

func TestStartDoesNotFloodWitnessesThatCannotAnswer(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	var calls atomic.Int64
	c := newCrowd(t, func(int, *http.Request) uint64 { calls.Add(1); return 0 })
	start := time.Now()
	if c.relearn(t, time.Second) == nil {
		t.Fatal("garbage completed a survey")
	}
	if n, limit := calls.Load(), 200*time.Since(start).Seconds(); n == 0 || float64(n) > limit {
		t.Errorf("%d calls in %s", n, time.Since(start))
	}
}

func TestStartNeedsTheLastOfABareQuorum(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	var answered sync.Map
	var last atomic.Bool
	c := newCrowd(t, func(i int, r *http.Request) uint64 {
		switch {
		case i > 900:
			<-r.Context().Done()
		case i < 624 || i == 624 && last.Load():
			answered.Store(i, true)
			return 1
		}
		return 0
	})
	done := make(chan error, 1)
	go func() { done <- c.relearn(t, 2*time.Minute) }()
	eventually(t, "624 answers", func() bool {
		n := 0
		answered.Range(func(any, any) bool { n++; return true })
		return n == 624
	})
	select {
	case err := <-done:
		t.Fatalf("the survey ended one answer short: %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	last.Store(true)
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestWitnessesThatSitOnARecordDoNotHoldUpAStart(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, func(int, *http.Request) uint64 { return 2 })
	record := tt.Approve(tt.Recovery(c.chain.Current(), log.Tree(10))).Marshal()
	c.mux.HandleFunc("/{i}/epochs", func(w http.ResponseWriter, r *http.Request) {
		if i, _ := strconv.Atoi(r.PathValue("i")); i < 249 {
			<-r.Context().Done()
		}
		_, _ = w.Write(record)
	})
	if err := c.relearn(t, time.Minute); err != nil || c.newcomer.Chain().Current().Number != 2 {
		t.Fatalf("epoch %d: %v", c.newcomer.Chain().Current().Number, err)
	}
}
