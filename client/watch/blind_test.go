package watch

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/trust"
)

// proxy serves what target does, unless intercept answers.
func proxy(t *testing.T, target string, intercept func(http.ResponseWriter, *http.Request) bool) string {
	to, err := url.Parse(target)
	if err != nil {
		t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(to)
	forward.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// once runs a watch up to the present, with r's replica.
func once(t *testing.T, r *servertest.Registry, name string, from Position, mirrors ...string) (events []Event, next Position, err error) {
	if len(mirrors) == 0 {
		mirrors = []string{new(mirror).serve(t, r)}
	}
	options := Options{Mirrors: mirrors, Epoch: from.Epoch, From: from.Next, Holder: from.Holder, Stolen: from.Stolen, Once: true}
	next, err = Follow(t.Context(), open(t, r), name, options, func(e Event) error { events = append(events, e); return nil })
	return events, next, err
}

func steal(r *servertest.Registry, from, to entry.HolderID, block string) entry.ID {
	return r.Do(&entry.Transfer{From: from, To: to, Range: servertest.Range(block)}, "ALICE", "THIEF", "registrar")
}

func aliceAndThief(t *testing.T) (r *servertest.Registry, alice, thief entry.HolderID, now Position) {
	r = servertest.New(t)
	alice, thief = r.Member("ALICE", "10.1.0.0/16"), r.Member("THIEF", "10.2.0.0/16")
	_, now, err := once(t, r, "ALICE", Position{})
	if err != nil {
		t.Fatal(err)
	}
	return r, alice, thief, now
}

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
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-2 * quietAfter) }
	r.Member("ALICE", "10.1.0.0/16")
	if _, _, err := once(t, r, "ALICE", Position{}); err == nil || !strings.Contains(err.Error(), "old") {
		t.Errorf("got %v", err)
	}
}

func TestADraggingMirrorDoesNotHoldAWatch(t *testing.T) {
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
	r.Recover(mirrorsAt(serve(retired)))
	start := uint64(r.View().Tree.N)
	steal(r, alice, thief, "10.1.4.0/24")
	retired.registry = r.Clone()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var theft entry.ID
	seen := false
	_, err := Follow(ctx, open(t, r), "ALICE", Options{From: start}, func(e Event) error {
		if theft.IsZero() {
			r.Recover(mirrorsAt(serve(new(mirror))))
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

func TestAClockThatIsBehindDoesNotMakeSilencePassForSafety(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(time.Hour) }
	r.Member("ALICE", "10.1.0.0/16")
	if _, _, err := once(t, r, "ALICE", Position{}); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("one run got %v", err)
	}

	warnings := 0
	w, err := newWatcher(t.Context(), open(t, r), "ALICE", Options{Trouble: func(error) { warnings++ }})
	if err != nil {
		t.Fatal(err)
	}
	w.complained = time.Now().Add(-2 * quietAfter)
	w.renewed = w.complained
	w.warnIfBlind(nil)
	if warnings != 1 {
		t.Errorf("after a minute with no new checkpoint, a running watch warned %d times", warnings)
	}
}
