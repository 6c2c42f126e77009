package watch

import (
	"context"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

func TestNoLookupGoesBackBehindAnEvent(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice, thief, now := aliceAndThief(t)
	trailing := client.Options{Dir: t.TempDir(), Replicas: []string{r.Clone().URL()}}
	steal(r, alice, thief, "10.1.5.0/24")
	watching, err := client.New(r.Trust, trailing)
	logtest.Must(t, err)
	defer watching.Close()
	trailing.Timeout = time.Second
	other, err := client.New(r.Trust, trailing)
	logtest.Must(t, err)
	defer other.Close()

	options, events := Options{Mirrors: []string{new(mirror).serve(t, r)}, Once: true}, 0
	options.Resume(now)
	_, err = Follow(t.Context(), watching, "ALICE", options, func(e Event) error {
		events++
		if a, err := other.Find(t.Context(), "10.1.5.0/24"); err == nil {
			t.Errorf("after entry %d, a lookup is answered at %s", e.Index, a.Head.Number)
		}
		return nil
	})
	if err != nil || events != 1 {
		t.Fatalf("%d events, %v", events, err)
	}
}

// A follower that has raised an alarm trails until the recovery.
func TestAWatchThatShowsNothingShutsOutNoServerThatTrails(t *testing.T) {
	r, _, _, now := aliceAndThief(t)
	c := open(t, r.Clone())
	r.Pad(3)
	options := Options{Mirrors: []string{new(mirror).serve(t, r)}, Once: true}
	options.Resume(now)
	end, err := Follow(t.Context(), c, "ALICE", options, func(Event) error { return nil })
	logtest.Must(t, err)
	if _, err := c.Find(t.Context(), "10.1.5.0/24"); err != nil || end.Next <= now.Next {
		t.Errorf("the watch is at entry %d, and its client at %s: %v", end.Next, c.Head().Number, err)
	}
}

func TestAStoppedProcessWithTheMemorysLockHoldsNoEventBack(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice, thief, now := aliceAndThief(t)
	c := open(t, r.Clone())
	_, err := c.Refresh(t.Context())
	logtest.Must(t, err)
	steal(r, alice, thief, "10.1.5.0/24")
	dir, err := durable.Lock(c.Dir())
	logtest.Must(t, err)
	defer dir.Close()

	events, warned := 0, false
	options := Options{Mirrors: []string{new(mirror).serve(t, r)}, Trouble: func(err error) {
		warned = warned || strings.Contains(err.Error(), "holds the lock")
	}}
	options.Resume(now)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	_, err = Follow(ctx, c, "ALICE", options, func(Event) error { events++; stop(); return nil })
	if events != 1 || !warned {
		t.Errorf("%d events, warned %v: %v", events, warned, err)
	}
}
