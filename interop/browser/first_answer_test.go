package browser

import (
	"net/url"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/trust"
)

// BenchmarkFirstAnswer follows a link to a lookup in a browser that has nothing, with the page and the
// replica behind one slow line. It times all until the proven answer is shown, and then a reload.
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
				return "http://" + near
			}
			chain, err := r.Chain()
			must(b, err)
			web, page, err := servePage(r.program, writeFile(b, "trust", chain.WithAddresses(trust.Addresses{Replicas: []string{over(r.Replicas[0].URL)}}).Marshal()))
			must(b, err)
			defer stopPage(web)
			page = over(page) + "/"
			var first, again time.Duration
			for b.Loop() {
				tab := newBrowser(b, page)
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
