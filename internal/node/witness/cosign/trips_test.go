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

// push takes one trip for the entries, and one for the votes, side by side.
func (w farWorld) push(ctx context.Context, m trust.Cosigner, term gate.Term, r *cosign.Round) ([]byte, error) {
	defer time.AfterFunc(w.trips[m.Name], func() { r.Fed(m.Name) }).Stop()
	lines, err := w.escrowWorld.push(ctx, m, term, r)
	if err == nil && !sleep.For(ctx, w.trips[m.Name]) {
		return nil, ctx.Err()
	}
	return lines, err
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
					far := farWorld{w, map[string]time.Duration{}}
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
