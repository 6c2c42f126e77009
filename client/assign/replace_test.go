package assign

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// via returns a client of the syncer's memory that talks to another backend.
func (s *syncer) via(backend server.Backend) *client.Client {
	c := must(client.New(s.r.Trust, client.Options{Dir: s.memory, Replicas: []string{servertest.Serve(s.t, backend, server.Config{})}, Timeout: 5 * time.Minute}))
	s.t.Cleanup(func() { c.Close() })
	return c
}

func TestASlowSyncDoesNotUndoALaterOne(t *testing.T) {
	for name, later := range map[string]string{"that writes the cell": "NEW", "that finds the cell right": "OLD"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(whole+",A,a\n10.1.9.0/24,OLD,a\n", Options{}))
			s.lose(whole, upper)
			// The restoration has requests of its own, ahead of the edit's.
			slow := s.plan(whole+",TYPO,a\n10.1.9.0/24,TYPO,a\n", Options{})
			waiting, resume, ended := make(chan bool), make(chan bool), make(chan bool)
			link := s.via(interleaver{s.r, sync.OnceFunc(func() { close(waiting); <-resume })})
			go func() {
				defer close(ended)
				slow.Apply(t.Context(), link, trusttest.Key("ALICE"))
			}()
			<-waiting
			finish := sync.OnceFunc(func() { close(resume); <-ended })
			defer finish()
			s.apply(s.plan(lower+",A,a\n10.1.9.0/24,"+later+",a\n", Options{}))
			left := s.records()
			finish()
			if now := s.records(); !maps.Equal(now, left) {
				t.Errorf("the later sync left %q, and the slow one made that %q", left, now)
			}
		})
	}
}

func TestPruningWaitsForAValueThatTheLeaderTakes(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 8000)
	files := []string{"range,reverse-ns\n" + whole + ",ns.example.net\n"}
	for rest := 600; rest < 800; rest += 20 { // across the limit of a record
		files = append(files, fmt.Sprintf("range,descr,remarks,import,export,default,netname\n%s,%s,%[2]s,%[2]s,%[2]s,%s,\n", whole, long, long[:rest]))
	}
	taken := 0
	for _, file := range files {
		s := newSyncer(t)
		s.create(lower)
		if plan, err := NewPlan(t.Context(), s.c, "ALICE", must(Parse([]byte(file))), true); err == nil {
			plan.Apply(t.Context(), s.c, trusttest.Key("ALICE"))
			taken++
		}
		if len(s.records()) != 1 {
			t.Errorf("a file of %d bytes, %.30q, left no assignment", len(file), file)
		}
	}
	if taken == 0 {
		t.Error("even the rows that fit were refused")
	}
}

func TestPruningSparesWhatARefusedRestorationWasToReplace(t *testing.T) {
	t.Parallel()
	s := newTwoParts(t, entry.Fields{}.With("remarks", "has no column"))
	s.create("10.1.0.64/26")
	s.plan(rowsOf(whole), Options{Prune: true}).Apply(t.Context(), s.c, trusttest.Key("ALICE"))
	if now := s.records(); len(now) != 3 {
		t.Errorf("the lost middle has no record: %q", now)
	}
}

// A holdingLeader says that the operators hold the lower half.
type holdingLeader struct{ *servertest.Registry }

func (l holdingLeader) Status() api.Status {
	status := l.Registry.Status()
	status.Holds = []api.Hold{{Range: new(servertest.Range(lower)), Until: time.Now().Add(time.Hour)}}
	return status
}

func TestPruningSparesWhatAHeldRowWasToReplace(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(upper)
	before := s.records()
	s.create("10.1.9.0/24")
	s.c = s.via(holdingLeader{s.r})
	s.plan(rowsOf(whole), Options{Prune: true}).Apply(t.Context(), s.c, trusttest.Key("ALICE"))
	if now := s.records(); !maps.Equal(now, before) {
		t.Errorf("want %q, and the registry has %q", before, now)
	}
}

// Two runs at one head restore a record with the very same changes.
func TestTwoRunsKeepTheirOwnNotesOfOneChange(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	plan := s.plan(rowB, Options{})
	same := []*entry.Change{s.c.DraftAt(plan.head, plan.Steps[0].Op).Change}
	must(s.c.Pending().KeepBatch(same))
	must(0, must(s.c.Pending().KeepBatch(same)).Replace(nil))
	if notes := must(s.c.Pending().Batches()); len(notes) != 1 {
		t.Errorf("one run has ended, and the other has %d notes", len(notes))
	}
}

// A holdingFollower knows of its leader's hold.
type holdingFollower struct{ holdingLeader }

func (f holdingFollower) Status() api.Status {
	status := f.holdingLeader.Status()
	status.Role, status.Leader = "follower", "another"
	return status
}

func TestPruningHeedsAHoldThatOnlyAFollowerShows(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(upper)
	before := s.records()
	s.c = s.via(holdingFollower{holdingLeader{s.r}})
	s.plan(rowsOf(whole), Options{Prune: true}).Apply(t.Context(), s.c, trusttest.Key("ALICE"))
	if now := s.records(); !maps.Equal(now, before) {
		t.Errorf("want %q, and the registry has %q", before, now)
	}
}

func TestPruningSparesWhatACrowdedRowWasToReplace(t *testing.T) {
	t.Parallel()
	var around []string
	for i := range 32 {
		around = append(around, fmt.Sprintf("10.1.0.%d-10.1.0.255", i))
	}
	for _, replaced := range []string{"10.1.0.128/30", "10.1.0.128/29"} { // within the new row, and across its edge
		s := newSyncer(t)
		s.apply(s.plan(rowsOf(append(around, replaced)...), Options{}))
		before := s.records()
		s.plan(rowsOf(append(around, "10.1.0.124-10.1.0.131")...), Options{Prune: true}).Apply(t.Context(), s.c, trusttest.Key("ALICE"))
		if !maps.Equal(s.records(), before) {
			t.Errorf("%s is deleted, and its replacement is refused", replaced)
		}
	}
}

// A tiringLeader takes only so many changes, as if a hold then began.
type tiringLeader struct {
	*servertest.Registry
	left atomic.Int32
}

func (l *tiringLeader) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	taken := len(batch) + max(min(int(l.left.Add(-int32(len(batch)))), 0), -len(batch))
	held := slices.Repeat([]server.Result{{Outcome: api.Refused, Reason: "the operators hold these numbers"}}, len(batch)-taken)
	if taken == 0 {
		return held
	}
	return append(l.Registry.Submit(ctx, batch[:taken]), held...)
}

// keepsARecord prunes for one row while a hold begins after some changes, and reports whether 10.1.0.128 then has a record.
func (s *syncer) keepsARecord(row string, changes int32) bool {
	leader := &tiringLeader{Registry: s.r}
	leader.left.Store(changes)
	s.plan(rowsOf(row), Options{Prune: true}).Apply(s.t.Context(), s.via(leader), trusttest.Key("ALICE"))
	return len(must(s.c.Assignments(s.t.Context(), servertest.Range("10.1.0.128/32")))) > 0
}

func TestPruningLeavesARecordWheneverAHoldBegins(t *testing.T) {
	t.Parallel()
	for _, restores := range []bool{false, true} {
		for changes := range int32(4) {
			s := newSyncer(t)
			if restores {
				s.create(whole)
				s.lose(whole, upper)
			}
			if s.create(upper); !s.keepsARecord(whole, changes) {
				t.Errorf("a hold after %d changes leaves no record (restoring: %t)", changes, restores)
			}
		}
	}
}

func TestANewRowDoesNotKeepARecordFromBeingCutDown(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, "10.1.0.80/28")
	s.match(Options{Prune: true}, "10.1.0.80/28", "10.1.0.64/26")
}

// covered returns which of whole's blocks of 16 numbers have a record.
func (s *syncer) covered() map[string]bool {
	blocks := map[string]bool{}
	for cell := range s.cells() {
		_, at, _ := strings.Cut(cell, " at ")
		blocks[at] = true
	}
	return blocks
}

// nestingRanges returns some that are made of those blocks.
func nestingRanges(random *rand.Rand) (ranges []number.Range, names []string) {
	for range 6 {
		first := random.IntN(16)
		name := fmt.Sprintf("10.1.0.%d-10.1.0.%d", 16*first, 16*min(first+1+random.IntN(8), 16)-1)
		r := servertest.Range(name)
		if !slices.ContainsFunc(ranges, func(other number.Range) bool { return other.Overlaps(r) && other.Contains(r) == r.Contains(other) }) {
			ranges, names = append(ranges, r), append(names, name)
		}
	}
	return ranges, names
}

func TestAHoldLeavesNoNumberOfACrossingRowWithoutARecord(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSyncer(t), rand.New(rand.NewPCG(seed, 1))
			_, old := nestingRanges(random)
			wanted, rows := nestingRanges(random)
			s.match(Options{}, old...)
			before := s.covered()
			for run, done := 0, false; !done; run++ { // each run takes a few changes, and the next goes on from there
				leader := &tiringLeader{Registry: s.r}
				leader.left.Store(int32(run + random.IntN(12)))
				s.plan(rowsOf(rows...), Options{Prune: true}).Apply(t.Context(), s.via(leader), trusttest.Key("ALICE"))
				now := s.covered()
				for at := range before {
					if !now[at] && slices.ContainsFunc(wanted, servertest.Range(at).Overlaps) {
						t.Fatalf("on the way from %s to %s, %s has no record", old, rows, at)
					}
				}
				done = leader.left.Load() >= 0
			}
			if steps := s.plan(rowsOf(rows...), Options{Prune: true}).Steps; len(steps) > 0 {
				t.Errorf("from %s to %s, a run that nothing held up leaves: %s", old, rows, steps[0].Op)
			}
		})
	}
}

func TestAHoldDoesNotPartADeletionFromTheRowThatCrossesIt(t *testing.T) {
	t.Parallel()
	for changes := range int32(6) {
		s := newSyncer(t)
		if s.create(upper); !s.keepsARecord(across, changes) {
			t.Errorf("a hold after %d changes leaves no record", changes)
		}
	}
}

func TestAConflictOnOneDeletionLeavesTheOthersNumbersARecord(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, lower, upper)
	plan := s.plan(rowsOf(across), Options{Prune: true})
	s.r.Do(&entry.AddContact{Holder: s.holder, Contact: entry.Contact{Key: trusttest.Key("colleague").Public(), Roles: entry.RoleEdit}}, "ALICE")
	name := assignment(servertest.Range(upper))
	s.r.Do(&entry.RecordOp{Action: entry.CodeEditRecord, Holder: s.holder, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("descr", "b")}, "colleague")
	plan.Apply(t.Context(), s.c, trusttest.Key("ALICE"))
	if !s.covered()[servertest.Range("10.1.0.64/32").String()] {
		t.Errorf("the row's first half has no record: %q", s.records())
	}
	s.match(Options{Prune: true}, across)
}

// lateDeletion returns the deletion of whole, which is drafted now and has yet to arrive.
func (s *syncer) lateDeletion(clockAhead time.Duration) *client.Change {
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range(whole)}
	late := must(s.c.Draft(s.t.Context(), &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: s.holder, Name: name, Addresses: name.Range}))
	late.Stamp.Seq += uint64(clockAhead.Microseconds())
	late.Sign(trusttest.Key("ALICE"))
	return late
}

func (s *syncer) outlasts(late *client.Change) {
	s.t.Helper()
	s.apply(s.plan(rowsOf(whole), Options{}))
	if s.r.Submit(s.t.Context(), []server.Submission{{Change: late.Change}}); len(s.records()) == 0 {
		s.t.Error("the late deletion undid the sync")
	}
}

func TestALateCommandDoesNotUndoASync(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, whole)
	late := s.lateDeletion(0)
	must(0, s.c.Pending().Keep(entry.Hash{1}, late))
	if steps := s.plan(rowsOf("10.1.9.0/24"), Options{}).Steps; len(steps) != 1 {
		t.Errorf("a file of one other row takes %d steps", len(steps))
	}
	s.outlasts(late)
}

func TestALateStepDoesNotUndoASyncWhoseClockWasSetBack(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, whole)
	late := s.lateDeletion(time.Hour)
	must(s.c.Pending().KeepBatch([]*entry.Change{late.Change}))
	s.outlasts(late)
}

func TestALostRowThatTheNextFileCrossesFailsNoRun(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, "10.1.0.0/27")
	s.delay(s.plan(rowsOf("10.1.0.0/27", across), Options{Prune: true}))
	s.match(Options{Prune: true}, lower)
	if s.deliver(); len(s.records()) != 1 {
		t.Errorf("the late row was saved: %q", s.records())
	}
}
