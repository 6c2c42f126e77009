package client_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/state"
)

// BenchmarkLookup runs a client and a server in one process, over loopback,
// and verifies every proof.
func BenchmarkLookup(b *testing.B) {
	r := servertest.New(b)
	r.Clock = func() time.Time { return time.Now().Add(time.Hour) }
	alice := r.Member("ALICE", "10.0.0.0/8")
	var batch []server.Submission
	var queries []state.Query
	for i := range 1 << 14 {
		op := assignment(alice, fmt.Sprintf("10.%d.%d.0/24", i>>6, i&63*4))
		op.Fields = entry.NewFields(map[string]string{"netname": fmt.Sprint("CUSTOMER-", i), "country": "ZA"})
		batch, queries = append(batch, server.Submission{Change: r.Change(op, "ALICE")}), append(queries, state.Query{Kind: state.QueryNumbers, Range: op.Addresses})
	}
	r.Submit(b.Context(), batch)
	c := open(b, r.Trust, b.TempDir(), servertest.Serve(b, r, server.Config{Limits: server.Limits{Rate: 1 << 30}}))
	for _, size := range []int{1, 100} {
		b.Run(fmt.Sprint(size, " to a request"), func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(16)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if some := queries[rand.IntN(len(queries)-size):][:size]; size == 1 {
						must(c.Lookup(b.Context(), some[0]))
					} else {
						must(c.LookupMany(b.Context(), some))
					}
				}
			})
			b.ReportMetric(float64(b.N*size)/b.Elapsed().Seconds(), "lookups/s")
		})
	}
}
