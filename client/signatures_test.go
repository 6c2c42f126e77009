package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

// twoManagers returns a registry whose holder has the keys ALICE and second, of which one is enough.
func twoManagers(t *testing.T) (*servertest.Registry, entry.HolderID) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	r.Do(&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key("second").Public(), Roles: entry.AllRoles}}, "ALICE")
	return r, alice
}

func TestLeaderThatDropsANeededSignatureGivesNoSuccess(t *testing.T) {
	for name, c := range map[string]struct{ loggedEarlier, showsHistory, hidesThreshold bool }{
		"now":                                  {showsHistory: true},
		"now, hiding the threshold in history": {showsHistory: true, hidesThreshold: true},
		"earlier":                              {loggedEarlier: true, showsHistory: true},
		"earlier, showing no history":          {loggedEarlier: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, alice := twoManagers(t)
			need := func(n uint8) entry.Op { return &entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: n} }
			raised := uint64(r.View().Tree.N)
			r.Do(need(2), "ALICE")
			change := r.Change(need(1), "ALICE", "second")
			drop := func(batch []server.Submission) []server.Result {
				r.Forge(change, resigned(change, "ALICE").Change)
				return r.Submit(context.Background(), batch)
			}
			if c.loggedEarlier {
				drop(nil)
			}
			var config server.Config
			if c.hidesThreshold {
				config.Index = r.Index(raised)
			} else if c.showsHistory {
				config.Index = r.Index()
			}
			member := open(t, r.Trust, t.TempDir(), servertest.Serve(t, leader{r, drop}, config))
			must(member.Refresh(t.Context()))
			receipt, err := member.Submit(t.Context(), &client.Change{Change: change})
			lack, ok := errors.AsType[*client.UndersignedError](err)
			if !ok || receipt == nil || !slices.Contains(lack.Missing, trusttest.Key("second").Public()) {
				t.Errorf("got %v", err)
			}
			if sealed := must(member.Holder(t.Context(), "ALICE")).ManageThreshold; sealed != 1 {
				t.Errorf("the leader sealed a threshold of %d, and so did not lie", sealed)
			}
		})
	}
}

func TestSavedChangeIsJudgedByTheContactsBeforeIt(t *testing.T) {
	r, alice := twoManagers(t)
	change := r.Change(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 2}, "ALICE")
	c := open(t, r.Trust, t.TempDir(), servertest.Serve(t, r, server.Config{Index: r.Index()}))
	must(c.Submit(t.Context(), &client.Change{Change: change}))
	if _, err := c.Submit(t.Context(), resigned(change, "second")); err != nil {
		t.Errorf("one signature was enough to raise the threshold, and yet: %v", err)
	}
}
