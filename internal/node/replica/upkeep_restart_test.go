package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// fenceFor fences the newest epoch, and returns the signed record of the next, which no replica has seen.
func (g *registry) fenceFor(edit func(*trust.Config)) *trust.Record {
	g.t.Helper()
	at := g.leading()
	order := g.at(at).line.Load().tip().epoch().Fence("upkeep")
	order.Sign(trusteeKey)
	job := upkeep.Job{
		Dir: g.t.TempDir(), Chain: g.chain, Edit: edit, Replica: g.operator(at, operatorKey),
		Trustees: ceremony.Signatures{Copies: []trust.Statement{order}},
	}
	if _, err := upkeep.Run(g.t.Context(), job); !errors.As(err, new(*ceremony.Waiting)) {
		g.t.Fatalf("with no signature for its record, the upkeep ended with %v", err)
	}
	record, err := durable.Load(filepath.Join(job.Dir, "record"), trust.ParseRecord)
	check(g.t, err)
	record.Sign(trusteeKey)
	return record
}

// fenceForRotation is fenceFor a new log key, which every replica is given.
func (g *registry) fenceForRotation() *trust.Record {
	g.t.Helper()
	next := testKey(fmt.Sprint("log key ", g.seq.Add(1)))
	g.logKeys.Store(new(append(slices.Clone(*g.logKeys.Load()), next)))
	return g.fenceFor(func(c *trust.Config) { c.LogKey = next.Public() })
}

func (g *registry) keepOnlyNewestLogKey() {
	keys := *g.logKeys.Load()
	g.logKeys.Store(new(keys[len(keys)-1:]))
}

// open hands a record in until its epoch is open, as an operator would.
func (g *registry) open(record *trust.Record) {
	g.t.Helper()
	c := g.operator(0, operatorKey)
	g.eventually("the epoch opens", func() bool { return c.Upkeep(g.t.Context(), record) == nil })
}

// logUnopened hands in a record whose epoch cannot open, and returns once every replica has its round.
func (g *registry) logUnopened(record *trust.Record) {
	g.t.Helper()
	g.saveNothingUpTo(record.Epoch)
	ctx, cancel := context.WithCancel(g.t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	c := g.operator(0, operatorKey)
	wg.Go(func() {
		for c.Upkeep(ctx, record) != nil && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
	for i := range g.running {
		g.eventually("the record is logged", func() bool {
			l := g.at(i).line.Load()
			return l != nil && l.tip().epoch().Number == record.Epoch
		})
	}
}

// saveNothingUpTo keeps the last step of each new round from the witnesses, in the epochs up to one.
func (g *registry) saveNothingUpTo(epoch uint64) {
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		advance, err := gate.ParseAdvance(peek(req))
		return err != nil || advance.Escrowed == nil || trust.NumberOf(advance.Escrowed.Note.Checkpoint).Epoch > epoch
	}))
}

func (g *registry) restart(places ...int) {
	for _, i := range places {
		g.kill(i)
	}
	for _, i := range places {
		g.start(i)
	}
}

// commandsOf returns the commands of a replica's snapshot.
func commandsOf(t *testing.T, r *Replica) [][]byte {
	t.Helper()
	snapshot, err := machine{r}.Snapshot()
	check(t, err)
	return readList(new(codec.NewReader(snapshot)))
}

// applyAll gives each command one try.
func applyAll(t *testing.T, r *Replica, commands ...[]byte) {
	t.Helper()
	for _, command := range commands {
		check(t, r.advancer.apply(t.Context(), command))
	}
}

func TestRoundsThatAnUpkeepDroppedAreSkippedAfterARestart(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	leader, _, _ := g.openTwoRounds()
	dropped := *g.at(leader).line.Load()
	record := g.fenceForRotation()
	g.saveNothingUpTo(1)
	g.open(record)
	for i := range 3 {
		g.eventually("the opening is saved", func() bool { return g.at(i).line.Load().base().epoch().Number == 2 })
	}
	g.restart(0, 1)

	// A compaction between the two rounds must not leave the second in Raft's log without the first.
	r := g.detach(2)
	applyAll(t, r, dropped[1].round.command())
	if _, err := (machine{r}).Snapshot(); err == nil {
		t.Error("Raft's log can be compacted between two dropped rounds")
	}
	applyAll(t, r, dropped[2].round.command(), cosignedCommand(r.line.Load().base().note))
	commandsOf(t, r)
	g.hold(g.save(0, g.fresh()))
}

func TestUpkeepThatReplacedAnotherOutlastsACompaction(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	g.hold(g.save(0, g.fresh()))
	g.logUnopened(g.fenceForRotation())
	g.logUnopened(g.fenceForRotation())
	l := *g.at(0).line.Load()
	if len(l) != 2 {
		t.Fatalf("the line has %d states, so the second record did not replace the first", len(l))
	}
	present, released := commandsOf(t, g.at(0).Replica), [][]byte{cosignedCommand(l.base().note), l.tip().round.command()}
	restore := func(r *Replica, commands [][]byte) {
		t.Helper()
		if applyAll(t, r, commands...); r.line.Load().tip().tree != l.tip().tree {
			t.Fatal("the line does not end in the second record's round")
		}
	}
	forgetful := func(i int) *Replica {
		r := g.detach(i)
		check(t, os.RemoveAll(r.dropped.dir))
		return r
	}
	restore(forgetful(0), released) // the cosigners have the first record
	g.silence("w1", "w2", "w3", "w4", "mirror")
	restore(g.detach(1), released) // so has the round that the replica dropped
	restore(forgetful(2), present)
	check(t, os.RemoveAll(g.at(3).dropped.dir))
	if _, err := g.at(3).advancer.chainBefore(t.Context(), l[:1], l.tip().epoch().Record); err != nil {
		t.Errorf("a peer has the first record, and yet: %v", err)
	}
}

func TestRotationNeedsNoRetiredKey(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	sale := g.sale("AS7")
	g.pause(0, true)
	record := g.fenceForRotation()
	g.keepOnlyNewestLogKey()
	g.restart(0, 1, 2)
	g.open(record)
	g.hold(g.save(0, g.fresh()))
	g.wantRefused(sale, "an alarm")
}

func TestAnyReplicaCanRestartAtAnyStepOfAnUpkeep(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g, random := newRegistry(t, 3), rand.New(rand.NewPCG(seed, 1))
			step := func(name string) {
				places := random.Perm(3)[:random.IntN(4)]
				t.Logf("%s: restarting %v", name, places)
				time.Sleep(3 * g.compactEvery)
				g.restart(places...)
			}
			if seed%2 == 1 {
				g.compactEvery = 30 * time.Millisecond
				g.restart(0, 1, 2)
			}
			saved := g.save(0, g.fresh())
			g.hold(saved)
			if seed%3 != 1 {
				g.openTwoRounds()
			}
			var record *trust.Record
			for range 1 + random.IntN(2) {
				record = g.fenceForRotation()
				if random.IntN(2) == 0 {
					g.keepOnlyNewestLogKey()
				}
				step("fenced")
				g.logUnopened(record)
				step("logged")
			}
			g.saveNothingUpTo(record.Epoch - 1)
			g.open(record)
			step("open")
			g.restart(0, 1, 2)
			g.hold(saved, g.save(0, g.fresh()))
		})
	}
}
