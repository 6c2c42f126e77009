package witness_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
)

func openStore(t *testing.T) *witness.Store {
	chain := escrowing(t)
	s, err := witness.OpenSimulated(t.TempDir(), tt.Key(chain.Current().Config.Witnesses.Members[0].Name), chain)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func TestNoSignatureIsVerifiedUnderAWitnesssLock(t *testing.T) {
	s := openStore(t)
	e := s.Chain().Current()
	_, err := s.Advance(escrowed(e, log, 20), time.Now())
	must(t, err)
	old, forged := escrowed(e, log, 10), gate.NewHoldList(e, 1, nil, tt.Key("stranger"))
	votes, holds := witness.Locks(s)
	for call, c := range map[string]struct {
		lock *sync.Mutex
		junk func()
	}{
		"advance":        {votes, func() { _, _ = s.Advance(old, time.Now()) }},
		"add-checkpoint": {votes, func() { _, _ = s.Add(gate.Request{Signed: old.Escrowed.Note}, time.Now()) }},
		"holds":          {holds, func() { _, _ = s.Holds(gate.HoldsRequest{Offer: forged}) }},
	} {
		if testenv.MostlyUnder(c.lock, c.junk) {
			t.Errorf("a stranger's %s holds the lock for most of its work", call)
		}
	}
}

func TestBusyWitnessIsAskedForItsClockAgain(t *testing.T) {
	s := openStore(t)
	mux := witness.NewPort(witness.UploadRoom, witness.Routes(s))
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) < 3 {
			http.Error(w, "busy", http.StatusTooManyRequests)
			return
		}
		mux.ServeHTTP(w, r)
	}))
	defer server.Close()
	w := s.Chain().Current().Config.Witnesses.Members[0]
	w.URL = server.URL
	_, err := client.Rows(t.Context(), w, s.Chain(), 0)
	must(t, err)
}
