package replica

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/rules"
)

func inGroup(group uint32, members ...server.Submission) []server.Submission {
	for i := range members {
		members[i].Group = group
	}
	return members
}

func TestAGroupIsAdmittedWholeOrRefusedWhole(t *testing.T) {
	g := newRegistry(t, 3)
	sale := g.sale("20.0.0.0/24")
	g.pause(0, true)
	added := g.fresh()
	batch := slices.Concat(inGroup(1, g.fresh(), sale, g.fresh()), inGroup(2, added, g.sign(added.Change.Op), g.fresh()), inGroup(0, g.fresh()))
	var results []server.Result
	g.eventually("the batch is judged", func() bool {
		results = g.at(g.follower()).Submit(t.Context(), batch)
		return !slices.ContainsFunc(results, func(r server.Result) bool { return r.Outcome == api.Unknown || r.Retry })
	})
	for i, want := range []string{"group", "held", "group", "group", "refused", "group", "saved"} {
		got := string(results[i].Outcome)
		if results[i].Reason == api.ReasonGroup {
			got = "group"
		} else if api.SaysHeld(results[i].Reason) {
			got = "held"
		}
		if got != want {
			t.Errorf("change %d is %s (%s), want %s", i, got, results[i].Reason, want)
		}
	}
	added.Group = 0
	g.save(g.follower(), added) // so the leader's state has kept nothing of it
}

func (l *leader) pendingOf(batch []server.Submission) *pendingBatch {
	var changes []logged
	for _, s := range batch {
		changes = append(changes, l.finder.submitted(s.Change))
	}
	return l.newPendingBatch(attempt{}, batch, changes, make([]bool, len(batch)))
}

func (g *registry) saveAll(batch []server.Submission) {
	g.t.Helper()
	g.eventually("all are saved", func() bool {
		return !slices.ContainsFunc(g.at(0).Submit(g.t.Context(), batch), func(r server.Result) bool { return r.Outcome != api.Saved })
	})
}

// wideChange returns a change of the pool that needs a turn.
func (g *registry) wideChange() server.Submission {
	var blocks []server.Submission
	for i := range 2 * rules.FewReads {
		blocks = append(blocks, g.sign(&entry.AddNumbers{Range: servertest.Range(fmt.Sprintf("20.0.%d.0/24", i))}))
	}
	g.saveAll(blocks)
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("20.0.0.0/17")}
	return g.sign(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: entry.Pool, Name: name, Addresses: name.Range})
}

// Otherwise a round could be sealed, or a hold begin, while the wide change awaits its turn.
func TestNoPartOfAGroupIsAdmittedBeforeItsWideChange(t *testing.T) {
	g := newRegistry(t, 1)
	wide := g.wideChange()
	batch := inGroup(1, g.sign(&entry.AddNumbers{Range: servertest.Range("21.0.0.0/24")}), wide)
	l := g.at(0).leader.Load()
	b := l.pendingOf(batch)
	l.mu.Lock()
	root := l.txn.Root()
	l.admitRun(t.Context(), b, len(batch), rules.FewReads)
	if b.next != 0 || len(l.next.entries)+len(l.next.changes) > 0 || l.txn.Root() != root {
		t.Errorf("the draft has %d of the group's changes before its turn", len(l.next.entries))
	}
	l.mu.Unlock()
	g.saveAll(batch)
}

func TestNoChangeOfAGroupIsRefusedForGoodWhileAnotherIsInDoubt(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l := g.at(0).leader.Load()
	b := l.pendingOf(inGroup(1, g.fresh(), g.fresh(), g.fresh()))
	b.decisions[1] = inDoubt(errors.New("the search for it is unfinished"))
	l.decide(t.Context(), b, func() {})
	for _, i := range []int{0, 2} {
		if d := b.decisions[i]; d.Outcome != api.Refused || !d.Retry {
			t.Errorf("change %d got %+v", i, d)
		}
	}
}

func TestASenderIsNeverToldToRepeatOnlyAPartOfAGroup(t *testing.T) {
	lasting, saved := undone(errWithGroup), decision{Outcome: api.Saved, Index: 7}
	for _, other := range []decision{inDoubt(errors.New("busy")), undone(errOverloaded), undone(errNotLeading), {Outcome: api.Unknown, Again: true}} {
		decisions := []decision{lasting, other, saved}
		keepTogether(decisions)
		if first, second := decisions[0], decisions[1]; !first.Retry || second.Outcome != other.Outcome || second.Busy || second.Again || decisions[2] != saved {
			t.Errorf("beside %+v the decisions are %+v", other, decisions)
		}
	}
	decisions := []decision{lasting, undone(errBadSignature)}
	if keepTogether(decisions); decisions[0] != lasting {
		t.Errorf("a lasting refusal has become %+v", decisions[0])
	}
}

func TestAMissingDocumentRefusesItsWholeGroup(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l := g.at(0).leader.Load()
	b := l.pendingOf(inGroup(1, g.fresh(), g.fresh()))
	b.prepared[1].fault = documentFault("it was not sent along")
	if l.decide(t.Context(), b, func() {}); b.decisions[0].Outcome != api.Refused {
		t.Errorf("the first change got %+v", b.decisions[0])
	}
}

// A round can be sealed whenever the lock is free, and an outage may then drop the next one.
func TestOneHoldOfTheLockAdmitsAWholeGroup(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l := g.at(0).leader.Load()
	pending := func(before, members int) *pendingBatch {
		var batch []server.Submission
		for range before + members + 1 {
			batch = append(batch, g.fresh())
		}
		inGroup(1, batch[before:before+members]...)
		return l.pendingOf(batch)
	}
	b := pending(admitAtOnce-1, 3)
	if l.admitPlain(t.Context(), []*pendingBatch{b}); b.next != admitAtOnce+2 {
		t.Errorf("a run ends after %d changes, and its group after %d", b.next, admitAtOnce+2)
	}
}

// Otherwise the rest would be sent again, and could meet a hold.
func TestARoundThatIsNearlyFullTakesAGroupWholeOrNotAtAll(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l := g.at(0).leader.Load()
	const half = (maxRoundBytes - smallRoom) / 2
	for name, c := range map[string]struct {
		sizes    []int // of an upload, and then of a group's changes
		admitted int
		isBusy   bool
	}{
		"it fits":                   {[]int{half, half - 1, half}, 3, false},
		"only the next round would": {[]int{half, half, half}, 1, true},
		"no round would":            {[]int{0, half, half, half}, 1, false},
	} {
		var batch []server.Submission
		for range c.sizes {
			batch = append(batch, g.fresh())
		}
		inGroup(1, batch[1:]...)
		b := l.pendingOf(batch)
		for i, size := range c.sizes {
			b.prepared[i].size = size
		}
		l.mu.Lock()
		l.admitRun(t.Context(), b, len(batch), rules.FewReads)
		l.restart(l.sealed, errNotLeading)
		l.mu.Unlock()
		for i, a := range b.admissions {
			if isAdmitted := i < c.admitted; isAdmitted != (a.refusal == nil) || !isAdmitted && undone(a.refusal).Busy != c.isBusy {
				t.Errorf("%s: change %d got %v, and the first %d should be admitted", name, i, a.refusal, c.admitted)
			}
		}
	}
}

// Any replica can refuse such a change without the leader, which would then take the rest for the whole group.
func TestAChangeThatIsTooLateRefusesItsWholeGroup(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	late := g.fresh()
	g.startFrom(0, g.recoverWithout())
	timely := g.fresh()
	timely.Change.Signatures = nil
	timely.Change.Sign(testKey("next registrar"))
	batch := inGroup(1, timely, late)
	var results []server.Result
	g.eventually("the outcomes stand", func() bool {
		results = g.at(0).Submit(t.Context(), batch)
		return !slices.ContainsFunc(results, func(r server.Result) bool { return r.Outcome == api.Unknown || r.Retry })
	})
	for i, r := range results {
		if r.Outcome != api.Refused {
			t.Errorf("change %d is %s", i, r.Outcome)
		}
	}
	for i, r := range g.at(0).Submit(t.Context(), inGroup(1, late, late)) {
		if !r.Final {
			t.Errorf("in a group that is all too late, change %d got %+v", i, r)
		}
	}
	g.save(0, timely)
}

// After a lost leader, each change's doubt ends or stays by itself.
func TestAReplicaNeverLeavesOnlyAPartOfAGroupToBeSentAgain(t *testing.T) {
	g := newRegistry(t, 1)
	batch := append(inGroup(1, g.fresh(), g.fresh()), g.fresh())
	decisions := []decision{inDoubt(errLeaderLost), undone(errWithGroup), undone(errBadSignature)}
	results := g.at(0).conclude(t.Context(), time.Now(), batch, decisions, make([]lead.Doubt, len(batch)))
	if results[0].Outcome != api.Unknown || !results[1].Retry || results[2].Retry {
		t.Errorf("the results are %+v", results)
	}
}

// Anyone can put another holder's saved change first in a group, and would so get that holder's place in the queue.
func TestAGroupAwaitsItsTurnInTheNameOfItsWideChange(t *testing.T) {
	g := newRegistry(t, 1)
	anothers := g.save(0, g.enrol("OTHER", entry.NewDocument(nil)))
	batch := inGroup(1, anothers.Submission, g.wideChange())
	g.at(0).leader.Load().wide.join(anothers.Change.ID())
	g.saveAll(batch)
}

func TestASavedChangeStopsNoGroupAfterARestart(t *testing.T) {
	g := newRegistry(t, 1)
	saved := g.fresh()
	g.save(0, saved)
	g.restart(0)
	g.save(0, g.fresh())
	g.saveAll(inGroup(1, saved, g.fresh()))
}

func TestAReplicaThatCatchesUpInMidReplyCallsAWholeGroupSaved(t *testing.T) {
	g := newRegistry(t, 1)
	batch := inGroup(1, g.fresh(), g.fresh())
	g.saveAll(batch)
	r := g.at(0)
	decisions := []decision{undone(errNoLeader), r.finder.unlessSaved(t.Context(), r.finder.submitted(batch[1].Change), undone(errNoLeader))}
	for i, result := range r.conclude(t.Context(), time.Now(), batch, decisions, make([]lead.Doubt, len(batch))) {
		if result.Outcome != api.Saved {
			t.Errorf("change %d is %s: %s", i, result.Outcome, result.Reason)
		}
	}
}

func TestALeaderThatWouldSaveAPartOfAGroupIsNotSentOne(t *testing.T) {
	for name, isOld := range map[string]bool{"0.14.0": true, "a later release": false} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			saved := g.fresh()
			g.hold(g.save(0, saved))
			from, other := g.leading(), g.follower()
			group := g.at(other).group
			g.stop(other)
			var parcels, questions atomic.Int32
			mux, ended := http.NewServeMux(), make(chan error)
			mux.HandleFunc(parcelPath, func(http.ResponseWriter, *http.Request) { parcels.Add(1) })
			mux.HandleFunc(closedPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, nil) })
			mux.HandleFunc("/replica/submit", func(w http.ResponseWriter, r *http.Request) {
				if questions.Add(1); isOld {
					http.Error(w, "no changes", http.StatusBadRequest)
				} else {
					http.NotFound(w, r)
				}
			})
			listener := g.listenAt(g.peers[other].Addr)
			go func() { ended <- group.Serve(t.Context(), listener, mux, g.logger()) }()
			t.Cleanup(func() { check(t, <-ended) })
			ask := func(batch ...server.Submission) []decision {
				return g.at(from).ask(t.Context(), consensus.Status{Leader: group.Self(), Term: 1, Reign: t.Context()}, batch, submitTimeout)
			}
			g.eventually("a change in no group is sent", func() bool { ask(g.fresh()); return parcels.Load() > 0 })
			parcels.Store(0)
			ask(inGroup(1, g.fresh(), g.fresh())...)
			d := ask(inGroup(1, saved, g.fresh())...)
			switch {
			case !isOld && (parcels.Load() != 2 || questions.Load() != 1):
				t.Errorf("two groups make %d parcels and %d questions", parcels.Load(), questions.Load())
			case isOld && (parcels.Load() > 0 || d[0].Outcome != api.Saved || d[1].Outcome != api.Refused || !d[1].Retry || d[1].Again):
				t.Errorf("it is sent %d groups, and the decisions are %+v", parcels.Load(), d)
			}
		})
	}
}
