package cosign_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
)

// slowing starts 40 witnesses. Each handles a request at once, and delays the
// reply by what delay says when the request arrives.
func slowing(t testing.TB, delay func(index int) time.Duration) (round func() time.Duration) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(40, 25)))
	for i, n := range nodes {
		n.Wrap = func(w *witness.Witness) http.Handler {
			honest := w.Handler()
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				reply := time.After(delay(i))
				honest.ServeHTTP(w, r)
				select {
				case <-reply:
				case <-r.Context().Done():
				}
			})
		}
	}
	wt.Start(nodes...)
	wt.Wait(nodes...)
	log, size := tt.NewLog(1<<14, 0), uint64(0)
	c := cosign.NewCollector(chain, wt.Leading(chain, log.Prove))
	t.Cleanup(c.Close)
	return func() time.Duration {
		size++
		start := time.Now()
		if _, err := c.Collect(t.Context(), tt.Sign(chain.Current(), log.Tree(size))); err != nil {
			t.Fatal(err)
		}
		return time.Since(start)
	}
}

// BenchmarkSlowWitnesses runs a round a second, with round trips of 20 to 250 ms
// and 12 witnesses that take 4 s. The slow set stays, or moves every round.
func BenchmarkSlowWitnesses(b *testing.B) {
	for _, step := range []int{0, 12} {
		b.Run(fmt.Sprintf("moving-by-%d", step), func(b *testing.B) {
			var rounds atomic.Int64
			round := slowing(b, func(i int) time.Duration {
				if n := int(rounds.Load()); n > 0 && (i+n*step)%40 < 12 {
					return 4 * time.Second
				}
				return time.Duration(20+i*17%40*230/39) * time.Millisecond
			})
			round()
			var times []time.Duration
			for b.Loop() {
				rounds.Add(1)
				took := round()
				times = append(times, took)
				time.Sleep(time.Second - took)
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds(), "median-s")
			b.ReportMetric(times[len(times)-1].Seconds(), "worst-s")
		})
	}
}
