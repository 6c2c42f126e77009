package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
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
		"earlier, hiding the threshold":        {loggedEarlier: true, showsHistory: true, hidesThreshold: true},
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

// A censor gives a seal in place of one entry, in its tiles too.
type censor struct {
	leader
	hidden int64
}

func (c censor) Entries(first int64, n int) ([][]byte, error) {
	entries, err := c.leader.Entries(first, n)
	entries = slices.Clone(entries)
	if i := c.hidden - first; i >= 0 && i < int64(len(entries)) {
		entries[i] = entry.Seal(entry.Hash{})
	}
	return entries, err
}

func TestLeaderThatAltersTheLogClearsNoCopy(t *testing.T) {
	testenv.Slow(t)
	r, alice := twoManagers(t)
	raised := r.View().Tree.N
	r.Do(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 2}, "ALICE")
	change := r.Change(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 1}, "ALICE", "second")
	r.Forge(change, resigned(change, "ALICE").Change)
	liar := censor{leader{r, func(batch []server.Submission) []server.Result { return r.Submit(context.Background(), batch) }}, raised}
	dir := t.TempDir()
	c := open(t, r.Trust, dir, servertest.Serve(t, liar, server.Config{Index: r.Index(uint64(raised))}))
	must(c.Refresh(t.Context()))
	receipt, err := c.Submit(t.Context(), &client.Change{Change: change})
	if client.OutcomeOf(err) != api.Unknown || receipt != nil {
		t.Errorf("from the liar it got %v", err)
	}
	_, err = open(t, r.Trust, dir, r.URL()).Submit(t.Context(), &client.Change{Change: change})
	if _, ok := errors.AsType[*client.UndersignedError](err); !ok {
		t.Errorf("from an honest replica it then got %v", err)
	}
}

func TestSecondClerkOfALargeRegistryIsToldTheTruth(t *testing.T) {
	testenv.Slow(t)
	r, alice := twoManagers(t)
	r.Pad(1 << 20)
	sound := r.Change(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 2}, "ALICE")
	r.Forge(sound, sound)
	stripped := r.Change(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 1}, "ALICE", "second")
	r.Forge(stripped, resigned(stripped, "ALICE").Change)
	c := open(t, r.Trust, t.TempDir(), r.URL())
	settle := func(change *client.Change) (err error) {
		for range 20 { // a slow machine needs several tries
			if _, err = c.Submit(t.Context(), change); client.OutcomeOf(err) != api.Unknown {
				break
			}
		}
		return err
	}
	if err := settle(resigned(sound, "second")); err != nil {
		t.Errorf("the sound copy: %v", err)
	}
	err := settle(&client.Change{Change: stripped})
	if _, ok := errors.AsType[*client.UndersignedError](err); !ok {
		t.Errorf("the stripped copy: %v", err)
	}
}

// A partOfLog serves the entries from first up to end. Its first tile takes longer than one stretch of reading.
type partOfLog struct {
	*servertest.Registry
	first, end int64
}

func (s partOfLog) Entries(first int64, n int) ([][]byte, error) {
	if n > 1 && (first < s.first || first >= s.end) {
		return nil, errors.New("this replica lacks those")
	}
	if first == 0 {
		time.Sleep(1100 * time.Millisecond)
	}
	return s.Registry.Entries(first, n)
}

func TestReadingTheLogForACopyGoesOnWhereItStopped(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice := twoManagers(t)
	r.Pad(6000)
	change := r.Change(assignment(alice, "10.1.9.0/24"), "ALICE")
	r.Forge(change, change)
	dir := t.TempDir()
	submit := func(s partOfLog) error {
		_, err := open(t, r.Trust, dir, servertest.Serve(t, s, server.Config{})).Submit(t.Context(), resigned(change, "second"))
		return err
	}
	if err := submit(partOfLog{r, 0, 4096}); client.OutcomeOf(err) != api.Unknown {
		t.Fatalf("with half of the log: %v", err)
	}
	if err := submit(partOfLog{r, 4096, 1 << 20}); err != nil {
		t.Errorf("with the other half: %v", err)
	}
}

func TestEntriesThatWereGivenUpDoNotCondemnACopy(t *testing.T) {
	r, alice := twoManagers(t)
	r.Pad(1000)
	hole := trust.Hole{First: 256, End: 512, Hash: must(r.ReadHashes([]int64{tlog.StoredHashIndex(8, 1)}))[0]}
	r.Recover(func(record *trust.Record) {
		record.Lost, record.QuarantineRoot = []trust.Hole{hole}, verdict.List{}.Root()
	})
	change := r.Change(assignment(alice, "10.1.9.0/24"), "ALICE")
	r.Forge(change, change)
	lacking := censor{leader{r, func(batch []server.Submission) []server.Result { return r.Submit(context.Background(), batch) }}, 300}
	c := open(t, r.Trust, t.TempDir(), servertest.Serve(t, lacking, server.Config{}))
	if _, err := c.Submit(t.Context(), resigned(change, "second")); err != nil {
		t.Error(err)
	}
}

// The second clerk has seen no checkpoint, and the contacts are several tiles back.
func TestClerkWhoRacesAnotherIsToldSaved(t *testing.T) {
	r, alice := twoManagers(t)
	for i := range 300 {
		r.Do(assignment(alice, fmt.Sprintf("10.1.%d.%d", i/256, i%256)), "ALICE")
	}
	change := r.Change(assignment(alice, "10.1.9.0/24"), "ALICE")
	must(open(t, r.Trust, t.TempDir(), r.URL()).Submit(t.Context(), &client.Change{Change: change}))
	if _, err := open(t, r.Trust, t.TempDir(), r.URL()).Submit(t.Context(), resigned(change, "second")); err != nil {
		t.Error(err)
	}
}

func TestContactThatARecoverySetAsideClearsNoCopy(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	added := uint64(r.View().Tree.N)
	id := r.Do(&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key("thief").Public(), Roles: entry.AllRoles}}, "ALICE")
	verdicts := verdict.List{{Index: added, ID: id, Class: verdict.Voided, Fault: rules.Voided}}
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = verdicts.Root() })
	index := r.Index()
	if err := index.PutVerdicts(verdicts.Store()); err != nil {
		t.Fatal(err)
	}
	c := open(t, r.Trust, t.TempDir(), servertest.Serve(t, r, server.Config{Index: index}))
	for block, signers := range map[string][]string{"10.1.1.0/24": {"thief", "ALICE"}, "10.1.2.0/24": {"ALICE", "thief"}} {
		change := r.Change(assignment(alice, block), signers...)
		r.Forge(change, resigned(change, signers[0]).Change)
		_, err := c.Submit(t.Context(), &client.Change{Change: change})
		if _, lacks := errors.AsType[*client.UndersignedError](err); lacks != (signers[0] == "thief") || !lacks && err != nil {
			t.Errorf("logged with the signature of %s alone: %v", signers[0], err)
		}
	}
}

func TestContactsCopyIsNotTakenForAnOrderWhoseTrusteeWasReplaced(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	order := r.Change(assignment(alice, "10.1.1.0/24"), "trustee-2", "trustee-3", "trustee-4")
	r.Forge(resigned(order, "ALICE").Change, resigned(order, "ALICE").Change)
	r.Recover(func(record *trust.Record) {
		record.Kind, record.Pool, record.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
		record.Config.Trustees[4].Key = trusttest.Key("successor").Public()
	})
	c := open(t, r.Trust, t.TempDir(), servertest.Serve(t, r, server.Config{Index: r.Index()}))
	_, err := c.Submit(t.Context(), &client.Change{Change: order})
	if _, ok := errors.AsType[*client.UndersignedError](err); !ok {
		t.Errorf("got %v", err)
	}
	for copied, want := range map[*entry.Change]int{order: 0, resigned(order, "ALICE").Change: 1} {
		if found := must(c.FindLogged(t.Context(), history.Subject{Holder: alice}, copied)); len(found) != want {
			t.Errorf("the change with %d signatures is found %d times", len(copied.Signatures), len(found))
		}
	}
}
