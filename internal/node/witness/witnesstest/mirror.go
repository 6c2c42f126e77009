package witnesstest

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// Every new epoch needs a mirror. These keep no entries, for tests that must say which copies of the log exist.

// Push is a cosign.Options.Push whose mirrors cosign once the votes are in.
func Push(ctx context.Context, mirror trust.Cosigner, _ gate.Term, r *cosign.Round) ([]byte, error) {
	if _, err := r.Votes(ctx); err != nil {
		return nil, err
	}
	return cosignAs(mirror, r.Signed), nil
}

// Leading returns the options of a leader of chain's newest epoch, with Push.
func Leading(chain *trust.Chain, prove func(old, size uint64) ([]checkpoint.Hash, error)) cosign.Options {
	return cosign.Options{Prove: prove, Push: Push, Term: 1, LogKey: trusttest.Key(fmt.Sprint("log-", chain.Current().Number))}
}

// WithEmptyMirror serves the first mirror of chain's newest epoch, and returns the chain with its address.
// It answers a fence, cosigns whatever it is sent, and serves no log.
func WithEmptyMirror(t testing.TB, chain *trust.Chain) *trust.Chain {
	t.Helper()
	self := chain.Current().Config.Mirrors.Members[0]
	store, err := witness.Open(t.TempDir(), trusttest.Key(self.Name), chain, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var pending atomic.Pointer[checkpoint.Signed]
	mux := http.NewServeMux()
	mux.Handle("/", witness.NewPort(witness.UploadRoom, witness.Routes(store)))
	mux.Handle("POST /add-checkpoint", witness.Handler(func(w http.ResponseWriter, r *http.Request) ([]byte, error) {
		req, err := witness.ReadRequest(w, r)
		pending.Store(req.Signed)
		return nil, err
	}))
	mux.HandleFunc("POST /add-entries", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(cosignAs(self, pending.Load())) })
	for _, call := range []string{"votes", "cosigned", "documents", "certificate"} {
		mux.HandleFunc("POST /add-"+call, func(http.ResponseWriter, *http.Request) {})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(func() { server.Close(); _ = store.Close() })
	addresses := chain.Addresses()
	addresses.Cosigners[self.Name] = server.URL
	return chain.WithAddresses(addresses)
}

func cosignAs(mirror trust.Cosigner, s *checkpoint.Signed) []byte {
	return checkpoint.NewSigner(mirror.Name, trusttest.Key(mirror.Name)).Cosign(s.Checkpoint, time.Now()).Line()
}
