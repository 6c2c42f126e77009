package monitor

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/store/archive/tiles/fartest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestTheMonitorTakesABacklogThatFillsItsLink(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	for i := range 600 {
		r.Describe("ALICE", entry.KindAssignment, fmt.Sprintf("10.1.%d.%d/32", i/256, i%256), "descr", rand.Text())
	}
	tree := r.View().Tree
	entries, err := r.Entries(0, int(tree.N))
	logtest.Must(t, err)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(entries))
	mirror := httptest.NewServer(a.Handler(nil))
	defer mirror.Close()
	narrow := link.New(link.Shape{Mbit: 0.15})
	defer narrow.Close()
	source, err := narrow.Relay(mirror.Listener.Addr().String())
	logtest.Must(t, err)
	m := &monitor{pulse: new(Pulse)}
	m.auditor.Chain, m.auditor.Log, m.auditor.Sources.Locations = r.Trust, progress.New(io.Discard), []string{"http://" + source}
	f := &follower{monitor: m, open: openLog, own: new(owncopy.Extender), rounds: map[checkpoint.Tree]bool{}}
	err = f.advance(t.Context(), checkpoint.Tree{Size: uint64(tree.N), Root: tree.Hash})
	if f.edge.Size() == 0 && !f.tooLarge {
		t.Errorf("it pulled %d true bytes, checked no entry, and began no audit (%v)", narrow.Pulled(), err)
	}
}

func TestAFarMonitorCatchesUpWithNoAlarm(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 3))
	fartest.Run(t, func(t *testing.T, w *fartest.World) func() uint64 {
		m := &monitor{warned: new(sync.Map)}
		m.auditor.Chain, m.auditor.Log, m.auditor.Sources.Locations = chain, progress.New(io.Discard), w.Nodes
		f := &follower{monitor: m, open: func(ctx context.Context, url string) (logstore.Source, error) {
			return tiles.Dial(ctx, url+"/log", w.Web)
		}}
		return func() uint64 {
			entries, err := f.gather(t.Context(), cmp.Or(f.awaited, w.Newest()))
			logtest.Must(t, err)
			for _, e := range entries {
				f.edge.Append(merkle.Leaf(e))
			}
			return f.edge.Size()
		}
	})
}

// A tricklingLog claims all of a log, and sends junk just quickly enough for ever.
type tricklingLog struct {
	logstore.Source
	ctx context.Context
}

func (tricklingLog) Size() uint64 { return 100 }

func (l tricklingLog) Read(uint64, int, *segment.Buffer) ([][]byte, error) {
	for sleep.For(l.ctx, 100*time.Millisecond) {
		_, _ = fetch.Watcher(l.ctx).Write(make([]byte, 4<<10))
	}
	return nil, l.ctx.Err()
}

type shortLog struct{ logstore.Source }

func (shortLog) Size() uint64 { return 1 }

func TestAMirrorThatKeepsSendingDoesNotPutOffTheAlarm(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 3))
	synctest.Test(t, func(t *testing.T) {
		m := &monitor{warned: new(sync.Map)}
		m.auditor.Chain, m.auditor.Log, m.auditor.Sources.Locations = chain, progress.New(io.Discard), []string{"liar", "honest", "another"}
		f := &follower{monitor: m, open: func(ctx context.Context, location string) (logstore.Source, error) {
			if location == "liar" {
				return tricklingLog{ctx: ctx}, nil
			}
			return shortLog{}, nil
		}}
		var err error
		for began := time.Now(); err == nil; _, err = f.gather(t.Context(), checkpoint.Tree{Size: 100}) {
			if took := time.Since(began); took > withheldAfter+fetchTimeout {
				t.Fatalf("there is no alarm after %v", took)
			}
		}
		if alarm, ok := errors.AsType[*findings.Alarm](err); !ok || alarm.Kind != findings.AlarmWithheld {
			t.Error(err)
		}
	})
}
