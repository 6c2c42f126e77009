package replay_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// generators are all the makers of random histories. A new one belongs here, or some paths never meet its changes.
var generators = map[string]func(seed uint64) *history{
	"busy":        func(seed uint64) *history { return aroundARecovery(newHistory(seed), (*history).step) },
	"facts":       func(seed uint64) *history { return aroundARecovery(newHistoryOfFacts(seed), (*history).stateFacts) },
	"tangled":     func(seed uint64) *history { return adopted(seed, modeltest.Tangled(seed, false)) },
	"sets":        func(seed uint64) *history { return adopted(seed, modeltest.TangledWithSets(seed)) },
	"set changes": func(seed uint64) *history { return newHistoryOfSets(seed, rules.SetsVersion).ageSets() },
	"imported sets": func(seed uint64) *history {
		h := newHistoryOfSets(seed, rules.SetsVersion)
		for len(h.imports) > 0 {
			h.runSets(10)
			h.importMore()
		}
		return h
	},
	"tangled set changes": func(seed uint64) *history { return adopted(seed, modeltest.TangledWithSetChanges(seed, false)) },
	"ranges":              func(seed uint64) *history { return adopted(seed, modeltest.TangledWithRanges(seed)) },
	"adoption":            setsAroundAnAdoption,
	"market": func(seed uint64) *history {
		m := newMarket(seed)
		return aroundARecovery(m.history, func(*history) { m.run(1) })
	},
}

func aroundARecovery(h *history, step func(*history)) *history {
	for n := range 900 {
		if step(h); n == 500 {
			h.recover()
		}
	}
	return h
}

// adopted returns one of the reference model's histories.
func adopted(seed uint64, theirs *modeltest.History) *history {
	h := &history{dice: dice{rand.New(rand.NewPCG(seed, 0))}, log: &randomLog{spoiled: map[sig.Signature]bool{}}, epochs: theirs.Epochs}
	for index := range theirs.Size {
		b := theirs.Entries[index]
		if c, err := entry.ParseChange(b); err == nil {
			for i := range c.Signatures {
				if s := &c.Signatures[i]; !sig.Verify(s.Key, c.ID(), s.Value) {
					// The same bytes may hold elsewhere, under another key or change. To alter one byte could undo the spoiling.
					s.Value[0], s.Value[1] = s.Value[0]+1, s.Value[1]+1
					h.log.spoiled[s.Value], b = true, c.Bytes()
				}
			}
		}
		h.log.append(b)
	}
	h.log.append(filler)
	return h
}

func TestEveryPathAgreesOnEveryHistoryUnderEveryVersion(t *testing.T) {
	testenv.Slow(t)
	for name, generate := range generators {
		for version := uint64(adopting); version <= newestVersion; version++ {
			seeds := max(1, *histories/24)
			if name == "sets" && version >= rules.MergeVersion { // they are short, and only some displace anything
				seeds *= 12
			}
			if name == "ranges" && version >= rules.PutVersion {
				seeds *= 8
			}
			if name == "set changes" && version >= rules.SetsVersion || name == "adoption" && version == adopting {
				seeds *= 4
			}
			for n := range seeds {
				seed := n*rules.MoveAsideVersion + version
				t.Run(fmt.Sprintf("%s/version %d/seed %d", name, version, seed), func(t *testing.T) {
					t.Parallel()
					compareEveryPath(t, generate(seed), version)
				})
			}
		}
	}
}

func compareEveryPath(t *testing.T, h *history, version uint64) {
	job := underVersion(t, h.job(), version)
	want := replayPlainly(h.log, job)
	// The plain replay links verdicts as the newest rules do, so those are taken from the first fast one.
	fast := must(job.Replay(t.Context())).Quarantine
	for i := range min(len(fast), len(want.verdicts)) {
		if job.Rules < newestVersion {
			want.verdicts[i].Class, want.verdicts[i].ReliedOn = fast[i].Class, fast[i].ReliedOn
		}
	}
	compareEveryWay(t, h, job, want)
	compareOnWorkers(t, 2, job, want)
	onTrie := job
	onTrie.CheckSeals = true
	compare(t, "on the trie", onTrie, want)

	newest := job.Epochs[len(job.Epochs)-1].Index
	compareResumed(t, job, (newest+job.Size)/2, want)
	if version == adopting && len(job.Epochs) > 1 {
		compareResumed(t, job, job.Epochs[1].Index-1, want)
	}
	compareFollower(t, h, job)
}

// compareResumed goes on from the progress that a replay of so many entries has saved.
func compareResumed(t *testing.T, job replay.Job, size uint64, want outcome) {
	var saved bytes.Buffer
	if err := must(job.EndingAt(size).Replay(t.Context())).Save(&saved); err != nil {
		t.Fatal(err)
	}
	resumed := job
	resumed.From, want.documents = must(replay.Load(&saved)), nil
	compare(t, "as the tail of saved progress", resumed, want)
	resumed.Shards = 3
	compare(t, "in tables over saved progress", resumed, want)
	compareOnWorkers(t, 2, resumed, want)
}

// adopting stands for a history that is founded under version 6, and whose next epoch adopts the newest.
const adopting = 0

// underVersion returns the job with one version of the rules throughout, and the quarantine that its recoveries then certify.
func underVersion(t *testing.T, job replay.Job, version uint64) replay.Job {
	job.Epochs, job.Rules, job.Earlier = slices.Clone(job.Epochs), cmp.Or(version, newestVersion), nil
	for i, e := range job.Epochs {
		if job.Epochs[i].Version = job.Rules; i == 0 && version == adopting {
			job.Epochs[i].Version = rules.SetsVersion - 1
		}
		if e.IsRecovery() {
			then := job
			then.Size, then.Epochs = e.Index, job.Epochs[:i+1]
			job.Earlier = must(then.Replay(t.Context())).Quarantine
		}
	}
	return job
}

// nextChange passes over a long stretch with no change in it.
func (h *history) nextChange(from uint64) uint64 {
	if i, _ := slices.BinarySearch(h.logged, from); i < len(h.logged) {
		return h.logged[i]
	}
	if len(h.logged) > 0 {
		return h.log.size
	}
	return from
}

// compareFollower has a leader seal its states up to the first recovery, and a follower check them a few entries at a time.
func compareFollower(t *testing.T, h *history, job replay.Job) {
	if i := slices.IndexFunc(job.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() }); i >= 0 {
		job.Size, job.Earlier = job.Epochs[i].Index, nil
	}
	all := job.Epochs
	endAt := func(size uint64) {
		job.Size, job.Epochs = size, slices.DeleteFunc(slices.Clone(all), func(e rules.Epoch) bool { return e.Index >= size })
	}
	end := job.Size
	endAt(end)
	h.log.sealsTruly, job.CheckSeals = true, true
	leader := replayPlainly(h.log, job)
	at := replay.Start{State: state.Empty()}
	for at.Size < end {
		endAt(min(end, h.nextChange(at.Size)+1+h.Uint64N(200)))
		got := must(job.ReplayAfter(t.Context(), at))
		if got.FalseSeals.Count > 0 {
			t.Fatalf("a follower calls true seals false: %+v", got.FalseSeals)
		}
		at = replay.Start{State: got.State, Size: got.Size, Opened: got.Opened}
	}
	if entry.Hash(at.State.Root()) != leader.root {
		t.Fatal("a follower's state differs from the leader's")
	}
}
