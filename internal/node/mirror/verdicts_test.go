package mirror

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// quarantine opens epoch 2 at the leader, with verdicts that take several uploads.
func (f *fixture) quarantine(edit func(*trust.Record)) verdict.List {
	f.save(logtest.Tiny(0, 0, 10)...)
	list := make(verdict.List, 2*maxBody/32)
	for i := range list {
		list[i] = verdict.Verdict{Index: uint64(i), Class: verdict.Unauthorized, Fault: rules.NoAuthority}
	}
	record := trusttest.Recovery(f.chain.Current(), f.tree(10))
	record.QuarantineRoot = list.Root()
	edit(record)
	f.chain = trusttest.Extend(f.t, f.chain, record)
	f.pusher, f.previous = NewPusher(f.url, trusttest.Key("log-2"), nil), nil
	must(f.t, f.leader.Log.Append(certificate.Entries(record)))
	return list
}

func TestARecoveryIsNotCosignedUntilItsTrueVerdictsAreStored(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	list := f.quarantine(func(*trust.Record) {})
	round := f.round()
	if _, err := f.pusher.Push(t.Context(), round); gate.StatusOf(err) != statusNeedsVerdicts {
		t.Fatalf("without verdicts: %v", err)
	}
	round.Verdicts = archive.QuarantinePath(f.leader.Dir)
	must(t, archive.PutQuarantine(f.leader.Dir, list[1:]))
	if _, err := f.pusher.Push(t.Context(), round); err == nil {
		t.Fatal("it cosigned with one verdict left out")
	}
	must(t, archive.PutQuarantine(f.leader.Dir, list))
	_, err := f.pusher.Push(t.Context(), round)
	must(t, err)

	f.restart(func() {})
	if served, unread := archive.FindQuarantine(t.Context(), []string{f.url}, list.Root(), 10, t.TempDir()); served == nil {
		t.Errorf("it does not serve them: %v", unread)
	}
}

func TestAMirrorFetchesTheVerdictsOfARecoveryThatItMissed(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	replica := httptest.NewServer(f.leader.Handler(func(sig.PublicKey) bool { return false }))
	defer replica.Close()
	list := f.quarantine(func(r *trust.Record) { r.Config.Replicas = []string{replica.URL} })
	f.save(logtest.Tiny(1, 0, 1)...) // a later checkpoint is not held up
	must(t, archive.PutQuarantine(f.leader.Dir, list))
	must(t, f.mirror.verdicts.fetch(t.Context(), f.chain.Current().Record))
	if !archive.KeepsQuarantine(f.config.Dir, list.Root()) {
		t.Error("it does not keep them")
	}
}

func TestLostVerdictsDoNotStopAnIdleLeader(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	list := f.quarantine(func(*trust.Record) {})
	must(t, archive.PutQuarantine(f.leader.Dir, list))
	round := f.round()
	round.Verdicts = archive.QuarantinePath(f.leader.Dir)
	_, err := f.pusher.Push(t.Context(), round)
	must(t, err)
	f.restart(func() { must(t, os.Remove(archive.KeptQuarantinePath(f.config.Dir, list.Root()))) })
	f.save() // It cosigned that checkpoint itself.
	f.restart(func() { f.config.Dir = t.TempDir() })
	f.save() // It is shown that the checkpoint is saved.
}

func TestVerdictsAreFetchedSoonAfterALongOutage(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	const replica = "http://127.0.0.1:1"
	list := f.quarantine(func(r *trust.Record) { r.Config.Replicas = []string{replica} })
	f.save(logtest.Tiny(1, 0, 1)...)
	f.stop()
	f.stop = func() {}
	config, source := f.config, t.TempDir()
	config.Dial = map[string]string{replica: source} // a directory, since the test's clock stands still for a socket
	synctest.Test(t, func(t *testing.T) {
		m, err := Open(config)
		must(t, err)
		defer m.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		wg.Go(func() { m.verdicts.run(ctx) })
		time.Sleep(3 * time.Hour)
		must(t, archive.PutQuarantine(source, list))
		time.Sleep(2 * time.Minute)
		if !archive.KeepsQuarantine(config.Dir, list.Root()) {
			t.Error("two minutes after a copy came back, it still lacks them")
		}
	})
}

func TestMirrorThatLacksWhatItCosignedIsNotComplete(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	f.stop()
	f.stop = func() {}
	synctest.Test(t, func(t *testing.T) {
		m, err := Open(f.config)
		must(t, err)
		defer m.Close()
		must(t, m.archive.Log.Truncate(5))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		m.refill(ctx)
		m.archive.Maintain(ctx)
		if m.archive.Complete() {
			t.Error("it is complete with half of the entries")
		}
	})
}

func TestMirrorThatLacksARecoverysVerdictsIsNotComplete(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	list := f.quarantine(func(*trust.Record) {})
	f.save(logtest.Tiny(1, 0, 1)...)
	f.stop()
	f.stop = func() {}
	synctest.Test(t, func(t *testing.T) {
		m, err := Open(f.config)
		must(t, err)
		defer m.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		wg.Go(func() { m.archive.Maintain(ctx) })
		if time.Sleep(time.Minute); m.archive.Complete() {
			t.Error("it is complete without the verdicts")
		}
		must(t, archive.KeepQuarantine(f.config.Dir, list.Store()))
		if time.Sleep(time.Minute); !m.archive.Complete() {
			t.Error("it is not complete with them")
		}
	})
}

// It is not parallel, since it counts what the process allocates.
func TestAFalseVerdictThatIsUploadedIsNeverHeld(t *testing.T) {
	f := setUp(t)
	f.quarantine(func(*trust.Record) {})
	wide := verdict.Verdict{Class: verdict.Unauthorized, Fault: rules.NotHeld}
	for n := range uint64(1 << 20) {
		wide.Skipped = append(wide.Skipped, number.Single(number.IPv6, number.From64(2*n)))
	}
	b, path := verdict.List{wide}.Append(nil), filepath.Join(t.TempDir(), arrivingFile)
	must(t, os.WriteFile(path, b, 0o644))
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err = (&verdictKeeper{dir: t.TempDir()}).accept(file, f.chain.Current().Record)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; gate.StatusOf(err) != http.StatusBadRequest || taken > uint64(len(b)/2) {
		t.Errorf("a false list of %d bytes took %d of memory: %v", len(b), taken, err)
	}
}
