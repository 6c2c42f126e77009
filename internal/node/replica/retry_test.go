package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct/directtest"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// detach stops replica i, and loads it again outside Raft, where it reaches no peer.
func (g *registry) detach(i int) *Replica {
	cfg := g.at(i).cfg
	g.stop(i)
	cfg.Peers = slices.Clone(cfg.Peers)
	for k := range cfg.Peers {
		cfg.Peers[k].Addr = freeAddr(g.t)
	}
	r, err := openReplica(cfg)
	check(g.t, err)
	g.t.Cleanup(func() { check(g.t, r.close()) })
	_, err = r.starter.boot(g.t.Context())
	check(g.t, err)
	return r
}

func TestDamagedReplicasThatStartBeforeTheMirrorAreRepairedFromIt(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := newRegistry(t, size)
			saved := g.save(0, g.fresh())
			g.hold(saved)
			for i := range size {
				g.stop(i)
				logtest.Flip(t, filepath.Join(archive.LogDir(g.data(i)), "0000000.tail"), 0.9)
			}
			g.silence("mirror")
			for i := range size {
				failed := g.logs("the data directory is empty or damaged; fetching from the other replicas")
				g.startFrom(i, "")
				g.eventually("its first load fails", failed.Load)
			}
			g.silence()
			g.hold(saved)
		})
	}
}

func TestReplicaThatReachesNoPeerCatchesUpFromTheMirror(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	r := g.detach(2)
	saved := g.save(0, g.fresh())
	r.node.Store(g.at(g.leading()).node.Load()) // so that it is not joining
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { _ = r.catchUpLoop.keepUp(ctx) })
	g.eventually("it has the change", func() bool { return r.line.Load().base().size() > uint64(saved.index) })
}

func TestLogKeyThatComesLateIsUsedToFetchDocuments(t *testing.T) {
	g := newRegistry(t, 3)
	details := entry.NewDocument([]byte("details"))
	saved := g.save(0, g.enrol("ACME", details))
	g.hold(saved)
	g.stop(2)
	g.wipe(2)
	g.save(0, g.fresh())
	g.logKeys.Store(&[]*sig.PrivateKey{})
	g.start(2)
	g.hold(saved)
	g.logKeys.Store(&[]*sig.PrivateKey{logKey})
	g.eventually("it has the document", func() bool {
		got, _ := g.at(2).Document(saved.index, details.Hash())
		return bytes.Equal(got, details)
	})
}

func TestEmptyReplicaStartsThoughTheFoundingsMirrorWasPlain(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	old, err := url.Parse(g.chain.Current().Config.Mirrors.Members[0].URL)
	check(t, err)
	moved := httptest.NewServer(httputil.NewSingleHostReverseProxy(old))
	defer moved.Close()
	_, err = upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.Mirrors.Members[0].URL = moved.URL }))
	check(t, err)
	g.eventually("the epoch opens", func() bool { return g.at(2).View().Epoch == 2 })
	cfg := g.at(2).cfg
	cfg.Trust = g.at(2).View().Chain
	cfg.Dial = map[string]string{old.String(): "http://" + directtest.Host}
	g.stop(2)
	g.wipe(2)
	r, err := openReplica(cfg)
	check(t, err)
	check(t, r.close())
}

func TestDroppedRoundThatIsAppliedAgainAfterAnUpkeepRaisesNoAlarm(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	r := g.detach(2)
	g.hold(g.save(0, g.fresh()))
	_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.Trustees[0].Key = testKey("next trustee").Public() }))
	check(t, err)
	g.eventually("the epoch opens", func() bool { return g.at(0).View().Epoch == 2 })
	record := g.at(0).View().Chain.Current().Record

	// Take the detached replica to the record's head.
	base := r.line.Load().tip()
	for base.tree != record.Head {
		rd := &round{from: base.tree}
		for at := int64(base.size()); len(rd.entries) == 0 || entry.TypeOf(rd.entries[len(rd.entries)-1]) != entry.TypeSeal; at++ {
			entries, err := g.at(0).Entries(at, 1)
			check(t, err)
			rd.entries = append(rd.entries, entries[0])
		}
		rd.to, err = grow(r.archive.Log, base.size(), rd.entries)
		check(t, errors.Join(err, r.advancer.apply(t.Context(), rd.command())))
		base = r.line.Load().tip()
	}
	dropped := &round{from: base.tree, entries: [][]byte{entry.Seal(base.state.Root())}}
	dropped.to, err = grow(r.archive.Log, base.size(), dropped.entries)
	check(t, err)
	opened, err := (&leader{admitter: &admitter{progress: &r.progress}, replica: r}).stateAfterUpkeep(record)
	check(t, err)
	for _, rd := range []*round{dropped, opened.round, dropped, opened.round} {
		check(t, r.advancer.apply(t.Context(), rd.command()))
	}
	if tip := r.line.Load().tip(); tip.tree != opened.tree || tip.epoch().Number != 2 {
		t.Fatalf("the line ends at %s", tip.number())
	}
}

func TestLeaderWhoseCommandIsNotCommittedRefusesWrites(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r := g.at(g.leading())
	r.advancer.mu.Lock() // no proposal returns
	resume := sync.OnceFunc(r.advancer.mu.Unlock)
	defer resume()
	g.eventually("it refuses writes", func() bool { return r.Status().Problem == errNoMajority.Error() })
	resume()
	g.hold(g.save(0, g.fresh()))
}
