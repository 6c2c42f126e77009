package replica

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/state"
)

// A slowLink answers from a handler, and takes an hour over each reply.
type slowLink struct{ http.Handler }

func (l slowLink) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Del("Accept-Encoding")
	reply := httptest.NewRecorder()
	l.ServeHTTP(reply, req)
	body := &dripping{req.Context(), reply.Body, 1 + reply.Body.Len()/720}
	return &http.Response{StatusCode: reply.Code, Header: http.Header{}, Body: io.NopCloser(body)}, nil
}

type dripping struct {
	ctx context.Context
	io.Reader
	drop int
}

func (d *dripping) Read(b []byte) (int, error) {
	if !sleep.For(d.ctx, 5*time.Second) {
		return 0, d.ctx.Err()
	}
	return d.Reader.Read(b[:min(len(b), d.drop)])
}

func TestCatchUpGoesOnWhileEntriesArrive(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	peer := g.at(0)
	o := &offer{cosigned: *peer.known.Load(), from: 2}
	web := *peer.web
	web.Transport = slowLink{peer.archive.Handler(nil)}
	synctest.Test(t, func(t *testing.T) {
		a, err := archive.Open(t.TempDir(), archive.Options{})
		check(t, err)
		defer a.Close()
		r := &advancer{archive: a, group: peer.group, web: &web}
		check(t, r.fetchLog(t.Context(), nil, o))
	})
}

func TestCatchUpLeavesASlowPeerForAnotherCopy(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	peer := g.at(0)
	o := &offer{cosigned: *peer.known.Load(), from: 2}
	g.stop(0)
	held, err := archive.Open(g.data(0), archive.Options{})
	check(t, err)
	defer held.Close()
	web := *peer.web
	web.Transport = slowLink{held.Handler(nil)}
	synctest.Test(t, func(t *testing.T) {
		a, err := archive.Open(t.TempDir(), archive.Options{})
		check(t, err)
		defer a.Close()
		check(t, a.SetCopies([]string{g.data(0)}))
		r := &advancer{archive: a, group: peer.group, web: &web}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // on the bubble's clock
		defer cancel()
		check(t, r.fetchLog(ctx, nil, o))
		check(t, ctx.Err())
	})
}

func TestReplicaStartsThoughItCannotListANewerSeed(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	backup := filepath.Join(t.TempDir(), "line\nbreak") // writing the list of copies then fails, as on a full disk
	var saved savedChange
	g.rollBack(func() {
		saved = g.save(0, g.fresh())
		g.hold(saved)
		g.awaitWitnesses()
		g.stop(0)
		check(t, os.CopyFS(backup, os.DirFS(g.data(0))))
	})
	g.startFrom(0, backup)
	g.hold(saved)
}

func TestOldDiskCatchesUpFromANewerSeed(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	backup := t.TempDir()
	var saved savedChange
	g.rollBack(func() {
		g.save(0, g.fresh())
		saved = g.save(0, g.fresh())
		g.hold(saved)
		g.awaitWitnesses()
		g.stop(0)
		check(t, os.CopyFS(backup, os.DirFS(g.data(0))))
	})
	g.silence("mirror")
	warned := g.logs(notServing)
	g.startFrom(0, backup)
	g.eventually("it serves, or says why not", func() bool { return warned.Load() || g.at(0).View() != nil })
	if g.at(0).View() == nil {
		t.Fatal("it asks for a newer seed")
	}
	g.hold(saved)
	g.silence()
	g.hold(g.save(0, g.fresh()))
}

func TestArchiveIsNotCompleteAfterAFailedCatchUp(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	var newer *offer
	g.rollBack(func() {
		g.hold(g.save(0, g.fresh()))
		newer = &offer{cosigned: *g.at(0).known.Load()}
	})
	g.silence("mirror")
	g.start(0)
	r := g.at(0)
	g.eventually("it has checked what it holds", r.archive.Filled)
	if r.advancer.take(t.Context(), newer) == nil {
		t.Fatal("it caught up from nowhere")
	}
	// Checking so short a log again takes far less than the two warnings.
	for range 2 {
		g.eventually("it says why it does not serve", g.logs(notServing).Load)
	}
	if r.archive.Filled() {
		t.Error("it is complete without entries that it knows to be saved")
	}
	g.silence()
	g.eventually("it is complete", r.archive.Complete)
}

func TestMissingVerdictsComeFromAMirror(t *testing.T) {
	g := newRegistry(t, 1)
	voided := g.save(0, g.fresh())
	g.hold(voided)
	seed := g.recoverWithout(voided)
	g.wipe(0)
	g.startFrom(0, seed)
	g.leading()
	g.stop(0)
	check(t, os.Remove(archive.QuarantinePath(g.data(0))))
	check(t, os.Remove(archive.QuarantinePath(seed)))
	missing := make(chan struct{}, 1)
	g.onLog.Store(new(func(message string) {
		if strings.Contains(message, "verdicts are missing") && len(missing) == 0 {
			missing <- struct{}{}
		}
	}))
	g.startFrom(0, "")
	held := func() bool { return archive.ReadQuarantine(g.data(0)).Len() == 1 }
	g.eventually("it has the verdicts, or says that nobody does", func() bool { return held() || len(missing) > 0 })
	if !held() {
		t.Error("it did not ask the mirror")
	}
}

func TestACatchUpGivesWayToALeaderThatIsFound(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	peer := g.at(0)
	web := *peer.web
	web.Transport = slowLink{peer.archive.Handler(nil)}
	synctest.Test(t, func(t *testing.T) {
		a, err := archive.Open(t.TempDir(), archive.Options{})
		check(t, err)
		defer a.Close()
		reign, endReign := context.WithTimeout(t.Context(), time.Minute)
		defer endReign()
		status, sought := consensus.Status{Reign: reign}, 0
		behind := &progress{}
		behind.line.Store(&line{{chain: g.chain, state: state.Empty()}})
		c := &catchUpLoop{advancer: &advancer{progress: behind, archive: a, group: peer.group, web: &web, metrics: peer.metrics}, raftStatus: func() consensus.Status { return status }}
		find := func() *offer {
			sought++
			return &offer{cosigned: *peer.known.Load(), from: 2}
		}
		if err := c.takeUnlessLed(t.Context(), find); !errors.Is(err, context.Canceled) {
			t.Errorf("a catch-up that began with no leader went on beside one: %v", err)
		}
		for _, status = range []consensus.Status{{Leader: 2, Since: time.Now()}, {Leader: 2, FedAt: time.Now()}} {
			if err := c.takeUnlessLed(t.Context(), find); err != nil || sought != 1 {
				t.Errorf("a catch-up began beside a leader that was just found, or is sending: %v", err)
			}
		}
	})
}
