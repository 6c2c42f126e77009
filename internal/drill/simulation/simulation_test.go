package simulation

import (
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/mirror/proof"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var (
	schedules = flag.Uint64("schedules", 3000, "how many schedules to run")
	first     = flag.Uint64("first", 0, "the seed of the first")
)

// rules are the decisions that a test can replace with faulty ones.
type rules struct {
	upkeep     func(*fence, *head.Head) (record *trust.Record, tailFrom uint64)
	approve    func(*trust.Epoch, *trust.Record) error
	options    func(*fence) []head.Cut
	allow      func(notes *proof.Notes, last, next checkpoint.Tree, holds func(checkpoint.Tree) bool) bool
	recomputed func(w *world, recovery *trust.Record, adopted, root entry.Hash) error
}

var product = rules{
	upkeep: continueFrom,
	approve: func(e *trust.Epoch, r *trust.Record) error {
		_, err := e.CheckDraft(r)
		return err
	},
	options:    func(f *fence) []head.Cut { return head.Cuts(f.evidence(true), f.pool) },
	allow:      (*proof.Notes).Allow,
	recomputed: checkQuarantine,
}

func checkQuarantine(_ *world, recovery *trust.Record, adopted, root entry.Hash) error {
	return provenlog.CheckQuarantine(recovery, adopted, root)
}

// A tally counts what schedules came to, so that a change cannot make them toothless.
type tally struct{ upkeeps, recoveries, rulings, doubts, lostLists, cuts uint64 }

func founded(t *testing.T) *trust.Epoch {
	founding := trusttest.Founding(witnesses, quorum, mirrors)
	founding.Config.Mirrors.Quorum = 2
	return trusttest.Found(t, founding).Current()
}

// run plays the schedule of a seed, and returns the promise that it broke, if any.
func run(epoch *trust.Epoch, r rules, seed uint64, sum *tally, logf func(string, ...any)) (broken *violation) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			broken = &p
		default:
			panic(p)
		}
	}()
	w := &world{rules: r, rng: rand.New(rand.NewPCG(seed, 0)), tally: sum, logf: logf, epoch: *epoch}
	w.seed = w.grow(new(history), 0, 1+w.rng.IntN(4))
	for i := range w.mirrors {
		w.mirrors[i] = &mirror{log: w.seed}
	}
	w.open(&trust.Record{Epoch: 1, Kind: trust.Founding, Head: w.seed.tree}, w.seed)
	w.play()
	return nil
}

func TestSchedulesBreakNoPromise(t *testing.T) {
	epoch, workers := founded(t), uint64(runtime.GOMAXPROCS(0))
	sums := make([]tally, workers)
	var wg sync.WaitGroup
	var tell sync.Once
	for worker := range workers {
		wg.Go(func() {
			for seed := *first + worker; seed < *first+*schedules && !t.Failed(); seed += workers {
				if broken := run(epoch, product, seed, &sums[worker], nil); broken != nil {
					tell.Do(func() { run(epoch, product, seed, new(tally), t.Logf) })
					t.Errorf("seed %d: %s: %s", seed, broken.promise, broken.detail)
				}
			}
		})
	}
	wg.Wait()
	var all tally
	for _, s := range sums {
		all = tally{all.upkeeps + s.upkeeps, all.recoveries + s.recoveries, all.rulings + s.rulings, all.doubts + s.doubts, all.lostLists + s.lostLists, all.cuts + s.cuts}
	}
	t.Logf("%d schedules: %+v", *schedules, all)
	if !t.Failed() && min(all.upkeeps, all.rulings, all.doubts, all.lostLists, all.cuts) < *schedules/100 {
		t.Error("the schedules hardly reach some of the rules")
	}
}

// Each faulty rule restates one that release 0.3.0 had.
func TestTheSimulationFindsAFaultyRule(t *testing.T) {
	epoch := founded(t)
	for _, test := range []struct {
		name, promise string
		spoil         func(*rules)
	}{
		{"upkeep takes a replica's head", dropped, func(r *rules) { r.upkeep, r.approve = askAReplica, compareSizes }},
		{"trustees compare only sizes", dropped, func(r *rules) { r.approve = compareSizes }},
		{"a ruling keeps the longest mirror", dropped, func(r *rules) { r.options = longestMirror }},
		{"a mirror compares only sizes", ahead, func(r *rules) {
			r.allow = func(notes *proof.Notes, last, _ checkpoint.Tree, _ func(checkpoint.Tree) bool) bool {
				return max(notes.Witnessed.Size, notes.Claimed()) >= last.Size
			}
		}},
		{"a recomputed quarantine is believed", shrunk, func(r *rules) { r.recomputed = noNewHole }},
	} {
		faulty := product
		test.spoil(&faulty)
		seed := uint64(0)
		for ; seed < 20_000; seed++ {
			if broken := run(epoch, faulty, seed, new(tally), nil); broken != nil && broken.promise == test.promise {
				t.Logf("if %s, seed %d: %s: %s", test.name, seed, broken.promise, broken.detail)
				break
			}
		}
		if seed == 20_000 {
			t.Errorf("if %s, no schedule shows that %s", test.name, test.promise)
		}
	}
}

func askAReplica(f *fence, _ *head.Head) (*trust.Record, uint64) {
	record := f.draft(trust.Upkeep, f.any().tree)
	if compareSizes(&f.epoch, record) != nil {
		return nil, 0
	}
	return record, 0
}

func compareSizes(_ *trust.Epoch, r *trust.Record) error {
	within := slices.DeleteFunc(slices.Clone(r.Answers), func(a trust.Answer) bool { return a.Tree.Size >= r.Head.Size && a.Tree != r.Head })
	if len(within) < quorum {
		return errors.New("too few answers are short enough")
	}
	return nil
}

func longestMirror(f *fence) []head.Cut {
	base := f.floor
	for _, n := range f.notes {
		if n.full && n.contains(base) && f.held(n.history) {
			base = n.history
		}
	}
	longest := base
	for _, h := range f.mirrors {
		if h != nil && h.contains(base) && f.held(h) && h.tree.Size > longest.tree.Size {
			longest = h
		}
	}
	return []head.Cut{{Tree: longest.tree, Marked: true}}
}

// noNewHole takes a recomputed list unless entries were lost since the latest recovery.
func noNewHole(w *world, recovery *trust.Record, adopted, _ entry.Hash) error {
	if adopted.IsZero() && len(w.lost) > len(recovery.Lost) {
		return errors.New("entries were lost since")
	}
	return nil
}
