package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

// job replays the first size entries, with the epochs that begin among them.
func (s *script) job(size uint64) Job {
	return Job{Log: Log{
		Size:   size,
		Epochs: slices.DeleteFunc(slices.Clone(s.epochs), func(e rules.Epoch) bool { return e.Index >= size }),
		NewReader: func() Reader {
			return func(_ context.Context, first, count uint64) ([][]byte, error) { return s.log[first : first+count], nil }
		},
	}}
}

func (s *script) run(job Job) *Result {
	s.t.Helper()
	r, err := job.Replay(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	return r
}

func scenario(t *testing.T, name string) *script {
	return parseScript(t, string(must(os.ReadFile(filepath.Join("testdata", name)))))
}

func TestScenariosGiveOneResultHoweverTheyAreReplayed(t *testing.T) {
	testenv.Slow(t)
	for _, path := range must(filepath.Glob("testdata/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			s := scenario(t, filepath.Base(path))
			want := s.run(s.job(s.size()))
			s.check(want)
			same := func(how string, job Job) {
				got := s.run(job)
				if got.State.Root() != want.State.Root() || got.Quarantine.Root() != want.Quarantine.Root() ||
					got.Changes != want.Changes || got.Reviewable != want.Reviewable {
					s.check(got)
					t.Fatalf("the result differs %s", how)
				}
			}
			job := s.job(s.size())
			job.Workers = 1
			same("on one core", job)
			job.CheckSeals = true
			same("on the trie", job)
			job.CheckSeals, job.Shards = false, 3
			same("in shards", job)
			for _, index := range s.labels {
				var saved bytes.Buffer
				if err := s.run(s.job(index + 1)).Save(&saved); err != nil {
					t.Fatal(err)
				}
				job := s.job(s.size())
				job.From = must(Load(&saved))
				same("after resuming", job)
				job.Shards = 2
				same("after resuming in shards", job)
			}
		})
	}
}

func TestScenariosGiveOneResultWhenTheHoldersAreSplit(t *testing.T) {
	testenv.Slow(t)
	for _, path := range must(filepath.Glob("testdata/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			s := parseSpaced(t, string(must(os.ReadFile(path))), true)
			job := s.job(s.size())
			got := s.run(job)
			s.check(got)
			job.CheckSeals = true
			want := s.run(job)
			if got.State.Root() != want.State.Root() || got.Quarantine.Root() != want.Quarantine.Root() || got.Reviewable != want.Reviewable {
				t.Error("the result differs from that on the trie")
			}
		})
	}
}

func TestAHandleIsTakenAcrossShardsOfHolders(t *testing.T) {
	var text string
	for i := range 20 {
		text += fmt.Sprintf("k%d+registrar enrol name%d k%d\n", i, i%10, i)
	}
	s := parseSpaced(t, text, true)
	taken := 0
	for remark := range s.run(s.job(s.size())).Remarks(0) {
		first := must(entry.ParseChange(s.log[remark.Index-10])).ID()
		if remark.Irregular != rules.TakenHandle || remark.Rival != first {
			t.Errorf("entry %d: %+v", remark.Index, remark.Reasons)
		}
		taken++
	}
	if taken != 10 {
		t.Errorf("%d of 10 second enrolments were remarked on", taken)
	}
}

func TestOnlyTransfersThatMayHaveLapsedAreRemarkedOn(t *testing.T) {
	s := parseScript(t, `
		registrar add 10/8
		a+registrar enrol alpha a
		early: registrar+a transfer pool alpha 10.1/16 until 99
		registrar+a transfer pool alpha 10.2/16 until 100
		registrar+a transfer pool alpha 10.3/16
		pass 65536
		undated: registrar+a transfer pool alpha 10.4/16 until 1000`)
	job := s.job(s.size())
	job.SeenBy = func() []int64 { return []int64{100, 0} }
	var got []uint64
	for remark := range s.run(job).Remarks(0) {
		got = append(got, remark.Index)
	}
	if want := []uint64{s.labels["early"], s.labels["undated"]}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// No test's log is long enough otherwise.
func init() { shortestWithWaypoints = 0 }

// keptWaypoints saves and loads each, as an audit does.
type keptWaypoints map[uint64][]byte

func (k keptWaypoints) Sizes() []uint64          { return slices.Sorted(maps.Keys(k)) }
func (k keptWaypoints) Load(size uint64) *Result { return must(Load(bytes.NewReader(k[size]))) }

func (k keptWaypoints) keep(r *Result) {
	var saved bytes.Buffer
	must(0, r.Save(&saved))
	k[r.Size] = saved.Bytes()
}

func TestARulingIsReplayedOnlyFromTheLastWaypointBeforeIt(t *testing.T) {
	s := parseScript(t, `
		registrar add 10/8
		a+registrar enrol alpha a
		first: registrar+a transfer pool alpha 10.0/16
		a! create alpha 10.0.9/24 descr=forged
		a create alpha 10.0.1/24 descr=first
		pass 860000
		middle: a edit alpha 10.0.1/24 descr=middle
		a! edit alpha 10.0.9/24 descr=forged
		pass 150000
		last: a edit alpha 10.0.1/24 descr=last
		a edit alpha 10.0.9/24 descr=dependent
		pass 45000`)
	job := s.job(s.size())
	kept := keptWaypoints{}
	job.KeepWaypoint = kept.keep
	audited := s.run(job)
	for label, from := range map[string]uint64{"first": 0, "middle": 12 * ChunkSize, "last": 15 * ChunkSize} {
		afresh := s.job(s.size())
		afresh.Pending.Void = []rules.Void{{Index: s.labels[label], ID: s.change(label).ID()}}
		want, tried := s.run(afresh), afresh
		tried.From, tried.Waypoints = audited, kept
		var chunks atomic.Uint64
		tried.NewReader = func() Reader {
			return func(ctx context.Context, first, count uint64) ([][]byte, error) {
				chunks.Add(1)
				return afresh.NewReader()(ctx, first, count)
			}
		}
		got := s.run(tried)
		if got.State.Root() != want.State.Root() || got.Quarantine.Root() != want.Quarantine.Root() || got.Changes != want.Changes || !slices.Equal(got.bad, want.bad) {
			t.Errorf("voiding the %s change gives another result from a waypoint", label)
		}
		if read := chunks.Load(); read != (s.size()-from)/ChunkSize+1 {
			t.Errorf("voiding the %s change read %d chunks, where those from entry %d would do", label, read, from)
		}
	}
}

func TestARecoveryReusesAnAuditWithTheSameDraftRuling(t *testing.T) {
	s := scenario(t, "rulings.txt")
	recovery := s.epochs[1]
	job := s.job(recovery.Index)
	job.Pending = recovery.Ruling
	audited := s.run(job)

	job = s.job(recovery.Index)
	job.Epochs = s.epochs[:2]
	want := s.run(job)
	job.From, job.NewReader = audited, nil // reading anything would panic
	if got := s.run(job); got.State.Root() != want.State.Root() || got.Quarantine.Root() != want.Quarantine.Root() {
		t.Fatal("the recovery after the audit differs from the recovery alone")
	}
}

func TestTheFirstWrongSealIsReported(t *testing.T) {
	s := parseScript(t, "registrar add 10/8")
	before := s.run(s.job(s.size()))
	s.log = append(s.log, entry.Seal(before.State.Root()), entry.Seal(entry.Hash{1}), entry.Seal(entry.Hash{2}))
	job := s.job(s.size())
	job.From, job.CheckSeals = before, true
	if got := s.run(job).FalseSeals; got != (FalseSeals{3, 4, 2}) {
		t.Fatalf("the false seals are entries 3 and 4, not %+v", got)
	}
}

func TestEverySealIsCheckedInAnyShards(t *testing.T) {
	s := parseScript(t, "registrar add 10/8")
	var want FalseSeals
	for i := range 40 {
		s.step([]string{"registrar", "add", fmt.Sprintf("11.%d/16", i)})
		root := s.run(s.job(s.size())).State.Root()
		if i%7 == 3 {
			root[0]++
			want.Join(FalseSeals{s.size(), s.size(), 1})
		}
		s.log = append(s.log, entry.Seal(root))
	}
	job := s.job(s.size())
	for job.Shards = range 9 {
		if got := must(job.CheckSealsFrom(t.Context(), 0)).False; got != want {
			t.Errorf("in %d shards: got %+v, want %+v", job.Shards, got, want)
		}
	}
}

func TestARulingDoesNotSwitchSealChecksOff(t *testing.T) {
	s := parseScript(t, "first: registrar add 10/8\npass 1")
	job := s.job(s.size())
	job.From, job.CheckSeals = s.run(s.job(s.size()-1)), true
	job.Pending.Void = []rules.Void{{Index: s.labels["first"], ID: s.change("first").ID()}}
	if got := s.run(job).FalseSeals; got.Count != 1 {
		t.Errorf("a false seal gave %+v", got)
	}
}

func TestAFailedReadEndsTheRun(t *testing.T) {
	s := parseScript(t, "pass 1000000")
	job, broken := s.job(s.size()), errors.New("disk on fire")
	job.NewReader = func() Reader {
		return func(_ context.Context, first, count uint64) ([][]byte, error) {
			if first == 3*ChunkSize {
				return nil, broken
			}
			return s.log[first : first+count], nil
		}
	}
	if _, err := job.Replay(t.Context()); !errors.Is(err, broken) {
		t.Fatalf("got %v", err)
	}
}

func TestADamagedSavedResultIsRefused(t *testing.T) {
	testenv.Slow(t)
	s := scenario(t, "takeover.txt")
	var saved bytes.Buffer
	if err := s.run(s.job(s.size())).Save(&saved); err != nil {
		t.Fatal(err)
	}
	for i := 0; i < saved.Len(); i += 7 {
		b := bytes.Clone(saved.Bytes())
		b[i] ^= 4
		if _, err := Load(bytes.NewReader(b)); err == nil {
			t.Fatalf("a flipped bit in byte %d of %d went unnoticed", i, len(b))
		}
	}
}

func TestALaterHoleDoesNotReleaseAnEarlierQuarantine(t *testing.T) {
	s := parseScript(t, `
		a enrol alpha a old
		lost: a remove alpha old
		forged: old contact alpha mole edit => unauthorized no-authority
		mole remove alpha a => unauthorized no-authority
		mole create alpha 10/8 descr=x => dependent no-authority forged
		recover registrar2`)
	job := s.job(s.size())
	job.Earlier = s.run(job).Quarantine
	for _, label := range []string{"lost", "forged"} {
		s.log[s.labels[label]] = nil
		for _, job.Shards = range []int{1, 2} {
			s.check(s.run(job))
		}
	}
}

func TestWhatVersionOneCertifiedKeepsItsLinks(t *testing.T) {
	s := scenario(t, "shadows.txt")
	first, second, anew := s.labels["first"], s.labels["second"], s.labels["anew"]
	s.epochs[0].Version, s.epochs[1].Version = 1, 1
	job := s.job(s.size())
	now := s.run(job)
	if v := now.Quarantine.Find(second + 2); !slices.Equal(v.ReliedOn, []uint64{first, second}) || now.Quarantine.Find(anew).ReliedOn != nil {
		t.Errorf("after a recovery of version 1: %v", now.Quarantine)
	}
	job.Rules, job.From = 1, now
	if v := s.run(job).Quarantine.Find(anew); !slices.Equal(v.ReliedOn, []uint64{first, second}) {
		t.Errorf("for a second recovery of version 1: %v", v)
	}
}

func TestHugeChunksAreReadOneAtATime(t *testing.T) {
	s := parseScript(t, "pass 600000")
	var done atomic.Uint64
	job := s.job(s.size())
	job.Workers, job.Progress = 4, done.Store
	job.NewReader = func() Reader {
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			if first%(3*ChunkSize) > 0 {
				if AwaitTurn(ctx); done.Load() != first {
					t.Errorf("entry %d was read with only %d done", first, done.Load())
				}
			}
			return s.log[first : first+count], nil
		}
	}
	s.run(job)
}

func TestProgressMovesWithinAChunkOfOrderedEntries(t *testing.T) {
	s := parseScript(t, "times 200 junk x")
	var reports []uint64
	job := s.job(s.size())
	job.Progress = func(done uint64) { reports = append(reports, done) }
	if s.run(job); len(reports) < 5 || !slices.IsSorted(reports) || reports[len(reports)-1] != s.size() {
		t.Errorf("of %d entries, these were reported done: %v", s.size(), reports)
	}
}

func TestBadSignaturesAreFoundInEveryBatchOfAChunk(t *testing.T) {
	s := parseScript(t, `
		good: registrar+a+b+c+d+e+f+g add 10/8
		bad: registrar+a+b+c+d+e+f+g! add 11/8`)
	good, bad := s.log[s.labels["good"]], s.log[s.labels["bad"]]
	var want []BadSignature
	s.log = s.log[:1]
	for s.size() < ChunkSize/8*9/4 {
		b := good
		if s.size()%4000 == 1 {
			b, want = bad, append(want, BadSignature{Index: s.size(), N: 7})
		}
		s.log = append(s.log, b)
	}
	if got := s.run(s.job(s.size())).bad; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTooManyBadSignaturesAreCheckedAgainAndNotTakenForGood(t *testing.T) {
	s := parseScript(t, `
		bad: registrar! add 10/8 => unauthorized unsigned
		last: registrar add 11/8 => voided voided
		void last
		recover registrar2`)
	from := s.run(s.job(s.labels["last"] + 1))
	from.noteBad(make([]BadSignature, maxBad))
	var saved bytes.Buffer
	if err := from.Save(&saved); err != nil || saved.Len() > 1<<20 {
		t.Fatalf("%d bytes: %v", saved.Len(), err)
	}
	job := s.job(s.size())
	job.From = must(Load(&saved))
	s.check(s.run(job))
}
