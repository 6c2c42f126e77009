package watch

import (
	"context"
	"errors"
	"path/filepath"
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
	old := r.Clone()
	trailing := client.Options{Dir: t.TempDir(), Replicas: []string{old.URL()}, Timeout: 3 * time.Second}
	c, err := client.New(r.Trust, client.Options{Dir: trailing.Dir, Replicas: trailing.Replicas}) // only calls that must fail need the short timeout
	logtest.Must(t, err)
	defer c.Close()
	_, err = c.Refresh(t.Context())
	logtest.Must(t, err)
	running, err := client.New(r.Trust, trailing)
	logtest.Must(t, err)
	defer running.Close()
	steal(r, alice, thief, "10.1.5.0/24")
	dir, err := durable.Lock(c.Dir())
	logtest.Must(t, err)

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
	if a, err := running.Find(t.Context(), "10.1.5.0/24"); !errors.Is(err, client.ErrStale) {
		t.Errorf("a client that was running gives %v, %v", a, err)
	}
	logtest.Must(t, dir.Close())
	later, err := client.New(r.Trust, trailing)
	logtest.Must(t, err)
	defer later.Close()
	if a, err := later.Find(t.Context(), "10.1.5.0/24"); !errors.Is(err, client.ErrStale) {
		t.Errorf("a later client gives %v, %v", a, err)
	}
	floor := later.Floor()
	if !later.Head().Number.Less(floor) {
		t.Errorf("its floor is %s, and its head %s", floor, later.Head().Number)
	}
	again := Options{Mirrors: []string{new(mirror).serve(t, old)}, Once: true}
	again.Resume(now)
	if _, err := Follow(t.Context(), later, "ALICE", again, func(Event) error { return nil }); err == nil || !strings.Contains(err.Error(), "has seen checkpoint "+floor.String()) {
		t.Errorf("a second watch, at a mirror that trails, gives %v", err)
	}
	r.Pad(1)
	current, err := client.New(r.Trust, client.Options{Dir: trailing.Dir, Replicas: []string{r.URL()}})
	logtest.Must(t, err)
	defer current.Close()
	_, err = current.Refresh(t.Context())
	logtest.Must(t, errors.Join(err, later.Reread()))
	if marks, _ := filepath.Glob(filepath.Join(c.Dir(), "seen-*")); len(marks) > 0 {
		t.Errorf("%v outlast a newer head", marks)
	}
}
