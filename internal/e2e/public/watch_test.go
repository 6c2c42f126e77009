package public

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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
	"meridian.example/cadastre/state"
)

// watch runs one to the present. It returns the last event of each entry, the position, and the keys that it took on the registry's word.
func (r *scene) watch(holder string, more ...string) (events map[uint64]watch.Event, position string, believed []sig.PublicKey) {
	r.Helper()
	events = map[uint64]watch.Event{}
	for line := range strings.Lines(r.says(0, append([]string{"watch", holder, "--once", "--json"}, more...))) {
		if strings.HasPrefix(line, "Warning:") {
			continue
		}
		if e := decode[watch.Event]([]byte(line)); e.Says != "" {
			events[e.Index] = e
		}
		other := decode[struct {
			From     string
			Believes state.Holder
		}]([]byte(line))
		position = other.From
		for _, contact := range other.Believes.Contacts {
			believed = append(believed, contact.Key)
		}
	}
	return events, position, believed
}

func TestAWatchTrustsOnlyTheKeysThatTheHolderAdded(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	rename := func(name string, key *sig.PrivateKey) uint64 {
		return r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", name)}, key)
	}
	// A scheduled watch runs after each step, from the position of the one before.
	starts := map[string]uint64{"0": 0}
	_, position, _ := r.watch("VICTIM")
	runAfter := func(index uint64) uint64 {
		_, position, _ = r.watch("VICTIM", "--from", position)
		starts[position] = index + 1
		return index
	}
	clerk, second := sig.GenerateKey(), sig.GenerateKey()
	runAfter(r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.RoleEdit}}, r.victim.key))
	byClerk := rename("clerk", clerk)
	runAfter(r.do(&entry.RemoveContact{Holder: r.victim.id, Key: clerk.Public()}, r.victim.key))
	planted, sold := r.rob()
	runAfter(sold)
	added := runAfter(r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: second.Public(), Roles: entry.AllRoles}}, r.mole))
	bySecond, byOwner := rename("second", second), rename("owner", r.victim.key)
	starts[fmt.Sprint(planted)] = planted

	want := map[uint64]bool{byClerk: false, planted: true, sold: true, added: true, bySecond: true, byOwner: false}
	for from, first := range starts {
		events, _, _ := r.watch("VICTIM", "--from", from)
		for index, foreign := range want {
			if e, listed := events[index]; listed != (index >= first) || listed && e.Foreign != foreign {
				t.Errorf("from %s: entry %d is listed: %t, and foreign: %t", from, index, listed, e.Foreign)
			}
		}
	}
	// An index alone has no keys. One from after the intruder's was added does not count that key, and nor does a first run.
	if events, _, believed := r.watch("VICTIM", "--from", fmt.Sprint(sold)); !events[sold].Foreign || slices.Contains(believed, r.mole.Public()) {
		t.Errorf("it believed %v, and printed %v", believed, events[sold])
	}
	r.says(0, []string{"watch", "VICTIM", "--once"},
		"the registry lists "+r.mole.Public().String(), r.victim.key.Public().String()+" (edit,transfer,manage), added or last changed by entry")
}

func TestAWatchDoesNotTrustAKeyThatTooFewManagersAdded(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	partner, clerk := sig.GenerateKey(), sig.GenerateKey()
	r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: partner.Public(), Roles: entry.AllRoles}}, r.victim.key)
	r.do(&entry.SetThreshold{Holder: r.victim.id, Role: entry.RoleManage, Need: 2}, r.victim.key)
	r.do(&entry.AddContact{Holder: r.victim.id, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.RoleEdit}}, r.victim.key, partner)
	var planted uint64
	_, before, _ := r.watch("VICTIM")
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		planted = in.AddMole(r.victim.id, r.mole.Public(), site.Keys{partner}).Index
	})
	r.StartReplicas()
	_, after, _ := r.watch("VICTIM", "--from", before)
	byMole := r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", "mole")}, r.mole)
	byClerk := r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", "clerk")}, clerk)
	for _, from := range []string{"0", fmt.Sprint(planted), before, after} {
		if events, _, _ := r.watch("VICTIM", "--from", from); !events[byMole].Foreign || events[byClerk].Foreign {
			t.Errorf("from %s, the mole's edit is %v\nand the clerk's is %v", from, events[byMole], events[byClerk])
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
	planted, sold := r.rob()
	running.Go(func() {
		_, _ = watch.Follow(ctx, r.Client(), "BUYER", watch.Options{From: planted}, func(e watch.Event) error {
			mu.Lock()
			defer mu.Unlock()
			events = append(events, e)
			return nil
		})
	})
	r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("descr", "First")}, r.buyer.key)
	r.eventually("the watch has started", func() bool { _, ok := find(func(watch.Event) bool { return true }); return ok })
	bought := r.do(&entry.Transfer{From: r.thief.id, To: r.buyer.id, Range: site.Block("100.71.0.0/17")}, r.thief.key, r.buyer.key, r.Registrar())
	kept := r.do(&entry.SetFields{Holder: r.buyer.id, Fields: entry.Fields{}.With("descr", "Buyer")}, r.buyer.key)
	r.eventually("the changes are reported", func() bool { _, ok := find(func(e watch.Event) bool { return e.Index == kept }); return ok })
	r.recover("--ruling", r.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}]}`, r.buyer.key.Public(), kept+1)))

	var live watch.Event
	r.eventually("the purchase is revised", func() (ok bool) {
		live, ok = find(func(e watch.Event) bool { return e.Revised && e.Index == bought })
		return ok
	})
	resumed, _, _ := r.watch("BUYER", "--from", fmt.Sprint(kept+1))
	for _, e := range []watch.Event{live, resumed[bought]} {
		if e.Index != bought || !e.Revised || e.Standing != history.SetAside || len(e.Causes) != 1 || e.Causes[0].Index != planted {
			t.Errorf("the purchase is reported as %+v", e)
		}
	}
	// The theft of the block that it bought is revised too.
	if e, ok := find(func(e watch.Event) bool { return e.Revised && e.Index != bought && e.Index != sold }); ok || len(resumed) != 3 || !resumed[sold].Revised {
		t.Errorf("a change that stands is revised: %v, %v", e, resumed)
	}
	if e, _ := find(func(e watch.Event) bool { return e.Recovery }); !slices.Equal(e.LostKeys, []sig.PublicKey{r.buyer.key.Public()}) {
		t.Errorf("the recovery is reported as %v", e)
	}
	r.says(0, []string{"history", "BUYER"}, "SET ASIDE", fmt.Sprintf("root cause: entry %d,", planted), r.buyer.key.Public().String()+" STOLEN")
}

// The hook is a script that fails until it is given leave, and that kills the watch the first time that it has it.
const hook = `#!/bin/sh
test -e "$1/leave" || exit 1
cat >> "$1/told"
test -e "$1/killed" || { touch "$1/killed"; kill -KILL $PPID; }
`

func TestAWatchHandsEveryFlaggedEventToItsHookAcrossFailuresAndACrash(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	dir := filepath.Join(t.TempDir(), "a $(dir); with spaces")
	r.Check(os.Mkdir(dir, 0o700))
	// Through the shell, so that the test never executes a file that a forked sibling may still have open.
	args := []string{"watch", "VICTIM", "BUYER", "--once", "--exec", "sh", "--exec-arg", r.file("hook", []byte(hook)), "--exec-arg", dir}
	r.says(0, args)
	r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", "not flagged")}, r.victim.key)
	planted, sold := r.rob()
	added := r.do(&entry.AddContact{Holder: r.buyer.id, Contact: entry.Contact{Key: r.mole.Public(), Roles: entry.RoleEdit}}, r.buyer.key)
	r.says(1, args, fmt.Sprintf("did not take the event of entry %d", planted))
	r.Check(os.WriteFile(filepath.Join(dir, "leave"), nil, 0o600))
	if out, status := r.Text(append(args, "--trust", r.Trust)...); status == 0 {
		t.Fatalf("the watch was not killed:\n%s", out)
	}
	r.says(0, args)
	r.says(0, args)
	var told []uint64
	for line := range strings.Lines(string(site.Must(os.ReadFile(filepath.Join(dir, "told"))))) {
		e := decode[watch.Event]([]byte(line))
		if told = append(told, e.Index); (e.Holder == r.buyer.id) != (e.Index == added) {
			t.Errorf("it was told %s", line)
		}
	}
	if want := []uint64{planted, planted, sold, added}; !slices.Equal(told, want) {
		t.Errorf("it was told of the entries %v, want %v", told, want)
	}
	r.says(1, []string{"watch", "VICTIM", "--exec", "echo $HOME"}, "--exec takes one program")
}

func TestAWatchThatIsStoppedShortOfThePresentFails(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	r.says(1, []string{"watch", "VICTIM", "--once", "--from", "0", "--exec", "sh", "--exec-arg=-c", "--exec-arg", "kill -TERM $PPID; exec sleep 50"}, "was stopped before")
}

func TestAWatchThatCanNeitherPrintNorStoreStillPages(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	dir := t.TempDir()
	told, state := filepath.Join(dir, "told"), filepath.Join(dir, "state")
	planted, sold := r.rob()
	// The hook also takes away the place in which the positions are stored.
	cmd := r.Command("watch", "VICTIM", "--trust", r.Trust, "--once", "--from", fmt.Sprint(planted), "--state", state,
		"--exec", "sh", "--exec-arg=-c", "--exec-arg", `cat >> "$0"; rm -rf "$1"`, "--exec-arg", told, "--exec-arg", state)
	reader, closed, err := os.Pipe()
	r.Check(err)
	defer closed.Close()
	r.Check(reader.Close())
	var warnings strings.Builder
	cmd.Stdout, cmd.Stderr = closed, &warnings
	if cmd.Run() == nil {
		t.Error("the watch succeeded, although its position is not stored")
	}
	r.Expect(warnings.String(), "could not be printed", "storing the watch's positions")
	r.Expect(string(site.Must(os.ReadFile(told))), fmt.Sprintf(`"index":%d,`, planted), fmt.Sprintf(`"index":%d,`, sold))
}
