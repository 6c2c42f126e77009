package replica

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
)

func TestOnlyLeadersBeforeTheFirstRoundAfterALeapAreWary(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	next := g.fresh()
	for i := range 3 {
		g.stop(i)
	}
	g.start(0)
	g.start(1)
	g.hold(g.save(0, next))
	first := g.at(g.leading()).leader.Load()
	if !lead.Leapt(0, first.raft.Term()) || !first.outlook.Wary {
		t.Fatalf("the leader of term %d is not wary", first.raft.Term())
	}
	g.hold(g.save(0, g.fresh()))
	var second *leader
	g.eventually("the other replica leads", func() bool {
		first.raft.Resign()
		second = g.at(g.leading()).leader.Load()
		return second != nil && second.raft.Term() > first.raft.Term()
	})
	if second.outlook.Wary || second.outlook.Certain == 0 {
		t.Fatalf("the next leader is wary: %v, and blames changes from size %d", second.outlook.Wary, second.outlook.Certain)
	}

	// One replica stays up, and so remembers a round saved since the first leap.
	g.hold(g.save(0, g.fresh()))
	term := g.at(0).Status().Term
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !shows(r) }))
	g.stop(1)
	g.start(1)
	var third *leader
	g.eventually("it leads after a second leap", func() bool {
		if l := g.at(1).leader.Load(); l != nil {
			l.raft.Resign()
		}
		third = g.at(0).leader.Load()
		return third != nil && lead.Leapt(term, third.raft.Term())
	})
	if savedIn := third.replica.savedIn.Load().Term; !third.outlook.Wary || !lead.Leapt(0, savedIn) {
		t.Fatalf("with a round saved in term %d, the leader of term %d is wary: %v", savedIn, third.raft.Term(), third.outlook.Wary)
	}
}

func TestLeapThatLandsBesideTheTermStillMakesALeaderWary(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	g.hold(g.save(0, g.fresh()))
	r := g.at(0)
	saved := *r.savedIn.Load()
	if saved.MayHideLeap(r.momentOf(saved.Term + 1)) {
		t.Fatal("a plain election passes for a leap")
	}
	g.stop(2)
	g.start(2)
	g.eventually("the start shows, whatever the term", func() bool { return saved.MayHideLeap(r.momentOf(saved.Term + 1)) })
}

func TestSavedRoundDoesNotTakeTheTermOfOneThatWasDropped(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	cfg := g.at(2).cfg
	g.stop(2)
	r, err := openReplica(cfg)
	check(t, err)
	defer func() { check(t, r.close()) }()
	_, err = r.starter.boot(t.Context())
	check(t, err)
	apply := func(from *sealedState, entries ...[]byte) error {
		rd := &round{from: from.tree, entries: entries}
		rd.to, err = grow(r.archive.Log, from.size(), entries)
		check(t, err)
		r.advancer.proposed.Store(&sealedState{chain: from.chain, tree: rd.to, state: from.state, round: rd}) // so that it is believed
		return r.advancer.apply(t.Context(), rd.command())
	}
	base := r.line.Load().tip()
	seal := entry.Seal(base.state.Root())
	check(t, apply(base, seal)) // in term 0, since this replica has no Raft
	first := r.line.Load().tip()
	r.node.Store(g.at(g.leading()).node.Load())
	check(t, apply(first, seal))

	// A third round replaces the second, and cannot be stored.
	check(t, os.WriteFile(filepath.Join(cfg.Dir, droppedDir), nil, 0o600))
	if err := apply(first, seal, seal); err == nil || isFinal(err) || r.line.Load().tip().tree != first.tree {
		t.Fatalf("the store did not fail: %v", err)
	}
	note := checkpoint.NewSigner(first.epoch().Origin, logKey).Sign(first.tree)
	for _, c := range first.epoch().Config.Cosigners() {
		note = note.With(checkpoint.NewSigner(c.Name, testKey(c.Name)).Cosign(note.Checkpoint, time.Now()))
	}
	check(t, r.advancer.apply(t.Context(), cosignedCommand(note)))
	if term := r.savedIn.Load().Term; term != 0 || r.line.Load().base().tree != first.tree {
		t.Fatalf("the round of term 0 counts as saved in term %d", term)
	}
}

func TestReplicasThatLostTheirDisksLeapPastTheTermOfTheAbsent(t *testing.T) {
	testenv.Slow(t)
	const old = 1 << 50 // out of reach of leaps from 0
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	next, client, e := g.fresh(), cosign.NewClient(nil), g.chain.Current()
	defer client.Close()
	for i := range 3 {
		g.stop(i)
	}
	// A witness notes a leader's term, whatever it makes of the checkpoint.
	head := checkpoint.NewSigner(e.Origin, logKey).Sign(e.Record.Head)
	for _, w := range e.Config.Witnesses.Members {
		g.eventually("a witness hears the term", func() bool {
			_, _ = client.AddCheckpoint(t.Context(), w, gate.Request{Signed: head, Term: gate.NewTerm(old, e.Origin, w.Key, logKey)})
			_, err := client.AddCheckpoint(t.Context(), w, gate.Request{Signed: head, Term: gate.NewTerm(old-1, e.Origin, w.Key, logKey)})
			return gate.StatusOf(err) == http.StatusPreconditionFailed
		})
	}
	for i := range 2 {
		g.wipe(i)
		g.start(i)
	}
	g.hold(g.save(0, next))
	if term := g.at(g.leading()).Status().Term; !lead.Leapt(old, term) {
		t.Fatalf("they went on in term %d, so a log of term %d would win on its return", term, old)
	}
}
