package replica

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/testenv"
)

func TestALaggingReplicaLeavesReadsOnlyToCurrentPeersInReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held, current atomic.Uint64
		var full atomic.Bool
		w := &lagWatch{
			held:       func() (uint64, bool) { return held.Load(), false },
			current:    func(context.Context) uint64 { return current.Load() },
			diskIsFull: full.Load,
			log:        slog.New(slog.DiscardHandler),
		}
		go w.run(t.Context())
		time.Sleep(time.Second / 2)
		now := uint64(100)
		// The cluster saves one entry a second.
		pass := func(seconds int, lag uint64, inReach, wantBehind bool, what string) {
			for range seconds {
				now++
				held.Store(max(held.Load(), now-lag))
				if current.Store(0); inReach {
					current.Store(now)
				}
				time.Sleep(time.Second)
			}
			if w.behind.Load() != wantBehind {
				t.Errorf("%s: behind is %v", what, !wantBehind)
			}
		}
		pass(30, 2, true, false, "it is always two seconds behind")
		pass(30, 48, true, true, "it stands still")
		pass(60, 48, true, true, "it moves, 48 seconds behind")
		pass(1, 48, false, false, "no current peer is in reach")
		pass(1, 48, true, true, "one is in reach again")
		pass(1, 1, true, false, "it has caught up")
		full.Store(true)
		if pass(30, 48, true, false, "its disk is full"); !w.lags.Load() {
			t.Error("with a full disk, it serves documents that may have been erased")
		}
		if pass(1, 48, false, false, "it is alone with a full disk"); w.lags.Load() {
			t.Error("it withholds documents that no peer can give")
		}
	})
}

func TestAThawedReplicaAnswersNothingFromBeforeItsFreeze(t *testing.T) {
	for peers, withholds := range map[uint64]bool{0: false, 100: false, 101: true} {
		synctest.Test(t, func(t *testing.T) {
			w := &lagWatch{
				held:       func() (uint64, bool) { return 100, false },
				current:    func(context.Context) uint64 { return 0 }, // writes have stopped
				newest:     func(context.Context) uint64 { return peers },
				diskIsFull: func() bool { return false },
				log:        slog.New(slog.DiscardHandler),
			}
			go w.run(t.Context())
			if time.Sleep(time.Millisecond); w.withholdsReads() {
				t.Error("it withholds reads before any freeze")
			}
			w.freezes.last.Store(&pulse{at: time.Now().Add(-time.Minute)})
			if !w.withholdsReads() || !w.withholdsDocuments() {
				t.Error("it answers before it has asked its peers")
			}
			for range 10 {
				if time.Sleep(time.Second); w.withholdsReads() != withholds {
					t.Fatalf("with its peers at %d, it withholds reads: %v", peers, !withholds)
				}
			}
		})
	}
}

// Or else two replicas that both lack a third's checkpoint would each leave the reads to the other.
func TestOnlyWhatAServingPeerItselfHasCountsAsCurrent(t *testing.T) {
	g := newRegistry(t, 3)
	r := g.at(0)
	var claims [2]claim
	for i := range claims {
		saved := g.save(0, g.fresh())
		g.eventually("the replica knows the checkpoint", func() bool {
			claims[i] = r.known.Load().claim()
			return claims[i].Note != nil && claims[i].Note.Size > uint64(saved.index)
		})
	}
	claims[0].Serving = true
	for i, c := range claims {
		mux := http.NewServeMux()
		mux.HandleFunc(newestPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, c) })
		g.standIn(i+1, mux)
	}
	var current uint64
	g.eventually("the serving peer answers", func() bool {
		current = r.lag.current(t.Context())
		return current > 0
	})
	if want := claims[0].Note.Size; current != want {
		t.Errorf("it takes %d entries for current, and the only peer that serves has %d", current, want)
	}
}

func TestSlowClockKeepsNoLaggingReplicaServing(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.setWitnessesAhead(time.Hour)
	g.save(0, g.fresh())
	w := g.at(0).newLagWatch()
	w.current = func(context.Context) uint64 { return 1 << 40 }
	w.newest = w.current
	go w.run(t.Context())
	g.eventually("it leaves reads to its peers", w.behind.Load)
}

// A replica asks every second, and one record can have megabytes.
func TestAPeerSendsNoRecordThatTheAskerHas(t *testing.T) {
	g := newRegistry(t, 3)
	founded := g.at(0).known.Load()
	g.open(g.fenceForRotation())
	g.save(0, g.fresh())
	r := g.at(0)
	g.eventually("it knows the upkeep", func() bool { return r.known.Load().chain.Current().Number == 2 })
	var sent atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc(newestPath, func(w http.ResponseWriter, req *http.Request) {
		reply := httptest.NewRecorder()
		r.readiness.serveNewest(reply, req)
		var c claim
		if json.Unmarshal(reply.Body.Bytes(), &c) == nil {
			sent.Add(int64(len(c.Records)))
		}
		writeJSON(w, c)
	})
	g.stop(2)
	g.standIn(1, mux)
	hears := func(v *surveyor) func() bool {
		return func() bool {
			o := v.newest(t.Context(), nil)
			return o != nil && o.number().Epoch == 2
		}
	}
	if g.eventually("the peer answers", hears(r.surveyor)); sent.Load() > 0 {
		t.Errorf("the peer has sent %d records", sent.Load())
	}
	behind := &surveyor{progress: new(progress), group: r.surveyor.group}
	behind.known.Store(founded)
	g.eventually("a replica that lacks the record gets it", hears(behind))
}
