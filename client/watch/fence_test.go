package watch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// withCosigners returns a registry whose cosigners show the notes that are stored under their names, and are down without any.
func withCosigners(t *testing.T, retained *sync.Map) *servertest.Registry {
	founding := trusttest.Founding(5, 4, 3)
	for _, members := range [][]trust.Cosigner{founding.Config.Witnesses.Members, founding.Config.Mirrors.Members} {
		for i, c := range members {
			s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
				notes, up := retained.Load(c.Name)
				if !up || q.URL.Path != "/retained" {
					http.NotFound(w, q)
					return
				}
				low, _ := strconv.ParseUint(q.FormValue("low"), 10, 64)
				high, _ := strconv.ParseUint(q.FormValue("high"), 10, 64)
				var last []*checkpoint.Signed
				for _, note := range notes.([]*checkpoint.Signed) {
					if low <= note.Size && note.Size <= high {
						last = []*checkpoint.Signed{note}
					}
				}
				_ = json.NewEncoder(w).Encode(last)
			}))
			t.Cleanup(s.Close)
			members[i].URL = s.URL
		}
	}
	return servertest.Found(t, founding)
}

func TestAFencedWatchReadsTheLastRoundOrFails(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		down, behind  []string
		prints, fails bool
	}{
		"all cosigned":                   {prints: true},
		"a witness hides it":             {behind: []string{"witness-0"}, prints: true},
		"one hides it and one is down":   {behind: []string{"witness-0"}, down: []string{"witness-1"}, fails: true},
		"no quorum answers":              {down: []string{"witness-0", "witness-1"}, fails: true},
		"only one witness ever had it":   {behind: []string{"witness-0", "witness-1", "witness-2", "witness-3"}},
		"those that answer never had it": {behind: []string{"witness-0", "witness-1", "witness-2"}, down: []string{"witness-3", "witness-4"}, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var retained sync.Map
			r := withCosigners(t, &retained)
			r.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
			alice, thief := r.Member("ALICE", "10.1.0.0/16"), r.Member("THIEF", "10.2.0.0/16")
			before, epoch := r.Clone(), r.View().Chain.Current()
			sale := steal(r, alice, thief, "10.1.5.0/24")
			before.Fence(trusttest.Approve(epoch.Fence("test")))
			for _, member := range epoch.Config.Cosigners() {
				var notes []*checkpoint.Signed
				for _, at := range []*servertest.Registry{before, r} {
					tree := checkpoint.Tree{Size: uint64(at.View().Tree.N), Root: at.View().Tree.Hash}
					notes = append(notes, trusttest.Cosign(trusttest.Sign(epoch, tree), r.Clock(), member))
				}
				if slices.Contains(c.behind, member.Name) {
					notes = notes[:1]
				}
				if !slices.Contains(c.down, member.Name) {
					retained.Store(member.Name, notes)
				}
			}
			late := proxy(t, new(mirror).serve(t, r), func(w http.ResponseWriter, q *http.Request) bool {
				if q.URL.Path != "/log/checkpoint" {
					return false
				}
				_, _ = w.Write(before.View().Checkpoint)
				return true
			})
			printed := false
			_, err := Follow(t.Context(), open(t, before), "ALICE", Options{Mirrors: []string{late}, Once: true}, func(e Event) error {
				printed = printed || e.ID == sale
				return nil
			})
			if printed != c.prints || (err != nil) != c.fails || err != nil && !strings.Contains(err.Error(), "witnesses") {
				t.Errorf("it printed the sale: %v, and ended with %v", printed, err)
			}
		})
	}
}
