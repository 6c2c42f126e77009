package public

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func (r *scene) catchUp(holder string, from uint64) map[uint64]watch.Event {
	r.Helper()
	events := map[uint64]watch.Event{}
	for line := range strings.Lines(r.says(0, []string{"watch", holder, "--from", fmt.Sprint(from), "--once", "--json"})) {
		if e := decode[watch.Event]([]byte(line)); e.Says != "" {
			events[e.Index] = e
		}
	}
	return events
}

func TestAWatchTrustsOnlyTheKeysThatTheHolderAdded(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	rename := func(name string, key *sig.PrivateKey) uint64 {
		return r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", name)}, key)
	}
	clerk, second := sig.GenerateKey(), sig.GenerateKey()
	r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.RoleEdit}}, r.victim.key)
	byClerk := rename("clerk", clerk)
	r.do(&entry.RemoveContact{Holder: r.victim.id, Key: clerk.Public()}, r.victim.key)
	planted, sold := r.rob()
	added := r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: second.Public(), Roles: entry.AllRoles}}, r.mole)
	bySecond, byOwner := rename("second", second), rename("owner", r.victim.key)

	want := map[uint64]bool{byClerk: false, planted: true, sold: true, added: true, bySecond: true, byOwner: false}
	for _, from := range []uint64{0, byClerk, planted, sold, bySecond} {
		events := r.catchUp("VICTIM", from)
		for index, foreign := range want {
			if e, listed := events[index]; listed != (index >= from) || listed && e.Foreign != foreign {
				t.Errorf("from %d: entry %d is listed: %t, and foreign: %t", from, index, listed, e.Foreign)
			}
		}
	}
}

func TestAWatchDoesNotTrustAKeyThatTooFewManagersAdded(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	partner, clerk := sig.GenerateKey(), sig.GenerateKey()
	r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: partner.Public(), Roles: entry.AllRoles}}, r.victim.key)
	r.do(&entry.SetThreshold{Holder: r.victim.id, Role: entry.RoleManage, Need: 2}, r.victim.key)
	r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.RoleEdit}}, r.victim.key, partner)
	var planted uint64
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		planted = in.AddMole(r.victim.id, r.mole.Public(), site.Keys{partner}).Index
	})
	r.StartReplicas()
	byMole := r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", "mole")}, r.mole)
	byClerk := r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", "clerk")}, clerk)
	for _, from := range []uint64{0, planted, byMole} {
		if events := r.catchUp("VICTIM", from); !events[byMole].Foreign || events[byClerk].Foreign {
			t.Errorf("from %d, the mole's edit is %v\nand the clerk's is %v", from, events[byMole], events[byClerk])
		}
	}
}

func TestAWatchTakesBackWhatARecoveryUndid(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	var mu sync.Mutex
	var events []watch.Event
	find := func(is func(watch.Event) bool) (found watch.Event, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		if i := slices.IndexFunc(events, is); i >= 0 {
			return events[i], true
		}
		return found, false
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	planted, _ := r.rob()
	running.Go(func() {
		_, _ = watch.Follow(ctx, r.Client(), "BUYER", watch.Options{From: planted}, func(e watch.Event) error {
			mu.Lock()
			defer mu.Unlock()
			events = append(events, e)
			return nil
		})
	})
	// Had it started after the purchase, the watch would rightly report the theft of that block too.
	r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("descr", "First")}, r.buyer.key)
	r.eventually("the watch has started", func() bool { _, ok := find(func(watch.Event) bool { return true }); return ok })
	bought := r.do(&entry.Transfer{From: r.thief.id, To: r.buyer.id, Range: site.Block("100.71.0.0/17")}, r.thief.key, r.buyer.key, r.Registrar())
	kept := r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("descr", "Buyer")}, r.buyer.key)
	r.eventually("the changes are reported", func() bool { _, ok := find(func(e watch.Event) bool { return e.Index == kept }); return ok })
	r.recover("--ruling", r.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}]}`, r.buyer.key.Public(), kept+1)))

	var live watch.Event
	r.eventually("the purchase is revised", func() (ok bool) { live, ok = find(func(e watch.Event) bool { return e.Revised }); return ok })
	resumed := r.catchUp("BUYER", kept+1)
	for _, e := range []watch.Event{live, resumed[bought]} {
		if e.Index != bought || !e.Revised || e.Standing != history.SetAside || len(e.Causes) != 1 || e.Causes[0].Index != planted {
			t.Errorf("the purchase is reported as %+v", e)
		}
	}
	if e, ok := find(func(e watch.Event) bool { return e.Revised && e.Index != bought }); ok || len(resumed) != 2 {
		t.Errorf("a change that stands is revised: %v, %v", e, resumed)
	}
	if e, _ := find(func(e watch.Event) bool { return e.Recovery }); !slices.Equal(e.LostKeys, []sig.PublicKey{r.buyer.key.Public()}) {
		t.Errorf("the recovery is reported as %v", e)
	}
	r.says(0, []string{"history", "BUYER"}, "SET ASIDE", fmt.Sprintf("root cause: entry %d,", planted), r.buyer.key.Public().String()+" STOLEN")
}
