package watch

import (
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/archive/logtest"
)

func TestNoLookupGoesBackBehindAnEvent(t *testing.T) {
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

func TestTheClientHasSeenAsFarAsAWatchThatStopsAtThePresent(t *testing.T) {
	r, _, _, now := aliceAndThief(t)
	c := open(t, r.Clone())
	r.Pad(3)
	options := Options{Mirrors: []string{new(mirror).serve(t, r)}, Once: true}
	options.Resume(now)
	end, err := Follow(t.Context(), c, "ALICE", options, func(Event) error { return nil })
	if err != nil || c.Head().Tree.Size != end.Next {
		t.Errorf("the watch is at entry %d, and its client at %s: %v", end.Next, c.Head().Number, err)
	}
}
