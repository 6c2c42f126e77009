package replica

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestReplacedWitnessesHideNoUpkeepThatASlowMirrorShows(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackAnUpkeep()
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		return name != "mirror" || sleep.For(r.Context(), 5*surveyTimeout/4)
	}))
	g.holdsBack(saved)
}

func TestRestoredReplicaAsksTheMirrorThatAnUnopenedUpkeepDrops(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.save(0, g.fresh())
	g.hold(saved)
	listeners := map[string]net.Listener{}
	next := g.cosigner("mirror2", listeners)
	g.startCosigner(next.Name, listeners[next.Name])
	chain, err := g.chain.Extend(g.fenceFor(func(c *trust.Config) { c.Mirrors.Members = []trust.Cosigner{next} }))
	check(t, err)
	client := g.at(0).cosigners
	g.stop(0)
	g.wipe(0)
	for _, w := range chain.Current().Config.Witnesses.Members {
		g.eventually("a witness has the record", func() bool { return client.OpenEpoch(t.Context(), w, chain) == nil })
	}
	g.start(0)
	g.hold(saved, g.save(0, g.fresh()))
}

func TestDamagedCheckpointIsMadeUpForByTheSeedOrAMirror(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for _, source := range []string{"seed", "mirror"} {
		t.Run(source, func(t *testing.T) {
			g := newRegistry(t, 3)
			g.open(g.fenceForRotation())
			saved := g.save(0, g.fresh())
			g.hold(saved, g.save(0, g.fresh()))
			for i := range 3 {
				g.stop(i)
			}
			check(t, os.WriteFile(filepath.Join(g.data(0), "checkpoint"), []byte("rot"), 0o644))
			if source == "seed" {
				g.silence("mirror")
				g.startFrom(0, g.data(1))
			} else {
				g.start(0)
			}
			g.eventually("it serves the saved change", func() bool { v := g.at(0).View(); return v != nil && v.Tree.N > saved.index })
		})
	}
}

func TestDamagedRecordIsMendedFromAMirror(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			g := newRegistry(t, replicas)
			founding := g.chain
			g.open(g.fenceForRotation())
			g.open(g.fenceForRotation())
			saved := g.save(0, g.fresh())
			g.hold(saved, g.save(0, g.fresh()))
			for i := range replicas {
				g.stop(i)
			}
			file := filepath.Join(g.data(0), "epochs", "000003.record")
			check(t, os.Remove(file))
			check(t, os.WriteFile(file, []byte("rot"), 0o644))
			g.chain = founding
			g.start(0)
			g.eventually("it serves the saved change", func() bool { v := g.at(0).View(); return v != nil && v.Tree.N > saved.index })
			if epoch := g.at(0).archive.Chain().Current().Number; epoch != 3 {
				t.Errorf("its stored records end with epoch %d", epoch)
			}
		})
	}
}

func TestRecordInTheTrustFileOfARestoredReplicaDropsNoPause(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.pause(0, true)
	chain, err := g.chain.Extend(g.fenceForNewWitnesses())
	check(t, err)
	g.stop(0)
	g.wipe(0)
	g.silence("w1", "w2")
	waits := g.logs("cannot take back what cosigners were shown")
	g.chain = chain
	g.start(0)
	g.eventually("it opens the epoch, or waits for the old witnesses", func() bool {
		v := g.at(0).View()
		return waits.Load() || v != nil && v.Epoch == 2
	})
	g.silence()
	g.save(0, g.fresh())
	g.wantRefused(sale, "an alarm")
}

func TestRestoreJustAfterAnUpkeepNeedsNoOldWitness(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale, saved := g.sale("AS7"), g.save(0, g.fresh())
	g.pause(0, true)
	g.open(g.fenceForNewWitnesses())
	g.kill(0) // The mirror gets an epoch's first saved checkpoint only with the next round.
	g.wipe(0)
	g.silence("w1", "w2", "w3", "w4")
	g.start(0)
	g.hold(saved, g.save(0, g.fresh()))
	g.wantRefused(sale, "an alarm")
}
