package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestAStarvedMirrorAndOldReplicasDoNotHideATheftFromOneRun(t *testing.T) {
	r, alice, thief, now := aliceAndThief(t)
	before := r.Clone()
	theft := steal(r, alice, thief, "10.1.5.0/24")
	events, _, err := once(t, before, "ALICE", now, new(mirror).serve(t, before), new(mirror).serve(t, r))
	if err != nil || len(events) != 1 || events[0].ID != theft {
		t.Errorf("got %v, %v", events, err)
	}
}

func TestOneRunDoesNotTakeAnOldCheckpointForThePresent(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-2 * feed.QuietAfter) }
	r.Member("ALICE", "10.1.0.0/16")
	if _, _, err := once(t, r, "ALICE", Position{}); err == nil || !strings.Contains(err.Error(), "old") {
		t.Errorf("got %v", err)
	}
}

func TestADraggingMirrorDoesNotHoldAWatch(t *testing.T) {
	testenv.Slow(t)
	r, alice, thief, now := aliceAndThief(t)
	theft := steal(r, alice, thief, "10.1.5.0/24")
	honest := new(mirror).serve(t, r)
	abandoned := make(chan bool, 100)
	dragging := proxy(t, honest, func(_ http.ResponseWriter, request *http.Request) bool {
		if !strings.Contains(request.URL.Path, "/tile/") {
			return false
		}
		<-request.Context().Done()
		abandoned <- true
		return true
	})
	// The honest mirror must be read while the first still holds its request.
	var asked atomic.Bool
	beside := proxy(t, honest, func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/extent") && !asked.Swap(true) && len(abandoned) > 0 {
			t.Error("the watch waited for the dragging mirror to time out")
		}
		return false
	})
	if events, _, err := once(t, r, "ALICE", now, dragging, beside); err != nil || len(events) != 1 || events[0].ID != theft {
		t.Errorf("got %v, %v", events, err)
	}
}

func TestMovingAHandleDoesNotTurnAResumedWatchAway(t *testing.T) {
	r, alice, thief, now := aliceAndThief(t)
	now, err := ParsePosition(now.String())
	if err != nil {
		t.Fatal(err)
	}
	rename := func(id entry.HolderID, key, handle string) {
		r.Do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With(entry.FieldHandle, handle)}, key, "registrar")
	}
	rename(alice, "ALICE", "ALICE-1")
	theft := steal(r, alice, thief, "10.1.0.0/16")
	if events, _, err := once(t, r, "ALICE", now); err != nil || len(events) != 2 || events[1].ID != theft {
		t.Errorf("with the handle gone: %v, %v", events, err)
	}
	rename(thief, "THIEF", "ALICE")
	if _, _, err := once(t, r, "ALICE", now); err == nil || !strings.Contains(err.Error(), alice.String()) {
		t.Errorf("with the handle another's: %v", err)
	}
}

func TestARunningWatchMovesToTheMirrorsOfANewEpoch(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	alice, thief := r.Member("ALICE", "10.1.0.0/16"), r.Member("THIEF", "10.2.0.0/16")
	mirrorsAt := func(url string) func(*trust.Record) {
		return func(record *trust.Record) {
			record.Config.Mirrors.Members = slices.Clone(record.Config.Mirrors.Members)
			for i := range record.Config.Mirrors.Members {
				record.Config.Mirrors.Members[i].URL = fmt.Sprintf("%s/%d", url, i)
			}
		}
	}
	serve := func(m *mirror) string {
		return proxy(t, m.serve(t, r), func(_ http.ResponseWriter, request *http.Request) bool {
			request.URL.Path = request.URL.Path[len("/0"):]
			return false
		})
	}
	retired := new(mirror)
	recoverAll(r, mirrorsAt(serve(retired)))
	start := uint64(r.View().Tree.N)
	steal(r, alice, thief, "10.1.4.0/24")
	retired.registry = r.Clone()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var theft entry.ID
	seen := false
	_, err := Follow(ctx, open(t, r), "ALICE", Options{From: start}, func(e Event) error {
		if theft.IsZero() {
			recoverAll(r, mirrorsAt(serve(new(mirror))))
			theft = steal(r, alice, thief, "10.1.5.0/24")
		} else if e.ID == theft {
			seen = true
			cancel()
		}
		return nil
	})
	if !seen {
		t.Errorf("the theft was not reported: %v", err)
	}
}

func TestMirrorCannotHideAChange(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	liar := (&mirror{hide: func(b []byte) bool { return entry.Code(b[1]) == entry.CodeTransfer }}).serve(t, r)
	var events []Event
	run := func(mirrors ...string) (uint64, error) {
		return Run(t.Context(), open(t, r), "ALICE", Options{Mirrors: mirrors, From: 1, Once: true}, func(e Event) error { events = append(events, e); return nil })
	}
	if next, err := run(liar); err == nil || next != 1 || len(events) > 0 {
		t.Fatalf("through a lying mirror: next %d, %v, %v", next, events, err)
	}
	if next, err := run(liar, new(mirror).serve(t, r)); err != nil || next != uint64(r.View().Tree.N) || len(events) != 2 { // the enrolment and the allocation
		t.Errorf("with an honest one too: next %d, %v, %v", next, events, err)
	}
}

func TestAMirrorCannotSendTheWatchElsewhere(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	elsewhere := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was fetched", r.URL) }))
	defer elsewhere.Close()
	steering := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusFound))
	defer steering.Close()
	if _, err := Run(t.Context(), open(t, r), "ALICE", Options{Mirrors: []string{steering.URL}, Once: true}, func(Event) error { return nil }); err == nil {
		t.Error("the watch reached the present without a mirror")
	}
}

func TestStolenNumbersAreFollowedThroughResaleAndRecovery(t *testing.T) {
	r := servertest.New(t)
	thief, fence := r.Member("THIEF", "10.2.0.0/16"), r.Member("FENCE", "10.3.0.0/16")
	start := uint64(r.View().Tree.N)
	alice := r.Member("ALICE", "10.1.0.0/16")
	// The replicas stay at this point. Only the mirror goes on.
	c, m := open(t, r.Clone()), new(mirror)
	block := servertest.Range("10.1.5.0/24")
	r.Do(&entry.Transfer{From: alice, To: thief, Range: block}, "trustee-0", "trustee-1", "trustee-2")
	r.Do(&entry.Transfer{From: thief, To: fence, Range: servertest.Range("10.2.0.0/24")}, "THIEF", "FENCE", "registrar")
	r.Do(&entry.Transfer{From: thief, To: fence, Range: block}, "THIEF", "FENCE", "registrar")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var got []string
	_, err := Run(ctx, c, "ALICE", Options{Mirrors: []string{m.serve(t, r)}, From: start}, func(e Event) error {
		text, _, _ := strings.Cut(e.Says, " ")
		if e.Foreign {
			text = "foreign " + text
		}
		if got = append(got, text); len(got) == 4 {
			recoverAll(r, func(*trust.Record) {})
		} else if e.Recovery {
			cancel()
		}
		return nil
	})
	if want := []string{"enrol", "transfer", "foreign transfer", "foreign transfer", "The"}; !slices.Equal(got, want) || !errors.Is(err, context.Canceled) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestResumingAfterABranchWasGivenUpMissesNothing(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	rename := func(r *servertest.Registry, name string) {
		r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", name)}, "ALICE")
	}
	follow := func(r *servertest.Registry, from Position) (said []string, next Position) {
		options := Options{Mirrors: []string{new(mirror).serve(t, r)}, Epoch: from.Epoch, From: from.Next, Once: true}
		next, err := Follow(t.Context(), open(t, r), "ALICE", options, func(e Event) error {
			said = append(said, strings.Fields(e.Says)[1])
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return said, next
	}
	branch := r.Clone()
	for i := range 4 {
		rename(branch, strings.Repeat("x", i+1))
	}
	_, stopped := follow(branch, Position{})
	r.Recover(func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: stopped.Next, Root: branch.View().Tree.Hash}}
		record.QuarantineRoot = verdict.List{}.Root()
	})
	rename(r, "new")
	for _, from := range []Position{stopped, {Next: stopped.Next}} {
		said, next := follow(r, from)
		if len(said) != 2 || said[1] != `descr="new"` {
			t.Errorf("from %s: reported %q, want the recovery and the change after it", from, said)
		}
		if again, _ := follow(r, next); len(again) > 0 {
			t.Errorf("from %s: reported %q again", next, again)
		}
	}
}

func TestAWatchWarnsOfAFenceThatFallsWhileItRuns(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	order := trusttest.Approve(r.View().Chain.Current().Fence("test"))
	var first error
	options := Options{Mirrors: []string{new(mirror).serve(t, r)}, From: 1, Trouble: func(err error) {
		first = cmp.Or(first, err)
		cancel()
	}}
	_, err := Follow(ctx, open(t, r), "ALICE", options, func(Event) error { r.Fence(order); return nil })
	if !errors.Is(err, context.Canceled) || first.Error() != order.Warning() {
		t.Errorf("its first warning was %v, and it ended with %v", first, err)
	}
}

func TestAResumedWatchNamesTheEntriesOfABranchThatWasGivenUp(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	before, branch := r.Clone(), r.Clone()
	steal(branch, alice, thief, "10.1.5.0/24")
	_, stopped, err := once(t, branch, "ALICE", Position{})
	logtest.Must(t, err)
	want := fmt.Sprintf("entry %d to %d is LEFT OUT", r.View().Tree.N, stopped.Next-1)
	r.Recover(func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: stopped.Next, Root: branch.View().Tree.Hash}}
		record.QuarantineRoot = verdict.List{}.Root()
	})
	for name, replicas := range map[string]*servertest.Registry{"new": r, "old": before} {
		events, _, err := once(t, replicas, "ALICE", stopped, new(mirror).serve(t, r))
		if err != nil || len(events) != 1 || !strings.Contains(events[0].Says, want) {
			t.Errorf("with the %s replicas: %v, %v", name, events, err)
		}
	}
}

func TestAClockThatIsBehindDoesNotMakeSilencePassForSafety(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(time.Hour) }
	r.Member("ALICE", "10.1.0.0/16")
	if _, _, err := once(t, r, "ALICE", Position{}); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("one run got %v", err)
	}
}

func TestAResumedWatchNeedsNoReplica(t *testing.T) {
	s := newScene(t)
	theft := s.stealUnnamed("10.1.5.0/24")
	refusing := httptest.NewServer(http.NotFoundHandler())
	defer refusing.Close()
	var err error
	s.client, err = client.New(s.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{refusing.URL}, Timeout: time.Millisecond})
	logtest.Must(t, err)
	defer s.client.Close()
	s.wantForeign(theft)
	s.wantWarning("the replicas gave no answer")
}
