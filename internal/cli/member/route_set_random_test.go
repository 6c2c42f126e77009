package member

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A setAccount is what some commands mean: who has each block, and which members each set has.
type setAccount struct {
	holders map[string]string
	sets    map[string]map[string]bool
}

func (a setAccount) sell(block, seller, buyer string) {
	if a.holders[block] == seller {
		a.holders[block] = buyer
		maps.DeleteFunc(a.sets, func(name string, _ map[string]bool) bool { return strings.HasPrefix(name, block+":") })
	}
}

func (a setAccount) change(holder, verb, name string, members []string) {
	if asn, _, _ := strings.Cut(name, ":"); a.holders[asn] != holder {
		return
	}
	if verb == "replace" {
		delete(a.sets, name)
	}
	if a.sets[name] == nil && verb != "remove" && len(members) > 0 {
		a.sets[name] = map[string]bool{}
	}
	for _, member := range members {
		if verb == "remove" {
			delete(a.sets[name], member)
		} else {
			a.sets[name][member] = true
		}
	}
}

func (a setAccount) check(t *testing.T, what, name string, members []string, err error) {
	t.Helper()
	want, exists := a.sets[name]
	if !slices.Equal(members, slices.Sorted(maps.Keys(want))) || exists && err != nil || !exists && !errors.Is(err, state.ErrNoSet) {
		t.Fatalf("%s gives %s %d members and %v, want %d and that it exists: %t", what, name, len(members), err, len(want), exists)
	}
}

// A thief's commands and sales are mixed with the holders' own. The served sets must be what all the
// commands mean. Once the thief's entries are left out, they must be what the holders' commands mean.
func TestSetsAreWhatTheirCommandsMeanBeforeAndAfterARecovery(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomSetCommands(t, rand.New(rand.NewPCG(seed, 7))) })
	}
}

func runRandomSetCommands(t *testing.T, random *rand.Rand) {
	d := newDeskForSets(t, rules.SetsVersion)
	d.must("pool add AS64497 --key registrar.key")
	d.must("transfer AS64497 --to BOB --key BOB.key --key registrar.key")
	other := map[string]string{"ALICE": "BOB", "BOB": "ALICE"}
	for holder := range other {
		d.must(fmt.Sprintf("contact add %s stolen-%[1]s.key --roles edit,transfer --key %[1]s.key", holder))
	}
	holders := map[string]string{"AS64496": "ALICE", "AS64497": "BOB", "10.1.0.0/16": "ALICE", "10.2.0.0/16": "BOB"}
	served, meant := setAccount{holders, map[string]map[string]bool{}}, setAccount{maps.Clone(holders), map[string]map[string]bool{}}
	blocks, names := slices.Sorted(maps.Keys(holders)), []string{"AS64496:AS-X", "AS64496:AS-Y", "AS64497:AS-X"}
	recovered, replayed := d.View().State.Begin(), d.View().Tree.N

	for range 60 {
		name := names[random.IntN(len(names))]
		block, _, _ := strings.Cut(name, ":")
		isSale := random.IntN(6) == 0
		if isSale {
			block = blocks[random.IntN(len(blocks))]
		}
		holder, accounts := holders[block], []setAccount{served, meant}
		key := " --key " + holder + ".key"
		if random.IntN(5) == 0 {
			key, accounts = " --key stolen-"+holder+".key", accounts[:1]
		}
		if isSale {
			d.must(fmt.Sprintf("transfer %s --to %s --key %[2]s.key --key registrar.key", block, other[holder]) + key)
			for _, a := range accounts {
				a.sell(block, holder, other[holder])
			}
		} else if verb, members, saved := d.randomSetCommand(random, name, key, served.sets[name] != nil); saved {
			for _, a := range accounts {
				a.change(holder, verb, name, members)
			}
		}

		replayed = d.replayWithoutThief(recovered, replayed)
		for _, name := range names {
			members, err := feeds.NewIndex(d.View().State).Members(name)
			served.check(t, "a follower", name, members, err)
			members, err = feeds.NewIndex(recovered.Commit()).Members(name)
			meant.check(t, "the recovered state", name, members, err)
		}
		said, err := d.try("route as-set show " + name)
		if strings.Contains(said, "has no set") {
			said, err = "", state.ErrNoSet
		}
		served.check(t, "show", name, strings.Fields(said), err)
	}
}

// randomSetCommand sometimes runs its command twice, since the first run has lost its request or its reply.
func (d *desk) randomSetCommand(random *rand.Rand, name, key string, exists bool) (verb string, members []string, saved bool) {
	verb = []string{"add", "add", "remove", "replace"}[random.IntN(4)]
	first := 100_000 + []int{0, 1, 3, 400}[random.IntN(4)]
	for i := range []int{1, 2, 5, 40, 300, severalPages}[random.IntN(6)] {
		members = append(members, fmt.Sprint("AS", first+i))
	}
	d.write("list", []byte(strings.Join(members, "\n")))
	list := "@list"
	if verb == "replace" && random.IntN(4) == 0 {
		list, members = "none", nil
	}
	line := fmt.Sprintf("route as-set %s %s %s", verb, name, list) + key
	if !exists && (verb == "remove" || members == nil) {
		d.refuses(line, "has no set")
		return verb, members, false
	}
	switch random.IntN(6) {
	case 0:
		d.abandon(line)
	case 1:
		d.must("change submit " + d.abandon(line) + " --memory elsewhere")
	}
	d.must(line)
	return verb, members, true
}

// replayWithoutThief applies the log from an entry on, and returns its size.
func (d *desk) replayWithoutThief(txn *state.Txn, from int64) int64 {
	size := d.View().Tree.N
	entries, _ := d.Entries(from, int(size-from))
	isStolen := func(s entry.Signature) bool { return s.Key == keyOf("stolen-ALICE") || s.Key == keyOf("stolen-BOB") }
	for i, logged := range entries {
		if change, err := entry.ParseChange(logged); err == nil && !slices.ContainsFunc(change.Signatures, isStolen) {
			rules.Apply(txn, rules.NewAct(uint64(from)+uint64(i), change.ID(), change, func(int) bool { return true }))
		}
	}
	return size
}
