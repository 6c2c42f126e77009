// Package fartest is a log that grows at the far end of a narrow link, for tests of catching up on a simulated clock.
package fartest

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

const (
	// PerSecond is how many entries the log gains, in rounds of a Round.
	PerSecond = 400
	Round     = 250 * time.Millisecond

	entryBytes = 250
	load       = PerSecond * entryBytes
	lasts      = 5 * time.Minute
	packet     = 4096
)

// A World is one party's link, and the nodes beyond it. The party has just come back from an outage.
type World struct {
	Log logstore.Source
	// Nodes are their URLs, and Mux is what each serves.
	Nodes []string
	Mux   *http.ServeMux
	Web   *http.Client

	began             time.Time
	outage, roundTrip time.Duration
	rate              int
	link, trickling   *rate.Limiter
	// trickle is the bytes a second of the first node, or 0 if it is as quick as the others.
	trickle int
	// breaksAt is when every connection breaks, once, or 0.
	breaksAt time.Duration
}

// Run tries a party in seeded worlds, whose links have two to six times the load's rate. Step takes the party some way
// towards [World.Newest], and returns how many entries it has. It must catch up in twice the link's time, but for its round trips.
func Run(t *testing.T, start func(*testing.T, *World) (step func() uint64)) {
	log := newMemoryLog(int(PerSecond * lasts / time.Second))
	for seed := range uint64(9) {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) }) // for the calls that were left behind
			w := newWorld(log, seed)
			step := start(t, w)
			within := 2*w.linkTime() + 30*w.roundTrip + w.breaksAt
			for has := uint64(0); has == 0 || has+3*PerSecond < w.Newest().Size; has = step() {
				if took := time.Since(w.began); took > within {
					t.Fatalf("seed %d, %v: after %v it has %d of %d entries, and the link needs %v", seed, w, took, has, w.Newest().Size, w.linkTime())
				}
			}
			if took := time.Since(w.began); took > within {
				t.Errorf("seed %d, %v: it took %v, and the link needs %v", seed, w, took, w.linkTime())
			}
		})
	}
}

func newWorld(log logstore.Source, seed uint64) *World {
	random := rand.New(rand.NewPCG(seed, 1))
	w := &World{
		Log: log, Nodes: []string{"http://first", "http://second", "http://third", "http://fourth"}, Mux: http.NewServeMux(), began: time.Now(),
		outage: time.Duration(15+random.IntN(45)) * time.Second, roundTrip: time.Duration(10+random.IntN(490)) * time.Millisecond,
		rate: 2*load + random.IntN(4*load), trickle: []int{0, 2000, load / 3}[seed%3],
	}
	if seed%2 == 1 {
		w.breaksAt = time.Duration(1+random.IntN(5)) * time.Second
	}
	w.link, w.Web = rate.NewLimiter(rate.Limit(w.rate), packet), &http.Client{Transport: w}
	w.trickling = rate.NewLimiter(rate.Limit(w.trickle), packet)
	w.Mux.Handle("/log/", http.StripPrefix("/log", tiles.Handler(log, func() []byte { return nil })))
	return w
}

func (w *World) String() string {
	return fmt.Sprintf("%d bytes a second, %v away, out for %v, a trickle of %d, a break at %v", w.rate, w.roundTrip, w.outage, w.trickle, w.breaksAt)
}

// linkTime is how long the link needs for the backlog, beside the load.
func (w *World) linkTime() time.Duration { return w.outage * load / time.Duration(w.rate-load) }

// Newest returns the tree of the latest round.
func (w *World) Newest() checkpoint.Tree {
	size := uint64(min(w.outage+time.Since(w.began), lasts).Truncate(Round) * PerSecond / time.Second)
	root, _ := merkle.Root(w.Log, size) // No entries would lead to a wrong one.
	return checkpoint.Tree{Size: size, Root: root}
}

// RoundTrip implements http.RoundTripper.
func (w *World) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, reply := req.Context(), httptest.NewRecorder()
	body := &pacedBody{w: w, ctx: ctx, asked: time.Since(w.began), trickles: w.trickle > 0 && req.URL.Host == "first"}
	plain := req.Clone(ctx)
	plain.Header.Del("Accept-Encoding") // The codecs' pools must not pass from one bubble to the next.
	if !sleep.For(ctx, w.roundTrip/2) {
		return nil, ctx.Err()
	}
	if w.Mux.ServeHTTP(reply, plain); !sleep.For(ctx, w.roundTrip/2) {
		return nil, ctx.Err()
	}
	resp := reply.Result()
	body.ReadCloser = resp.Body
	resp.Request, resp.Body = req, body
	return resp, nil
}

type pacedBody struct {
	io.ReadCloser
	w        *World
	ctx      context.Context
	asked    time.Duration
	trickles bool
}

func (b *pacedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), packet)])
	wait := func(l *rate.Limiter) bool {
		turn := l.ReserveN(time.Now(), n)
		if !sleep.For(b.ctx, turn.Delay()) {
			turn.Cancel()
		}
		return b.ctx.Err() == nil
	}
	if b.trickles && !wait(b.w.trickling) || !wait(b.w.link) {
		return 0, b.ctx.Err()
	}
	if b.asked < b.w.breaksAt && b.w.breaksAt <= time.Since(b.w.began) {
		return 0, &net.OpError{Op: "read", Err: syscall.ECONNRESET}
	}
	return n, err
}
