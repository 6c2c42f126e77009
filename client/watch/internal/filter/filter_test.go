package filter

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A run is one filter on its way through a history.
type run struct {
	*Filter
	sieve Sieve
	// misled is set once it has counted the trustees' binding for several holders, which the rules refused.
	misled bool
}

// replayed returns what the rules make of the first entries of h, once the reference model has agreed.
func replayed(t *testing.T, h *modeltest.History, log *model.Log, size uint64, epochs int) *replay.Result {
	job := h.Job(size, epochs)
	result, err := job.Replay(t.Context())
	logtest.Must(t, err)
	modeltest.Check(t, "for a watch", log, job, result)
	return result
}

// listedIn returns the filter of a watch that starts from a true state, or nil if the holder is not in it.
func listedIn(result *replay.Result, id entry.HolderID) *Filter {
	txn := result.State.Begin()
	holder, exists := txn.Holder(id)
	if !exists {
		return nil
	}
	f := &Filter{Holder: id, Contacts: Listed(result.Size, holder.Need(entry.RoleTransfer), holder.Need(entry.RoleManage), holder.LastResort)}
	for key, contact := range txn.Contacts(id) {
		if contact.Live {
			f.Contacts.Believe(key, contact.Roles, contact.Range, contact.Last.Index)
		}
	}
	for _, family := range number.Families {
		for _, holding := range txn.Holdings(family.All(), nil) {
			if holding.Holder == id {
				f.Numbers.Add(holding.Range)
			}
		}
	}
	return f
}

// The histories have forgeries by the log key, changes by keys that are later ruled stolen, stamps
// ahead of the log, and changes that are held back or logged again.
func TestEveryTheftInTheModelsHistoriesIsFlagged(t *testing.T) {
	flagsEveryTheft(t, func(seed uint64) *modeltest.History { return modeltest.Tangled(seed, false) })
}

func flagsEveryTheft(t *testing.T, generate func(seed uint64) *modeltest.History) {
	testenv.Slow(t)
	var mu sync.Mutex
	met := map[string]int{}
	modeltest.Seeds(t, 40, func(t *testing.T, seed uint64) {
		h := generate(seed)
		log, indexes := model.Read(h.Entries), slices.Sorted(maps.Keys(h.Entries))
		holders := map[entry.HolderID]bool{}
		for _, logged := range h.Entries {
			if change, err := entry.ParseChange(logged); err == nil {
				for _, id := range change.Parties() {
					holders[id] = true
				}
			}
		}
		var runs []*run
		for id := range holders {
			runs = append(runs, &run{Filter: &Filter{Holder: id, Contacts: Unborn()}})
		}
		var certified, before verdict.List
		for i, epoch := range h.Epochs {
			epochs, end := h.Epochs[:i+1], h.Size
			if i+1 < len(h.Epochs) {
				end = h.Epochs[i+1].Index
			}
			var news []verdict.Verdict
			if epoch.IsRecovery() {
				list := replayed(t, h, log, epoch.Index, i+1).Quarantine
				news = slices.DeleteFunc(slices.Clone(list), func(v verdict.Verdict) bool {
					old := certified.Find(v.Index)
					return old != nil && slices.Equal(old.Skipped, v.Skipped)
				})
				certified = list
			}
			truth := replayed(t, h, log, end, i+1)
			for _, r := range runs {
				for _, v := range news {
					if change, err := entry.ParseChange(h.Entries[v.Index]); err == nil && slices.Contains(change.Parties(), r.Holder) {
						r.Undo(change, &v)
					}
				}
				r.Open(epochs)
				r.relistRevived(h, before, truth.Quarantine)
				r.sieve = NewSieve(r.Filter)
				for _, index := range indexes {
					if epoch.Index <= index && index < end {
						kind := r.step(t, epochs, index, h.Entries[index], truth)
						mu.Lock()
						met[kind]++
						mu.Unlock()
					}
				}
				r.compare(t, listedIn(truth, r.Holder))
			}
			before = truth.Quarantine
			for id := range holders { // Other watches have their first run here.
				if f := listedIn(truth, id); f != nil && end > 0 {
					runs = append(runs, &run{Filter: f})
				}
			}
		}
	})
	for _, kind := range []string{"sale", "sale, superseded", "sale, withdrawn", "sale, future-stamp", "sale, no-authority", "no-authority", "unsigned", "wrong-context", "own"} {
		if met[kind] < 10 {
			t.Errorf("only %d changes were of the kind %q", met[kind], kind)
		}
	}
}

// relistRevived makes up for a stated limit. A watch cannot learn of a purchase from before
// its first run that was a forgery then, and that a ruling has made valid.
func (r *run) relistRevived(h *modeltest.History, before, after verdict.List) {
	for _, old := range before {
		v := after.Find(old.Index)
		change, err := entry.ParseChange(h.Entries[old.Index])
		if err != nil || old.Index >= r.Contacts.Since || v != nil || !slices.Contains(change.Parties(), r.Holder) {
			continue
		}
		if numbers, moves := moved(change.Op); moves {
			r.Numbers.Add(numbers)
		}
	}
}

// step fails unless the entry is marked as it must be, and returns its kind.
func (r *run) step(t *testing.T, epochs []rules.Epoch, index uint64, logged []byte, truth *replay.Result) (kind string) {
	m, about := cmp.Or(r.Look(epochs, Read(index, logged)), new(Mark)), r.sieve.Describer().Describe(logged)
	if kept := r.sieve.Keeps(&about); !kept && (m.Shown() || len(m.gains) > 0) {
		t.Errorf("the sieve drops entry %d", index)
	}
	defer r.Pass(m)
	change, err := entry.ParseChange(logged)
	if err != nil {
		return ""
	}
	numbers, _ := entry.Addresses(change.Op)
	parties, v := change.Parties(), truth.Quarantine.Find(index)
	transfer, _ := change.Op.(*entry.Transfer)
	_, exists := truth.State.Begin().Holder(r.Holder)
	flagged := true
	r.misled = r.misled || m.Order && change.Op.Code() == entry.CodeBindKeys && len(parties) > 1 && v != nil
	switch {
	case !slices.Contains(parties, r.Holder):
		flagged = m.Doubt != "" || !Numbers(r.Watched()).Meets(numbers)
	case transfer != nil && transfer.From == r.Holder:
		if flagged, kind = m.Confirm, "sale"; v != nil {
			kind += ", " + v.Fault.String()
		}
	case keyring.BearsOn(change.Op):
		flagged = m.Confirm
	case v == nil && m.Doubt == "":
		kind = "own"
	case v != nil && len(parties) == 1 && exists && !r.misled && slices.Contains([]rules.Fault{rules.Unsigned, rules.WrongContext, rules.FutureStamp, rules.NoAuthority}, v.Fault):
		flagged, kind = m.Doubt != "" || m.Confirm, v.Fault.String()
	}
	if !flagged {
		t.Errorf("%s is not warned of entry %d (%s): %s", r.Holder.Short(), index, kind, change.Op)
	}
	return kind
}

// compare fails unless the filter watches every number that the holder has, and gives no key more power than it has.
func (r *run) compare(t *testing.T, truth *Filter) {
	if truth == nil {
		return
	}
	for _, held := range truth.Numbers {
		if lacking := r.Numbers.Lacks(held); len(lacking) > 0 {
			t.Errorf("%s does not watch %v", r.Holder.Short(), lacking)
		}
	}
	if r.misled {
		return
	}
	c, listed := &r.Contacts, &truth.Contacts
	for key, contact := range c.Keys {
		limit := listed.Keys[key].Range
		isWider := contact.Roles != 0 && !limit.IsZero() && !limit.Contains(contact.Range)
		if contact.Counts && (isWider || listed.signing([]sig.PublicKey{key}, contact.Roles) == 0) {
			t.Errorf("since %d, at %d, %s counts %+v for %s, and the rules have %+v", c.Since, listed.Since, r.Holder.Short(), contact, key, listed.Keys[key])
		}
	}
	if c.Transfer.Need < listed.Transfer.Need || c.Manage.Need < listed.Manage.Need {
		t.Errorf("since %d, at %d, %s has the thresholds %v and %v, and the rules %v and %v", c.Since, listed.Since, r.Holder.Short(), c.Transfer, c.Manage, listed.Transfer, listed.Manage)
	}
}

func TestNumbersAgreeWithAPlainSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Numbers
	plain := map[number.Range]bool{}
	for range 3000 {
		family, first, add := number.Families[random.IntN(3)], random.Uint64N(40), random.IntN(2) == 0
		r := number.Range{Family: family, First: number.From64(first), Last: number.From64(first + random.Uint64N(6))}
		for n := first; n <= r.Last.Lo; n++ {
			if delete(plain, number.Single(family, number.From64(n))); add {
				plain[number.Single(family, number.From64(n))] = true
			}
		}
		if add {
			set.Add(r)
		} else {
			set.Remove(r)
		}
		if want := number.Union(slices.Collect(maps.Keys(plain))...); !slices.Equal(set, want) {
			t.Fatalf("after %s the set is %v, want %v", r, set, want)
		}
	}
}
