package recovery_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/monitor"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
)

// monitor starts one that reads the mirrors alone. following is closed once it has audited the log.
func (s *scene) monitor() (following <-chan struct{}, stopped <-chan error) {
	return s.monitorSaying(func(string) {})
}

// monitorSaying is monitor, which calls said with each line of progress before it goes on.
func (s *scene) monitorSaying(said func(line string)) (following <-chan struct{}, stopped <-chan error) {
	s.options = s.attempt("monitor")
	audited, result := make(chan struct{}), make(chan error, 1)
	once := sync.OnceFunc(func() { close(audited) })
	s.onLog(func(line string) {
		said(line)
		if strings.Contains(line, "following from") {
			once()
		}
	})
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Minute)
	var running sync.WaitGroup
	s.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() {
		defer once()
		result <- monitor.Follow(ctx, s.auditor(), monitor.Options{})
	})
	return audited, result
}

func (s *scene) wantAlarm(stopped <-chan error, kind string) {
	s.Helper()
	err := <-stopped
	if alarm, ok := errors.AsType[*findings.Alarm](err); !ok || alarm.Kind != kind {
		s.Fatalf("want the alarm %s, got: %v", kind, err)
	}
}

// showWitnesses has witnesses cosign checkpoints of the log in dir, and tells no other node.
func (s *scene) showWitnesses(dir string, witnesses []*node, checkpoints ...*checkpoint.Signed) {
	a := must(archive.Open(dir, archive.Options{}))
	defer func() { s.check(a.Close()) }()
	for _, w := range witnesses {
		for _, signed := range checkpoints {
			add := func(old uint64) error {
				_, err := s.add(w, gate.Request{Old: old, Proof: must(a.Log.ProveConsistency(old, signed.Size)), Signed: signed})
				return err
			}
			err := add(0)
			if size, conflict := gate.AtOf(err, http.StatusConflict); conflict {
				err = add(size)
			}
			s.check(err)
		}
	}
}

func TestOneMirrorDownDoesNotExcuseWithheldEntries(t *testing.T) {
	s, in, dir := breakInOld(t)
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	hidden := must(in.Seal())
	s.check(in.Close())
	s.showWitnesses(dir, s.witnesses, hidden)
	setDown(true, s.mirrors[0])
	_, stopped := s.monitor()
	s.wantAlarm(stopped, findings.AlarmWithheld)
}

func TestDeadSourcesDoNotExcuseWithheldEntries(t *testing.T) {
	s, in, dir := breakInOld(t)
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	hidden := must(in.Seal())
	s.check(in.Close())
	s.showWitnesses(dir, s.witnesses, hidden)
	s.options = s.attempt("monitor")
	for range 2 {
		dead := new(node)
		dead.down.Store(true)
		server := httptest.NewServer(dead)
		defer server.Close()
		s.options.Sources.Locations = append(s.options.Sources.Locations, server.URL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	s.onLog(func(line string) {
		if strings.Contains(line, "cannot be read; waiting") {
			t.Error(line)
			cancel()
		}
	})
	stopped := make(chan error, 1)
	stopped <- monitor.Follow(ctx, s.auditor(), monitor.Options{})
	s.wantAlarm(stopped, findings.AlarmWithheld)
}

func TestMirrorsThatAreAlwaysARoundBehindRaiseNoAlarm(t *testing.T) {
	s, in, _ := breakIn(t)
	following, stopped := s.monitor()
	<-following
	// Each mirror tells a reader the size that it had at the question before.
	var asked atomic.Int64
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		var last atomic.Pointer[httptest.ResponseRecorder]
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/extent") {
				honest.ServeHTTP(w, r)
				return
			}
			now := httptest.NewRecorder()
			honest.ServeHTTP(now, r)
			asked.Add(1)
			_, _ = w.Write(cmp.Or(last.Swap(now), now).Body.Bytes())
		}))
	}
	for i := 0; asked.Load() < int64(12*len(s.mirrors)) && len(stopped) == 0; i++ {
		must(in.Log(s.rename(fmt.Sprint(i)), keys(s.Key(history.VictimKey))))
		s.save(in)
		time.Sleep(50 * time.Millisecond)
	}
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	s.save(in)
	s.wantAlarm(stopped, findings.AlarmForgery)
}

func TestWitnessesWithNoTreeInCommonDoNotBlindTheMonitor(t *testing.T) {
	s, in, dir := breakInOld(t)
	following, stopped := s.monitor()
	<-following
	// The monitor hears no witness until each has been led past the forgery.
	var deaf atomic.Bool
	deaf.Store(true)
	for _, w := range s.witnesses {
		honest := *w.handler.Load()
		w.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if deaf.Load() && strings.HasSuffix(r.URL.Path, "/status") {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	s.save(in)
	// No group is more than may lie, and each is shown sizes of its own.
	groups := slices.Collect(slices.Chunk(s.witnesses, s.chain.Current().Config.Witnesses.Liars()))
	var seals []*checkpoint.Signed
	for range len(groups) * gate.MaxRecent {
		seals = append(seals, must(in.Seal()))
	}
	s.cosignWithout(in, s.witnesses) // the mirrors get it all
	s.check(in.Close())
	for i, group := range groups {
		s.showWitnesses(dir, group, seals[i*gate.MaxRecent:][:gate.MaxRecent]...)
	}
	deaf.Store(false)
	s.wantAlarm(stopped, findings.AlarmForgery)
}

func TestWitnessesThatAlwaysAnswerSlowlyDoNotBlindTheMonitor(t *testing.T) {
	s, in, _ := breakIn(t)
	following, stopped := s.monitor()
	<-following
	var asked atomic.Int64
	for _, w := range s.witnesses {
		honest := *w.handler.Load()
		w.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/status") {
				asked.Add(1)
				sleep.For(r.Context(), 2500*time.Millisecond)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	for asked.Load() < int64(len(s.witnesses)) { // so that no earlier question is still open
		time.Sleep(10 * time.Millisecond)
	}
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	s.save(in)
	s.wantAlarm(stopped, findings.AlarmForgery)
}
