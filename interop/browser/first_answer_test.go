package browser

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/link"
)

// BenchmarkFirstAnswer follows a link to a lookup in a browser that has nothing, with the page and every
// node behind one slow line. It times all until the proven answer is shown, and then a reload.
func BenchmarkFirstAnswer(b *testing.B) {
	r, err := startRegistry(cluster.Options{Dir: b.TempDir(), Witnesses: 40})
	must(b, err)
	defer func() { must(b, r.stop()) }()
	for _, shape := range []link.Shape{{Mbit: 15, RoundTrip: 30 * time.Millisecond}, {Mbit: 15, RoundTrip: 150 * time.Millisecond}, {Mbit: 15, RoundTrip: 300 * time.Millisecond}} {
		b.Run(shape.String(), func(b *testing.B) {
			line := link.New(shape)
			defer line.Close()
			over := func(address string) string {
				to, err := url.Parse(address)
				must(b, err)
				near, err := line.Relay("127.0.0.1:" + to.Port())
				must(b, err)
				return strings.TrimPrefix(near, "127.0.0.1:")
			}
			// A trust file can add a replica's address, but the client would still use the one that the record has.
			var detours []string
			for _, n := range slices.Concat(r.Replicas, r.Cosigners()) {
				detours = append(detours, fmt.Sprintf("MAP %s 127.0.0.1:%s", n.Address(), over(n.URL)))
			}
			page := "http://localhost:" + over(r.page) + "/"
			var first, again time.Duration
			for b.Loop() {
				tab := newBrowserWith(b, page, detours...)
				began := time.Now()
				tab.open("#/lookup?q=10.1.0.1").sees(proven)
				first += time.Since(began)
				began = time.Now()
				tab.reload()
				tab.sees(proven)
				again += time.Since(began)
			}
			b.ReportMetric(float64(first)/float64(b.N), "ns/op")
			b.ReportMetric(again.Seconds()/float64(b.N), "s/reload")
			b.ReportMetric(float64(line.Pulled())/1e6/float64(b.N), "MB/op")
		})
	}
}
