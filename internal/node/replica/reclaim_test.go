package replica

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A delay holds up the calls that show cosigners a checkpoint, as a network can.
type delay struct {
	release chan struct{}
	held    atomic.Int32
	term    atomic.Uint64 // the highest of the calls that were held
	only    string        // if set, loseRound's calls to other witnesses never arrive
}

func shows(r *http.Request) bool { return r.URL.Path == "/add-checkpoint" || r.URL.Path == "/advance" }

// peek returns a request's body, and leaves it to be read again.
func peek(r *http.Request) []byte {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

// putInTerm makes a call that shows a checkpoint to a cosigner name another term.
func (g *registry) putInTerm(term uint64, cosigner string, r *http.Request) {
	key := testKey(cosigner).Public()
	if req, err := gate.ParseAdvance(peek(r)); err != nil {
		r.URL.RawQuery = gate.NewTerm(term, g.chain.Current().Origin, key, logKey).Query()[1:]
	} else if req.Vote != nil {
		req.Term = gate.NewVoteTerm(term, req.Vote.Note.Checkpoint, key, logKey)
		body := req.Marshal()
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
}

func (d *delay) hold(r *http.Request) {
	body := peek(r)
	term, _ := gate.ParseTerm(r.URL.Query())
	if req, err := gate.ParseAdvance(body); err == nil {
		term = req.Term
	}
	for old := d.term.Load(); old < term.Number; old = d.term.Load() {
		d.term.CompareAndSwap(old, term.Number)
	}
	d.held.Add(1)
	<-d.release
}

// sealed reports whether any of these replicas has an open round.
func (g *registry) sealed(places ...int) bool {
	return slices.ContainsFunc(places, func(i int) bool {
		r := g.at(i)
		return r != nil && r.line.Load() != nil && len(*r.line.Load()) > 1
	})
}

// feignCopy has a leader ask for votes as if the mirror had stored its open round, and then lost it.
func (r *running) feignCopy() {
	l, line := r.leader.Load(), *r.line.Load()
	if l == nil || len(line) == 1 || l.asking.Load() == nil {
		return
	}
	a := l.asking.Load()
	if round, err := a.Begin(a.signer.Sign(line.tip().tree)); err == nil {
		round.Fed("mirror")
	}
}

// loseRound commits s on two replicas of three, while the calls that would show
// it to the witnesses are held up. Its leader stops, and the other loses its
// disk. That one and the third are left for the caller to start.
func loseRound(g *registry, s server.Submission, d *delay) (leader int) {
	g.hold(g.save(0, g.fresh()))
	g.awaitWitnesses() // one that is still starting would refuse the only call that it gets
	leader = g.leading()
	g.stop((leader + 1) % 3)
	old := g.at(leader)
	size := old.line.Load().tip().size()
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		if !shows(r) || old.line.Load().tip().size() == size {
			return true
		}
		if name != "mirror" {
			d.hold(r)
		}
		return name != "mirror" && (d.only == "" || d.only == name)
	}))
	ctx, cancel := context.WithCancel(g.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { old.Submit(ctx, []server.Submission{s}) })
	g.eventually("every witness's call is on its way", func() bool {
		old.feignCopy()
		return d.held.Load() >= 4
	})
	cancel()
	wg.Wait()
	g.kill(leader)
	g.kill((leader + 2) % 3)
	g.wipe((leader + 2) % 3)
	return leader
}

func TestRoundThatReachesWitnessesAfterTheRestWentOnIsTakenBack(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	d := &delay{release: make(chan struct{})}
	arrive := sync.OnceFunc(func() { close(d.release); time.Sleep(200 * time.Millisecond) })
	defer arrive()
	details := entry.NewDocument([]byte("details"))
	lost, next := g.enrol("ACME", details), g.fresh()
	leader := loseRound(g, lost, d)
	g.intercept.Store(new(func(_ string, r *http.Request) bool {
		if shows(r) {
			arrive()
		}
		return true
	}))
	g.start((leader + 1) % 3)
	g.start((leader + 2) % 3)
	g.eventually("the next leader stalls", func() bool {
		r := g.at((leader + 1) % 3)
		return r.Status().Leader != "" && strings.Contains(r.Status().Problem+g.at((leader+2)%3).Status().Problem, "writes have stopped")
	})
	g.start(leader)
	g.hold(g.save(leader, next))
	if n := g.copies(lost); n != 1 {
		t.Fatalf("the witnessed change is logged %d times", n)
	}
	if got, err := g.at((leader+2)%3).Document(g.save(0, lost).index, details.Hash()); !bytes.Equal(got, details) {
		t.Fatalf("its document is %q: %v", got, err)
	}
}

func TestRoundThatItsLastHolderDroppedIsTakenBack(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	d, rival := &delay{release: make(chan struct{})}, &delay{release: make(chan struct{})}
	arrive := sync.OnceFunc(func() { close(d.release); time.Sleep(200 * time.Millisecond); close(rival.release) })
	defer arrive()
	details := entry.NewDocument([]byte("details"))
	lost, next := g.enrol("ACME", details), g.fresh()
	leader := loseRound(g, lost, d)
	// The mirror hears of the next leader's round at once, and the witnesses too
	// late. They hear of no later term, like stock ones, and so cannot tell the leaders apart.
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		if shows(r) {
			g.putInTerm(d.term.Load(), name, r)
		}
		if shows(r) && name != "mirror" && g.sealed((leader+1)%3, (leader+2)%3) {
			rival.hold(r)
		}
		return true
	}))
	g.start((leader + 1) % 3)
	g.start((leader + 2) % 3)
	g.eventually("the next leader asks the witnesses", func() bool { return rival.held.Load() >= 4 })
	g.start(leader)
	g.eventually("the old leader has dropped its round", func() bool {
		ours, theirs := g.at(leader).line.Load(), g.at((leader+1)%3).line.Load()
		return ours != nil && len(*theirs) > 1 && ours.tip().tree == theirs.tip().tree
	})
	arrive()
	g.hold(g.save(leader, next))
	if n := g.copies(lost); n != 1 {
		t.Fatalf("the witnessed change is logged %d times", n)
	}
	if got, err := g.at((leader+2)%3).Document(g.save(0, lost).index, details.Hash()); !bytes.Equal(got, details) {
		t.Fatalf("its document is %q: %v", got, err)
	}
	for i := range 3 {
		g.eventually("the dropped rounds are deleted", func() bool {
			kept, _ := os.ReadDir(filepath.Join(g.data(i), droppedDir))
			return len(kept) == 0
		})
	}
}

func TestHeldUpRequestsCannotSplitTheWitnesses(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	d, rival := &delay{release: make(chan struct{})}, &delay{release: make(chan struct{})}
	arrive := sync.OnceFunc(func() { close(d.release); time.Sleep(200 * time.Millisecond); close(rival.release) })
	defer arrive()
	lost, next := g.fresh(), g.fresh()
	leader := loseRound(g, lost, d)
	others := []int{(leader + 1) % 3, (leader + 2) % 3}
	// The next leader's round reaches two witnesses before the lost one does, and two after.
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		if shows(r) && (name == "w3" || name == "w4") && g.sealed(others...) {
			rival.hold(r)
		}
		return true
	}))
	g.start(others[0])
	g.start(others[1])
	g.eventually("the next leader asks the witnesses", func() bool { return rival.held.Load() >= 2 })
	time.Sleep(200 * time.Millisecond)
	arrive()
	g.hold(g.save(others[0], next))
	if n := g.copies(lost); n != 0 {
		t.Fatalf("the lost change is logged %d times", n)
	}
}

func TestOneWitnessThatSignedALostRoundIsNotLeftBehind(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	d := &delay{release: make(chan struct{}), only: "w1"}
	arrive := sync.OnceFunc(func() { close(d.release); time.Sleep(200 * time.Millisecond) })
	defer arrive()
	lost, next := g.fresh(), g.fresh()
	leader := loseRound(g, lost, d)
	asked := make(chan struct{})
	late := sync.OnceFunc(func() { arrive(); close(asked) })
	// The others give the next leader its quorum first.
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		if shows(r) && name == "w1" {
			late()
		}
		return true
	}))
	g.start((leader + 1) % 3)
	g.start((leader + 2) % 3)
	<-asked
	g.start(leader)
	g.hold(g.save(leader, next))
	g.silence("w2")
	g.hold(g.save(leader, g.fresh()))
	if n := g.copies(lost); n != 1 {
		t.Fatalf("the witnessed change is logged %d times", n)
	}
}

func TestRestGoOnAtOnceSoThatALostRoundCanStrandNoWitness(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	d := &delay{release: make(chan struct{})}
	arrive := sync.OnceFunc(func() { close(d.release); time.Sleep(200 * time.Millisecond) })
	defer arrive()
	lost, next := g.fresh(), g.fresh()
	leader := loseRound(g, lost, d)
	g.silence()
	g.start((leader + 1) % 3)
	g.start((leader + 2) % 3)
	g.eventually("the idle registry has left the lost round's start behind", func() bool {
		v := g.at((leader + 1) % 3).View()
		return v != nil && uint64(v.Tree.N) > lost.Change.Stamp.Seen+2
	})
	arrive()
	g.hold(g.save((leader+1)%3, next))
	if n := g.copies(lost); n != 0 {
		t.Fatalf("the lost change is logged %d times", n)
	}
}

// A mirror gets a round's cosignatures only with the next round.
func TestLastSavedRoundIsTakenBackFromTheMirror(t *testing.T) {
	for name, restarted := range map[string]int{"all return": 3, "one stays down": 2} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			g.hold(g.save(0, g.fresh()))
			details := entry.NewDocument([]byte("details"))
			next := g.fresh()
			saved := g.save(0, g.enrol("ACME", details))
			g.silence("mirror")
			for i := range 3 {
				g.kill(i)
				g.wipe(i)
			}
			g.silence()
			for i := range restarted {
				g.start(i)
			}
			g.hold(saved, g.save(0, next))
			if got, err := g.at(1).Document(saved.index, details.Hash()); !bytes.Equal(got, details) {
				t.Fatalf("the document is %q: %v", got, err)
			}
		})
	}
}

func TestLostDisksFollowUpkeepThatOnlyCosignersRemember(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	saved := []savedChange{g.save(0, g.fresh())}
	keys := []*sig.PrivateKey{logKey, testKey("second log key"), testKey("third log key")}
	g.logKeys.Store(&keys)
	for _, key := range keys[1:] {
		g.hold(saved...)
		_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = key.Public() }))
		check(t, err)
		if key == keys[1] {
			saved = append(saved, g.save(0, g.fresh()))
		}
	}
	next := g.fresh()
	g.silence("mirror") // so it never learns that the last epoch opened
	g.logKeys.Store(new(keys[2:]))
	for i := range 3 {
		g.kill(i)
		g.wipe(i)
	}
	g.silence()
	for i := range 3 {
		g.start(i)
	}
	g.hold(append(saved, g.save(0, next))...)
}

func TestRoundThatOnlyTheMirrorHeardOfDoesNotBarTheNext(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	lost, next := g.fresh(), g.fresh()
	g.stop(0)
	old := t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(g.data(0))))
	g.start(0)
	r := g.at(g.leading())
	size := r.line.Load().tip().size()
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		return r.line.Load().tip().size() == size || name == "mirror" && !strings.HasSuffix(req.URL.Path, "/add-entries")
	}))
	go r.Submit(t.Context(), []server.Submission{lost})
	g.eventually("the round is stuck", func() bool { return r.line.Load().tip().size() > size && r.Status().Problem != "" })
	g.kill(0)
	g.wipe(0)
	check(t, os.Rename(old, g.data(0)))
	g.silence()
	g.start(0)
	g.hold(g.save(0, next))
}

func TestLoneReplicaOnAnOldDiskGivesNoOldAnswer(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	g.stop(0)
	old := t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(g.data(0))))
	g.start(0)
	saved := g.save(0, g.fresh())
	g.stop(0)
	g.wipe(0)
	check(t, os.Rename(old, g.data(0)))
	g.start(0)
	g.eventually("it serves", func() bool { return g.at(0).View() != nil })
	if size := g.at(0).View().Tree.N; size <= saved.index {
		t.Fatalf("its first answers are at size %d, before saved entry %d", size, saved.index)
	}
}

func TestReadsResumeAfterARestartWithNoWitnesses(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.save(0, g.fresh())
	g.silence("w1", "w2", "w3", "w4")
	g.stop(0)
	g.start(0)
	g.hold(saved)
}
