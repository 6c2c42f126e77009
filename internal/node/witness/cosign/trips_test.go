package cosign_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A farWorld puts each cosigner a round trip away, on a simulated clock.
type farWorld struct {
	*escrowWorld
	ctx   context.Context          // of the simulation
	trips map[string]time.Duration // by name
}

func (w farWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	for _, n := range w.nodes {
		if strings.HasSuffix(n.URL, "//"+r.URL.Host) && sleep.For(r.Context(), w.trips[n.Name]) {
			n.ServeHTTP(reply, r)
		}
	}
	return reply.Result(), r.Context().Err()
}

// push takes one trip for the entries, and one for the votes, side by side. It gives way to the next round, as a pusher does.
func (w farWorld) push(ctx context.Context, m trust.Cosigner, term gate.Term, r *cosign.Round) ([]byte, error) {
	var lines []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if lines, err = w.escrowWorld.push(w.ctx, m, term, r); err == nil && !sleep.For(w.ctx, w.trips[m.Name]) {
			lines, err = nil, w.ctx.Err()
		}
	}()
	if !sleep.For(ctx, w.trips[m.Name]) {
		return nil, ctx.Err()
	}
	r.Fed(m.Name)
	select {
	case <-done:
		return lines, err
	case <-r.Followed():
		return nil, &cosign.Deferred{Lines: func() []byte { <-done; return lines }}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

const toWitness, toMirror = 250 * time.Millisecond, 100 * time.Millisecond

// evenlyFar has every witness and every mirror at the distances by which updates are judged.
func evenlyFar(ctx context.Context, w *escrowWorld) farWorld {
	far := farWorld{w, ctx, map[string]time.Duration{}}
	for _, c := range w.epoch.Config.Witnesses.Members {
		far.trips[c.Name] = toWitness
	}
	for _, c := range w.epoch.Config.Mirrors.Members {
		far.trips[c.Name] = toMirror
	}
	return far
}

func (w farWorld) options(term uint64) cosign.Options {
	return cosign.Options{
		Client: cosign.NewClientOver(&http.Client{Transport: w}), Push: w.push, Term: term, LogKey: tt.Key("log-1"),
		CopyFirst: func(checkpoint.Tree) bool { return true },
	}
}

func (w farWorld) begin(t *testing.T, c *cosign.Collector, size uint64) *cosign.Round {
	r, err := c.Begin(tt.Sign(w.epoch, log.Tree(size)))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// So a change waits for half a round to be sealed, and then for its own.
func TestARoundThatBeginsAtTheLastOnesVotesDelaysNeither(t *testing.T) {
	w := newEscrowWorld(t)
	synctest.Test(t, func(t *testing.T) {
		far := evenlyFar(t.Context(), w)
		c := collector(t, w.chain, far.options(1))
		defer c.Close()
		for size := uint64(2); size < 8; size++ {
			began, r := time.Now(), far.begin(t, c, size)
			if note, took := c.AwaitEarlier(t.Context(), r); size > 2 && (note == nil || took != 2*(toMirror+toWitness)) {
				t.Fatalf("the round before size %d took %v, and is saved by itself: %t", size, took, note != nil)
			}
			if !c.AwaitVotes(t.Context(), r) || time.Since(began) != toMirror+toWitness {
				t.Fatalf("the votes for size %d took %v", size, time.Since(began))
			}
		}
	})
}

// The leader is lost at the worst moment, as the replies that would save one round and bring the next one's votes are on their way.
func TestANewLeadersFirstTripRunsDuringItsElection(t *testing.T) {
	w := newEscrowWorld(t)
	synctest.Test(t, func(t *testing.T) {
		far := evenlyFar(t.Context(), w)
		old := collector(t, w.chain, far.options(1))
		old.AwaitVotes(t.Context(), far.begin(t, old, 2))
		old.AwaitVotes(t.Context(), far.begin(t, old, 3))
		synctest.Wait() // Every witness has taken both calls.
		old.Close()

		silent, options := time.Now(), far.options(2)
		options.Before = tt.Sign(w.epoch, log.Tree(2))
		for size := uint64(2); size <= 4; size++ { // The last has no votes, and must get none.
			options.Cast = append(options.Cast, options.Client.AskCastVotes(t.Context(), w.epoch, tt.Sign(w.epoch, log.Tree(size))))
		}
		time.Sleep(toWitness / 2) // the election
		c := collector(t, w.chain, options)
		defer c.Close()
		r := far.begin(t, c, 3)
		if note, _ := c.AwaitEarlier(t.Context(), r); note == nil || !c.AwaitVotes(t.Context(), r) || time.Since(silent) != toWitness {
			t.Errorf("after %v, the earlier round is saved: %t", time.Since(silent), note != nil)
		}
		if _, err := c.Await(t.Context(), r); err != nil || time.Since(silent) != 2*toWitness+toMirror {
			t.Errorf("the later round ends after %v: %v", time.Since(silent), err)
		}
		for _, n := range w.nodes {
			if voted := n.Witness.Store().State().Voted; voted.Size != 3 {
				t.Errorf("%s has voted for size %d", n.Name, voted.Size)
			}
		}
	})
}

// An update's two seconds are counted in these trips. No timer may add to them, whoever hangs and whoever leads.
func TestARoundTakesThreeTripsOrFourIfItWaitsForACopy(t *testing.T) {
	t.Parallel()
	const longestTrip = 270 * time.Millisecond
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newEscrowWorld(t), rand.New(rand.NewPCG(seed, 0))
			synctest.Test(t, func(t *testing.T) {
				var saved *checkpoint.Signed
				for term, size := uint64(1), uint64(1); term <= 4; term++ {
					far := farWorld{w, t.Context(), map[string]time.Duration{}}
					for _, group := range []trust.Group{w.epoch.Config.Witnesses, w.epoch.Config.Mirrors} {
						hung := random.IntN(len(group.Members) - group.Quorum + 1)
						for place, i := range random.Perm(len(group.Members)) {
							far.trips[group.Members[i].Name] = longestTrip - time.Duration(random.IntN(2))*time.Duration(random.Int64N(int64(longestTrip)))
							if place < hung {
								far.trips[group.Members[i].Name] = time.Hour
							}
						}
					}
					copies := random.IntN(2)
					c := collector(t, w.chain, cosign.Options{
						Client: cosign.NewClientOver(&http.Client{Transport: far}), Push: far.push, Term: term, LogKey: tt.Key("log-1"),
						Saved: saved, CopyFirst: func(checkpoint.Tree) bool { return copies == 1 },
					})
					for round := range 3 {
						size++
						began := time.Now()
						var err error
						if saved, err = c.Collect(t.Context(), tt.Sign(w.epoch, log.Tree(size))); err != nil {
							t.Fatal(err)
						}
						trips := 3 + copies
						if took := time.Since(began); took > time.Duration(trips)*longestTrip {
							t.Errorf("round %d of leader %d took %v, which is over %d trips", round, term, took, trips)
						}
					}
					c.Close()
				}
			})
		})
	}
}

func TestTheRoundTimeGoesByAQuorumThatStillAnswers(t *testing.T) {
	w := newEscrowWorld(t)
	synctest.Test(t, func(t *testing.T) {
		far := evenlyFar(t.Context(), w)
		c := collector(t, w.chain, far.options(1))
		defer c.Close()
		for i, step := range []struct{ trip, least, most time.Duration }{
			{6 * time.Second, 12 * time.Second, 40 * time.Second},
			{toWitness, 2 * toWitness, 2 * time.Second},
			{time.Hour, 0, 0},
		} {
			synctest.Wait()
			for _, witness := range w.epoch.Config.Witnesses.Members {
				far.trips[witness.Name] = step.trip
			}
			ctx, cancel := context.WithTimeout(t.Context(), 13*time.Second)
			_, err := c.Await(ctx, far.begin(t, c, uint64(2+i)))
			cancel()
			if got := c.RoundTime(); got < step.least || got > step.most {
				t.Errorf("with trips of %v, a round is taken to last %v: %v", step.trip, got, err)
			}
		}
	})
}

// A push lasts two trips, and the leader must not take the mirrors for absent during the second.
func TestSlowMirrorsShowInTheRoundTimeOnceTheyHaveStoredTheRound(t *testing.T) {
	const trip = 6 * time.Second
	w := newEscrowWorld(t)
	synctest.Test(t, func(t *testing.T) {
		far := evenlyFar(t.Context(), w)
		for _, m := range w.epoch.Config.Mirrors.Members {
			far.trips[m.Name] = trip
		}
		c := collector(t, w.chain, far.options(1))
		defer c.Close()
		c.AwaitVotes(t.Context(), far.begin(t, c, 2))
		if got := c.RoundTime(); got < 2*trip {
			t.Errorf("a round is taken to last %v", got)
		}
	})
}
