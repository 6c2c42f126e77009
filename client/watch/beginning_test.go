package watch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A slowStart is a first watch that runs on, and whose mirror fails to give the log's first tile until it is mended.
type slowStart struct {
	*scene
	mended atomic.Bool
	heard  chan Event
	// stop returns the positions that were last saved, and returned.
	stop func() (saved, returned Position)
}

func newSlowStart(s *scene) *slowStart {
	for s.size() <= segment.TileSize {
		s.Do(&entry.SetFields{Holder: s.fence, Fields: entry.Fields{}.With("descr", fmt.Sprint(s.size()))}, "FENCE")
	}
	return &slowStart{scene: s, heard: make(chan Event, 100)}
}

// begin returns once the watch has asked for that tile.
func (s *slowStart) begin() {
	asked, ended := make(chan struct{}), make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	var saved, returned Position
	options := Options{Save: func(p []Position) error { saved = p[0]; return nil }}
	options.Mirrors = []string{proxy(s.t, s.options.Mirrors[0], func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/entries/000") || s.mended.Load() {
			return false
		}
		noteAsked()
		http.Error(w, "down", http.StatusForbidden)
		return true
	})}
	ctx, cancel := context.WithCancel(s.t.Context())
	go func() {
		defer close(ended)
		defer close(s.heard)
		var err error
		if returned, err = Follow(ctx, s.client, s.name, options, func(e Event) error { s.heard <- e; return nil }); !errors.Is(err, context.Canceled) {
			s.t.Errorf("the watch ended: %v", err)
		}
	}()
	s.stop = func() (Position, Position) { cancel(); <-ended; return saved, returned }
	s.t.Cleanup(func() { s.stop() })
	select {
	case <-asked:
	case <-ended:
		s.t.FailNow()
	}
}

func (s *slowStart) hear(id entry.ID, foreign bool) {
	s.t.Helper()
	if e, ok := <-s.heard; !ok || e.ID != id || e.Foreign != foreign {
		s.t.Fatalf("it reports %v, want %s with foreign %v", e, id, foreign)
	}
}

func TestAWatchThatIsStoppedWhileItChecksTheContactsLosesNoSale(t *testing.T) {
	t.Parallel()
	s := newSlowStart(newScene(t))
	s.begin()
	saved, returned := s.stop()
	sale := steal(s.Registry, s.alice, s.thief, "10.1.5.0/24")
	resale := s.resell("10.1.5.0/24")
	for _, from := range []Position{saved, returned} {
		var err error
		s.position, err = ParsePosition(from.String())
		logtest.Must(t, err)
		s.want("flagged", Event.Flagged, []entry.ID{sale, resale})
		s.wantForeign()
	}
}

func TestAWatchTellsOfWhatHappenedWhileItCheckedTheContacts(t *testing.T) {
	t.Parallel()
	for name, givesUp := range map[string]bool{"keeping all": false, "giving up a branch": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSlowStart(newScene(t))
			s.Do(s.add("old", entry.AllRoles), "ALICE")
			s.log(s.Change(s.remove("old"), "ALICE")) // the registry goes on listing the key
			s.begin()
			sale, edit := steal(s.Registry, s.alice, s.thief, "10.1.5.0/24"), s.editBy("old")
			branch := s.Clone()
			branch.Member("LOST", "10.4.0.0/16")
			s.recover(func(record *trust.Record) {
				if givesUp {
					givingUp(branch)(record)
				}
			})
			s.mended.Store(true)
			s.hear(sale, false)
			s.hear(edit, true)
			if e := <-s.heard; !e.Recovery {
				t.Fatalf("it reports %v, and not the recovery", e)
			}
			s.hear(s.editBy("ALICE"), false)
			if saved, _ := s.stop(); !saved.hasContacts() || saved.Epoch != 2 {
				t.Errorf("the position is %s", saved)
			}
		})
	}
}

func TestAWatchThatIsStoppedWhileItChecksTheContactsFollowsAReplacedKey(t *testing.T) {
	t.Parallel()
	s := newSlowStart(newScene(t))
	s.begin()
	s.position, _ = s.stop()
	s.Do(s.add("new", entry.AllRoles), "ALICE")
	s.Do(s.remove("ALICE"), "new")
	s.editBy("new")
	s.wantForeign(s.editBy("ALICE"))
}

func TestAWatchThatIsStoppedJustBeforeARecoveryNamesTheLostKey(t *testing.T) {
	t.Parallel()
	s := newSlowStart(newScene(t))
	s.begin()
	s.position, _ = s.stop()
	s.recover(func(record *trust.Record) {
		record.Ruling.Stolen = []rules.Theft{{Key: key("ALICE"), From: s.position.Next - 1}}
	})
	if recovery := s.events()[0]; !slices.Equal(recovery.LostKeys, []sig.PublicKey{key("ALICE")}) {
		t.Errorf("the recovery is %v", recovery)
	}
}
