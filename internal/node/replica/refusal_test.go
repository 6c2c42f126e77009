package replica

import (
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/testenv"
)

// A link carries the other replicas' connections to one replica. Cut, it loses them all.
type link struct {
	cut   atomic.Bool
	mu    sync.Mutex
	conns []net.Conn
}

func (k *link) set(cut bool) {
	k.cut.Store(cut)
	k.mu.Lock()
	defer k.mu.Unlock()
	if !cut {
		for _, c := range k.conns {
			c.Close()
		}
	}
}

func (k *link) serve(l net.Listener, to string) {
	for {
		in, err := l.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", to)
		if err != nil {
			in.Close()
			continue
		}
		k.mu.Lock()
		k.conns = append(k.conns, in, out)
		k.mu.Unlock()
		go func() {
			defer in.Close()
			_, _ = io.Copy(in, out)
		}()
		go func() {
			defer out.Close()
			for b := make([]byte, 32<<10); ; {
				n, err := in.Read(b)
				if err != nil {
					return
				}
				if !k.cut.Load() {
					_, _ = out.Write(b[:n])
				}
			}
		}()
	}
}

// The three replicas that hold a committed round come back empty, together. All
// five then answer the survey, so the term does not leap.
func TestRefusedSubmissionIsNeverSaved(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	links, through := make([]link, 5), slices.Clone(g.peers)
	for i := range 5 {
		g.stop(i)
		l := listen(t)
		defer l.Close()
		through[i] = peer.Member{Key: g.peers[i].Key, Addr: l.Addr().String()}
		go links[i].serve(l, g.peers[i].Addr)
	}
	start := func(i int) { g.startAmong(i, filepath.Join(g.dir, found.SeedDir), through) }
	for i := range 5 {
		start(i)
	}
	g.hold(g.save(0, g.fresh()))
	change, first := g.fresh(), g.leading()
	g.hold(g.save(0, g.fresh()))
	holders, asked, other := []int{first, (first + 1) % 5, (first + 2) % 5}, (first+3)%5, (first+4)%5
	old := g.at(first)
	size, term := old.line.Load().tip().size(), old.Status().Term

	// Two replicas stop hearing the leader. The round reaches the mirror and two of four witnesses.
	var stored atomic.Bool
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		grown := old.line.Load().tip().size() > size
		if grown && name == "mirror" && r.URL.Path == "/add-entries" {
			stored.Store(true)
		}
		return !grown || !shows(r) || name != "w3" && name != "w4"
	}))
	links[asked].set(true)
	links[other].set(true)
	reply := make(chan server.Result, 1)
	go func() { reply <- g.submit(asked, change) }() // sent once, and never again
	g.eventually("the mirror has the round", stored.Load)
	time.Sleep(50 * time.Millisecond)

	var wg sync.WaitGroup
	for _, i := range holders {
		wg.Go(func() { g.kill(i); g.wipe(i) })
	}
	wg.Wait()
	g.silence()
	links[asked].set(false)
	links[other].set(false)
	for _, i := range holders {
		wg.Go(func() { start(i) })
	}
	wg.Wait()

	result := <-reply
	g.save(asked, g.fresh())
	now := g.at(g.leading()).Status().Term
	t.Logf("%s (retry %v: %s); term %d, then %d; leapt: %v; logged %d times", result.Outcome, result.Retry, result.Reason, term, now, lead.Leapt(0, now), g.copies(change))
	if result.Outcome == api.Refused && g.copies(change) > 0 {
		t.Error("honest replicas refused a submission, and then saved it")
	}
}

func TestFollowerKeepsAChangeFromALeaderThatIsRefusingWrites(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	change := g.fresh()
	g.silence("w1", "w2")
	follower, l := g.at(g.follower()), g.at(g.leading()).leader.Load()
	g.eventually("the outage shows", func() bool {
		return l.closedTo(nil, nil) != nil && follower.isQuiet()
	})
	// The lead moves while the leader has the follower's request.
	status := follower.raftStatus()
	reign, end := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer end()
	status.Reign = reign
	l.mu.Lock()
	d := follower.ask(t.Context(), status, []server.Submission{change}, submitTimeout)[0]
	l.mu.Unlock()
	if d.Outcome != api.Refused {
		t.Fatalf("a handover left the change in doubt: %+v", d)
	}
	if result := follower.Submit(t.Context(), []server.Submission{change})[0]; result.Outcome != api.Refused || !result.Retry || result.Final {
		t.Fatalf("in an outage: %+v", result)
	}
}
