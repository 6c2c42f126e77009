package cosign_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
)

// delay makes the requests that slow picks wait before the witness sees them.
func delay(n *wt.Node, d time.Duration, slow func(*http.Request) bool) {
	n.Wrap = func(w *witness.Witness) http.Handler {
		return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // so that the server notices when the caller leaves
			r.Body = io.NopCloser(bytes.NewReader(body))
			if !slow(r) || sleep.For(r.Context(), d) {
				w.Handler().ServeHTTP(rw, r)
			}
		})
	}
}

func isPost(r *http.Request) bool { return r.Method == http.MethodPost }

func TestFarWitnessCatchesUpThoughRoundsNeverPause(t *testing.T) {
	t.Parallel()
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(3, 2)))
	delay(nodes[0], 400*time.Millisecond, isPost)
	delay(nodes[1], 80*time.Millisecond, isPost)
	wt.Start(nodes...)
	wt.Wait(nodes...)
	c := collector(t, chain, cosign.Options{})
	for size := uint64(1); c.Signers()[0].Size == 0; size++ {
		if size == 100 {
			t.Fatalf("it has signed none of %d rounds", size)
		}
		collect(t, c, chain, log.Tree(size))
	}
}

func TestWitnessesThatOverrunTheUsualLimitAnswerASurveyAndAPoll(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(3, 2)))
	var slow atomic.Bool
	for _, n := range nodes {
		delay(n, 5200*time.Millisecond, func(*http.Request) bool { return slow.Load() })
	}
	wt.Start(nodes...)
	wt.Wait(nodes...)
	slow.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client, polled := cosign.NewClient(nil), make(chan error, 1)
	go func() {
		_, err := client.Statements(ctx, nodes[0].Cosigner, chain)
		polled <- err
	}()
	if _, err := client.Survey(ctx, chain, nil); err != nil {
		t.Error(err)
	}
	if err := <-polled; err != nil {
		t.Error(err)
	}
}

func TestHandshakeWithAFrozenWitnessDoesNotStayOpenForEver(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(1, 1)))
	client := cosign.NewClient(map[string]string{nodes[0].URL: "https://" + frozen.Addr().String()})
	ctx, abandon := context.WithCancel(t.Context())
	go func() { _, _ = client.Status(ctx, nodes[0].Cosigner, chain) }()
	conn, err := frozen.Accept()
	abandon()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(90 * time.Second))
	if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
		t.Error("the abandoned call still has its socket")
	}
}
