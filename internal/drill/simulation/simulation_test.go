package simulation

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

var (
	schedules = flag.Uint64("schedules", 3000, "how many schedules to run")
	first     = flag.Uint64("first", 0, "the seed of the first")
)

// rules are the decisions that a test can replace with faulty ones.
type rules struct {
	apply      func(*gate.Gate, gate.AdvanceRequest) (gate.Outcome, error)
	checkVotes func(*trust.Epoch, *checkpoint.Signed) error
	toCosign   func(notes *proof.Notes, last, next checkpoint.Tree, holds func(checkpoint.Tree) bool) proof.Need
	fed        func(t *tally.Tally, mirror string)
	isSaved    func(*round) bool
	findHead   func(head.Evidence, *stitch.Pool, stitch.Effort) (*head.Head, error)
	cuts       func(head.Evidence, *stitch.Pool) []head.Cut
	approve    func(*trust.Epoch, *trust.Record) error
	recomputed func(w *world, recovery *trust.Record, adopted, root entry.Hash) error
}

var product = rules{
	apply:      (*gate.Gate).Apply,
	checkVotes: (*trust.Epoch).CheckVotes,
	toCosign: func(notes *proof.Notes, last, next checkpoint.Tree, _ func(checkpoint.Tree) bool) proof.Need {
		return notes.ToCosign(last, next)
	},
	fed:      (*tally.Tally).Fed,
	isSaved:  (*round).isSaved,
	findHead: head.Find,
	cuts:     head.Cuts,
	approve: func(e *trust.Epoch, r *trust.Record) error {
		_, err := e.CheckDraft(r)
		return err
	},
	recomputed: checkQuarantine,
}

func checkQuarantine(_ *world, recovery *trust.Record, adopted, root entry.Hash) error {
	return provenlog.CheckQuarantine(recovery, adopted, root)
}

// Counts are of what schedules came to, so that a change cannot make them toothless.
type counts map[string]uint64

var mustBeReached = []string{
	"upkeeps", "recoveries with escrow true", "recoveries with escrow false", "changes of kind", "old disks", "split votes", "released votes",
	"unsaved heads", "cuts with mark true", "cuts with mark false", "cuts that would lose", "lost lists", "rounds proven unsaved",
}

// run plays the schedule of a seed, and returns the promise that it broke, if any.
func run(r rules, seed uint64, sum counts, logf func(string, ...any)) (broken *violation) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			broken = &p
		default:
			panic(p)
		}
	}()
	(&world{rules: r, rng: rand.New(rand.NewPCG(seed, 0)), fullRoster: seed >= firstOnFullRoster, reached: sum, logf: logf}).play()
	return nil
}

func TestSchedulesBreakNoPromise(t *testing.T) {
	testenv.Slow(t)
	sums := make([]counts, runtime.GOMAXPROCS(0))
	var played atomic.Uint64
	var wg sync.WaitGroup
	var tell sync.Once
	for worker := range sums {
		sums[worker] = counts{}
		wg.Go(func() {
			for n := played.Add(1); n <= *schedules && !t.Failed(); n = played.Add(1) {
				seed := *first + n - 1
				if broken := run(product, seed, sums[worker], nil); broken != nil {
					tell.Do(func() { run(product, seed, counts{}, t.Logf) })
					t.Errorf("seed %d: %s: %s", seed, broken.promise, broken.detail)
				}
			}
		})
	}
	wg.Wait()
	for _, what := range mustBeReached {
		var times uint64
		for _, sum := range sums {
			times += sum[what]
		}
		if t.Logf("%8d %s", times, what); !t.Failed() && times < *schedules/100 {
			t.Errorf("the schedules hardly reach %s", what)
		}
	}
}

// From this seed on, every schedule has 40 witnesses.
const firstOnFullRoster = 1 << 32

func TestSchedulesOnFortyWitnessesBreakNoPromise(t *testing.T) {
	testenv.Slow(t)
	for n := range *schedules / 20 {
		t.Run(fmt.Sprint(firstOnFullRoster+n), func(t *testing.T) {
			t.Parallel()
			if broken := run(product, firstOnFullRoster+n, counts{}, nil); broken != nil {
				t.Errorf("%s: %s", broken.promise, broken.detail)
			}
		})
	}
}

func TestTheSimulationFindsAFaultyRule(t *testing.T) {
	testenv.Slow(t)
	for _, test := range []struct {
		name, promise string
		// from is the first seed that showed it, which saves the search as long as the schedules stay as they are.
		from  uint64
		spoil func(*rules)
	}{
		{"any escrowed note releases a vote", forked, 20, func(r *rules) { r.apply = releaseAlways }},
		{"a leader's word that a round is lost releases a vote", forked, 0, func(r *rules) { r.apply = releaseOnALaterTerm }},
		{"an escrowed round is acknowledged", dropped, 2, func(r *rules) {
			r.isSaved = func(r *round) bool { return r.isSaved() || r.epoch.Escrows() && r.isEscrowed() }
		}},
		{"a fence stops only votes", dropped, 2, func(r *rules) { r.apply = cosignThoughFenced }},
		{"a mirror waits for the witnesses' cosignatures", stranded, 0, func(r *rules) { r.toCosign = alsoTheOldRule }},
		{"a mirror counts no votes", ahead, 0, func(r *rules) {
			r.checkVotes = func(*trust.Epoch, *checkpoint.Signed) error { return nil }
		}},
		{"one mirror's word is a copy", uncopied, 0, func(r *rules) {
			r.fed = func(t *tally.Tally, mirror string) { t.Fed(mirror); t.Fed("another") }
		}},
		{"an answer without an escrowed note is dropped", stopped, 11, func(r *rules) { r.findHead = dropBareAnswers }},
		{"the newest note is marked as the cut", dropped, 135, func(r *rules) { r.cuts = markTheShortest }},
		{"two mirrors' answers are enough for a mark", dropped, 495, func(r *rules) { r.cuts = markOnTwoMirrors }},
		{"only the longest cut is offered", dropped, 808, func(r *rules) { r.cuts = offerTheLongest }},
		{"trustees compare only sizes", dropped, 14, func(r *rules) { r.approve = compareSizes }},
		{"a recomputed quarantine is believed", shrunk, 93, func(r *rules) { r.recomputed = noNewHole }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			faulty := product
			test.spoil(&faulty)
			for seed := test.from; seed < test.from+5000; seed++ {
				if broken := run(faulty, seed, counts{}, nil); broken != nil && broken.promise == test.promise {
					t.Logf("seed %d: %s: %s", seed, broken.promise, broken.detail)
					return
				}
			}
			t.Errorf("no schedule shows that %s", test.promise)
		})
	}
}

// releaseAlways lacks the release rule's test of size.
func releaseAlways(g *gate.Gate, req gate.AdvanceRequest) (gate.Outcome, error) {
	if req.Escrowed != nil {
		if _, err := g.Apply(gate.AdvanceRequest{Escrowed: req.Escrowed}); err == nil && g.Last == req.Escrowed.Note.Tree {
			g.Voted, g.VotedSignature = g.Last, g.LogSignature
		}
	}
	return g.Apply(req)
}

// releaseOnALaterTerm is all that could end the stop after a lost round, with the statements that there are.
func releaseOnALaterTerm(g *gate.Gate, req gate.AdvanceRequest) (gate.Outcome, error) {
	if req.Vote != nil && req.Term.Number > g.Term() {
		g.Voted, g.VotedSignature = g.Last, g.LogSignature
	}
	return g.Apply(req)
}

func cosignThoughFenced(g *gate.Gate, req gate.AdvanceRequest) (gate.Outcome, error) {
	if order := g.Fence; req.Vote == nil {
		g.Fence = nil
		defer func() { g.Fence = order }()
	}
	return g.Apply(req)
}

func alsoTheOldRule(notes *proof.Notes, last, next checkpoint.Tree, holds func(checkpoint.Tree) bool) proof.Need {
	return max(oneRoundBeyondTheWitnesses(notes, last, next, holds), notes.ToCosign(last, next))
}

func dropBareAnswers(ev head.Evidence, pool *stitch.Pool, effort stitch.Effort) (*head.Head, error) {
	ev.Witnesses = slices.DeleteFunc(ev.Witnesses, func(a head.Answer) bool { return ev.Escrow && a.Tree == ev.Floor })
	return head.Find(ev, pool, effort)
}

func markTheShortest(ev head.Evidence, pool *stitch.Pool) []head.Cut {
	cuts := head.Cuts(ev, pool)
	for i := range cuts {
		cuts[i].Marked = i == 0
	}
	return cuts
}

func offerTheLongest(ev head.Evidence, pool *stitch.Pool) []head.Cut {
	cuts := head.Cuts(ev, pool)
	return cuts[len(cuts)-1:]
}

func markOnTwoMirrors(ev head.Evidence, pool *stitch.Pool) []head.Cut {
	ev.AllMirrors, ev.Mirrors = 2, ev.Mirrors[:2]
	return head.Cuts(ev, pool)
}

func compareSizes(e *trust.Epoch, r *trust.Record) error {
	within := slices.DeleteFunc(slices.Clone(r.Answers), func(a trust.Answer) bool { return a.Tree.Size >= r.Head.Size && a.Tree != r.Head })
	if len(within) < e.Config.Witnesses.Quorum && len(r.Abandoned) == 0 {
		return errors.New("too few answers are short enough")
	}
	return nil
}

// noNewHole takes a recomputed list unless entries were lost since the latest recovery.
func noNewHole(w *world, recovery *trust.Record, adopted, _ entry.Hash) error {
	if adopted.IsZero() && len(w.lost) > len(recovery.Lost) {
		return errors.New("entries were lost since")
	}
	return nil
}
