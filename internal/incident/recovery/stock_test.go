package recovery_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/monitor"
	"meridian.example/cadastre/internal/incident/recovery"
)

// withStockAndOffline opens an epoch with 3 stock witnesses, and takes 15 others offline, so that 25 cosign and 22 can answer a fence.
func withStockAndOffline(t *testing.T) (s *scene, offline []*node) {
	s = start(t, history.Standard)
	config := s.chain.Current().Config.Clone()
	for i := range 3 {
		config.Witnesses.Members[i].Stock = true
	}
	s.options.Config = &config
	chain := must(s.chain.Extend(s.recover().Record))
	for _, w := range chain.Current().Config.Witnesses.Members[3:] { // the opening waits only for a quorum
		s.check(s.options.Client.OpenEpoch(t.Context(), w, chain))
	}
	s.options = s.attempt("second", s.seed())
	s.options.Chain = chain
	offline = s.witnesses[25:]
	setDown(true, offline...)
	return s, offline
}

func (s *scene) refusedForQuorum() *findings.Refusal {
	s.Helper()
	_, err := recovery.Run(s.Context(), s.options)
	refusal, ok := errors.AsType[*findings.Refusal](err)
	if !ok || refusal.Cause != findings.NoQuorum {
		s.Fatalf("got %v", err)
	}
	return refusal
}

func TestRecoveryDoesNotStopWritesThatOnlyStockWitnessesKeepGoing(t *testing.T) {
	s, offline := withStockAndOffline(t)
	refusal := s.refusedForQuorum()
	if s.fencedAgain() || !strings.Contains(refusal.Reason, "nothing was fenced") {
		t.Fatalf("it stopped writes, and cannot finish: %v", refusal)
	}
	setDown(false, offline[:3]...)
	s.recover()
}

func TestAWitnessWhoseDiskTakesNoWriteIsNotCountedOnToAnswerAFence(t *testing.T) {
	s, offline := withStockAndOffline(t)
	full := offline[0]
	dir := s.history.Disk(full.name)
	s.check(errors.Join(os.Rename(dir, dir+"-away"), os.WriteFile(dir, nil, 0o600))) // no file can be made below it
	_ = full.witness.Store().NoteWrite(&fs.PathError{Op: "write", Path: dir, Err: fs.ErrInvalid})
	setDown(false, offline[:3]...)
	if refusal := s.refusedForQuorum(); !strings.Contains(refusal.Reason, "nothing was fenced") {
		t.Fatalf("it stopped writes, and cannot finish: %v", refusal)
	}
	s.check(errors.Join(os.Remove(dir), os.Rename(dir+"-away", dir)))
	s.recover()
}

func TestStockWitnessesCannotKeepAnIntruderFromBeingFenced(t *testing.T) {
	s, offline := withStockAndOffline(t)
	s.options.FenceAnyway = true
	_ = s.refusedForQuorum()
	if !s.fencedAgain() {
		t.Fatal("nothing was fenced")
	}
	s.options.FenceAnyway = false
	if refusal := s.refusedForQuorum(); strings.Contains(refusal.Reason, "nothing was fenced") {
		t.Errorf("after the fence: %v", refusal)
	}
	setDown(false, offline[:3]...)
	s.recover()
}

func TestTheMonitorSaysWhenOnlyStockWitnessesMakeTheQuorum(t *testing.T) {
	s, _ := withStockAndOffline(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var warned atomic.Bool
	s.onLog(func(line string) {
		if strings.Contains(line, "WARNING: a recovery would be refused") {
			warned.Store(true)
		}
		if strings.Contains(line, "following from") || strings.Contains(line, "; waiting") {
			if !warned.Load() || strings.Contains(line, "all is well") {
				t.Errorf("with no margin for a recovery, it says: %s", line)
			}
			cancel()
		}
	})
	if err := monitor.Follow(ctx, s.auditor(), monitor.Options{}); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestARecoveryFinishesWithTheMostStockWitnessesAndTwelveOthersOffline(t *testing.T) {
	s, offline := withStockAndOffline(t)
	setDown(false, offline[:3]...)
	s.recover()
}
