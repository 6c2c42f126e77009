package worker_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// proveRest hashes the whole log, and counts the entries that workers vouched for.
func (s *scene) proveRest() (_ *provenlog.Log, byWorkers uint64) {
	pool := s.dial(s.Context())
	o := must(s.open(s.Context(), pool))
	o.log.ProveElsewhere = func(ctx context.Context, chunks []uint64) {
		pool.Prove(ctx, o.log, chunks)
		for source := range o.copies.Opened {
			byWorkers += o.log.Used(source)
		}
	}
	must(0, o.log.ProveRest(s.Context()))
	return o.log, byWorkers
}

func TestWorkersHashTheirOwnDisksThoughOneIsLostOrHangs(t *testing.T) {
	for name, fault := range map[string]func(*http.Request){
		"none":  func(*http.Request) {},
		"lost":  func(*http.Request) { panic(http.ErrAbortHandler) },
		"hangs": func(r *http.Request) { hang(r, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			s := emptyScene(t) // not beside others: a worker that is slow to greet has its disks left unread
			var calls atomic.Int32
			s.before = func(_ *machine, r *http.Request) {
				if is(r, "prove") && calls.Add(1) == 1 {
					fault(r)
				}
			}
			s.add(2, shared.Copy("mirror0"))
			log, byWorkers := s.proveRest()
			if byWorkers != (spans-1)*stage.ChunkSize || len(log.NewHoles()) > 0 {
				t.Errorf("workers hashed %d entries; holes: %v", byWorkers, log.NewHoles())
			}
		})
	}
}

func TestWorkersVouchForNoChunkThatWasDamagedSinceTheyScannedIt(t *testing.T) {
	s := newScene(t)
	s.locations = []string{s.copyOf("mirror0")}
	s.add(1, s.locations...)
	s.fingerprints = stored.NewFingerprints()
	s.expectRight()
	spoil(s.locations[0])
	got, byWorkers := s.proveRest()
	s.machines = nil
	want, _ := s.proveRest()
	if len(want.NewHoles()) == 0 || !slices.Equal(got.NewHoles(), want.NewHoles()) || byWorkers > 0 {
		t.Errorf("with %d entries hashed by workers there are %d holes, and without %d", byWorkers, len(got.NewHoles()), len(want.NewHoles()))
	}
}
