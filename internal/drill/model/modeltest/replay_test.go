package modeltest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A tally counts the cases that a run really met.
type tally struct {
	sync.Mutex
	counts map[string]int
}

func (c *tally) add(n int, format string, args ...any) {
	c.Lock()
	defer c.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[fmt.Sprintf(format, args...)] += n
}

func (c *tally) require(t *testing.T, cases ...string) {
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		t.Logf("%9d %s", c.counts[name], name)
	}
	// A run of one seed, to look at a failure, cannot meet them all.
	if c.counts["histories"] > 1 && !t.Failed() {
		for _, name := range cases {
			if c.counts[name] == 0 {
				t.Errorf("no history had the case %q, so the comparison says nothing of it", name)
			}
		}
	}
}

func (c *tally) note(l *model.Log, s *model.State, q, before model.Quarantine) {
	c.add(1, "histories")
	c.add(len(l.Entries), "entries")
	c.add(s.Expired, "expired tombstones")
	for _, p := range l.Entries {
		v := q.Find(p.Index)
		if v != nil {
			c.add(1, "class %d, %v", v.Class, rules.Fault(v.Fault))
		}
		switch {
		case p.Change == nil:
		case v == nil:
			c.add(1, "applied %v", entry.Code(p.Change.Op))
		case v.Skipped != nil:
			c.add(1, "partly applied %v", entry.Code(p.Change.Op))
			c.add(1, "partly applied, class %d", v.Class)
			c.add(min(1, len(v.Skipped)-1), "skipped in several ranges")
		}
		if old := before.Find(p.Index); old != nil && old.Skipped != nil && !slices.Equal(old.Skipped, v.Skipped) {
			c.add(1, "partly applied, then more skipped")
		}
	}
	c.met(s)
	for _, kind := range s.Irregular {
		c.add(1, "irregular, %s", kind)
	}
	for index, causes := range q.Causes() {
		c.add(min(1, len(causes)-1), "several root causes")
		for _, link := range q.Find(index).Links {
			c.add(1, "link to class %d", q.Find(link).Class)
			i := slices.IndexFunc(l.Entries, func(p model.Parsed) bool { return p.Index == link })
			c.add(1, "link to %v", entry.Code(l.Entries[i].Change.Op))
		}
	}
}

// versions counts how the version of the rules changed from epoch to epoch, and from recovery to recovery.
func (c *tally) versions(epochs []rules.Epoch) {
	var recovered uint64
	for i, e := range epochs[1:] {
		if e.Pool == nil {
			c.add(1, "an upkeep from version %d to %d", epochs[i].Version, e.Version)
			continue
		}
		if recovered > 0 {
			c.add(1, "a recovery of version %d, then one of %d", recovered, e.Version)
		}
		recovered = e.Version
	}
}

// met counts the rare cases that the model came across.
func (c *tally) met(s *model.State) {
	for m, n := range s.Met {
		if m.Op == 0 {
			c.add(n, "%s", m.What)
		} else {
			c.add(n, "a %v order %s", entry.Code(m.Op), m.What)
		}
	}
}

func everyCase() []string {
	cases := []string{"expired tombstones", "skipped in several ranges", "several root causes", "partly applied, then more skipped"}
	add := func(format string, values ...any) {
		for _, v := range values {
			cases = append(cases, fmt.Sprintf(format, v))
		}
	}
	codes := func(ops ...entry.Code) (values []any) {
		for _, op := range ops {
			values = append(values, op)
		}
		return values
	}
	add("class 1, %v", rules.Malformed, rules.Unsigned, rules.FutureStamp, rules.NoAuthority, rules.StolenKey, rules.Withdrawn)
	lacking := int(verdict.Unexplained(rules.NotHeld, rules.Version))
	add(fmt.Sprint("class ", lacking, ", %v"), rules.NoContact, rules.NotHeld, rules.NoRecord)
	add("class 2, %v", rules.WrongContext, rules.Expired, rules.Superseded)
	add("class 3, %v", rules.Voided)
	add("class 4, %v", rules.NoAuthority, rules.NoContact, rules.NotHeld, rules.NoRecord)
	add("partly applied, class %d", lacking, 2, 4)
	cases = append(cases, forEachRankedOp("a %v order prevails")...)
	cases = append(cases, forEachRankedOp("a %v order does not prevail")...)
	add("%s", "adoption", "a contact replaced", "a contact spared", "an order older than a replacement", "a withdrawal outranked", "details' stamp kept")
	add("%s", "a removed field freed", "a claim ended by a replacement", "an upkeep from version 3 to 4", "a recovery of version 3, then one of 4")
	add("%s", "an upkeep from version 4 to 5", "a recovery of version 4, then one of 5")
	cases = append(cases, mergeCases...)
	add("irregular, %s", "bad-handle", "taken-handle", "unapproved", "part-of-name")
	add("link to class %d", 1, 2, 3, 4)
	add("applied %v", codes(1, 2, 3, 4, 5, 6, 7, 8, 9, 16, 17, 18, 19, 32, 33, 34)...)
	add("partly applied %v", codes(16, 17, 18, 32, 33, 34)...)
	add("link to %v", codes(model.Enrol, model.AddContact, model.BindKeys, model.SetRole, model.SetThreshold, model.Move, model.AddNumbers, model.CreateRecord)...)
	return cases
}

// agreed compares a job, and repeats it under versions 5 and 6, whose epochs stay in logs for good.
func agreed(t *testing.T, how string, l *model.Log, job Job) *replay.Result {
	t.Helper()
	for _, version := range []uint64{5, 6} {
		if !slices.ContainsFunc(job.Epochs, func(e rules.Epoch) bool { return e.Version > version }) {
			break
		}
		older := job
		older.Epochs, older.From = slices.Clone(job.Epochs), nil
		for i, e := range older.Epochs {
			older.Epochs[i].Version = min(e.Version, version)
		}
		compared(t, fmt.Sprint(how, ", under version ", version), l, older)
	}
	return compared(t, how, l, job)
}

// compared runs a job through both, and fails if they differ.
func compared(t *testing.T, how string, l *model.Log, job Job) *replay.Result {
	t.Helper()
	got := must(job.Replay(t.Context()))
	Check(t, how, l, job, got)
	return got
}

func TestReplayNeverDiffersFromTheModel(t *testing.T) {
	compareTangles(t, 72, func(seed uint64) *History { return Tangled(seed, seed%6 == 0 || seed%30 == 2) }, everyCase())
}

func TestDisplacedEditsAndPagesDoNotDiffer(t *testing.T) {
	testenv.Slow(t)
	compareTangles(t, 24, TangledWithSets, append([]string{"an upkeep from version 5 to 6", "a recovery of version 5, then one of 6"}, displacementCases...))
}

// compareTangles replays so many histories in every way, and they must meet these cases between them.
func compareTangles(t *testing.T, seeds uint64, tangled func(seed uint64) *History, cases []string) {
	var seen tally
	Seeds(t, seeds, func(t *testing.T, seed uint64) {
		h, d := tangled(seed), dice{rand.New(rand.NewPCG(seed, 2))}
		if seed%5 == 1 {
			h.Punch(d.Rand)
		}
		l, whole := model.Read(h.Entries), h.Job(h.Size, len(h.Epochs))
		s, q := expect(l, whole)
		var before model.Quarantine
		if first := slices.IndexFunc(h.Epochs[1:], func(e rules.Epoch) bool { return e.Pool != nil }); first >= 0 {
			_, before = expect(l, h.Job(h.Epochs[first+1].Index, first+2))
		}
		seen.note(l, s, q, before)
		seen.versions(h.Epochs)

		whole.Workers = 1
		want := compared(t, "one worker", l, whole)
		same := func(how string, job Job) {
			if got := must(job.Replay(t.Context())); got.State.Root() != want.State.Root() || got.Quarantine.Root() != want.Quarantine.Root() {
				t.Fatalf("%s gives other roots than one worker:\n%s", how, disagreement(s, q, got))
			}
		}
		whole.Workers = 32
		same("32 workers", whole)
		whole.Workers, whole.CheckSeals = 2, true
		same("checking seals", whole)

		// Resume at random entries and around each epoch, before it and after it, as audits do.
		var from *replay.Result
		for _, job := range h.Stages(d.Rand) {
			job.From, job.Workers, job.CheckSeals = from, 2, d.percent(30)
			t.Logf("stage: %d entries, %d epochs, a draft that reaches %d, seals %t", job.Size, len(job.Epochs), job.Pending.Reach(), job.CheckSeals)
			var saved bytes.Buffer
			if err := compared(t, "resumed", l, job).Save(&saved); err != nil {
				t.Fatal(err)
			}
			from = must(replay.Load(&saved))
		}
		whole.From, whole.CheckSeals = from, false
		same("resumed", whole)
	})
	seen.require(t, cases...)
}

func TestLaterHolesFreeNothingFromTheQuarantine(t *testing.T) {
	Seeds(t, 24, func(t *testing.T, seed uint64) {
		h, d := Tangled(seed, false), dice{rand.New(rand.NewPCG(seed, 5))}
		certified := h.Certified(t)
		h.Punch(d.Rand)
		job := h.Job(h.Size, len(h.Epochs))
		job.Earlier, job.Workers, job.CheckSeals = certified, 2, d.percent(30)
		got := agreed(t, "with the certified quarantine", model.Read(h.Entries), job).Quarantine
		if _, err := verdict.ParseList(got.Append(nil)); err != nil {
			t.Fatalf("no certificate could hold this quarantine: %v", err)
		}
	})
}

func sameParse(t *testing.T, b []byte) (wellFormed bool) {
	ours := model.ParseChange(b)
	theirs, err := entry.ParseChange(b)
	if (ours != nil) != (err == nil) || ours != nil && ours.ID != model.Hash(theirs.ID()) {
		t.Fatalf("change %x: the model reads %+v, the product says %v", b, ours, err)
	}
	_, _, err = entry.ParseImport(b)
	_, seal := entry.ParseSeal(b)
	_, _, part := entry.ParseEpochPart(b)
	if (model.ParseChunk(b) != nil) != (err == nil) || model.Inert(b) != (seal || part) {
		t.Fatalf("entry %x: as an import chunk the product says %v, seal %t, epoch part %t", b, err, seal, part)
	}
	return ours != nil
}

func TestNoEntryParsesDifferently(t *testing.T) {
	var seen tally
	Seeds(t, 5, func(t *testing.T, seed uint64) {
		seen.add(1, "histories")
		h, d := Tangled(seed, false), dice{rand.New(rand.NewPCG(seed, 3))}
		if seed%5 == 4 {
			h = TangledWithSetChanges(seed, false)
		}
		if seed%5 == 3 {
			h = TangledWithRanges(seed)
		}
		for index := range h.Size {
			b := h.Entries[index]
			// Without signatures, most of the damage falls on bytes that a parser reads.
			if c := model.ParseChange(b); c != nil && d.percent(80) {
				b = append(slices.Clone(b[:len(b)-97*len(c.Signatures)-1]), 0)
			}
			for range min(len(b), 100) {
				seen.add(1, "well formed: %t", sameParse(t, mutate(d, b)))
			}
		}
	})
	seen.require(t, "well formed: true", "well formed: false")
}

func FuzzParse(f *testing.F) {
	h := Tangled(1, false)
	for index := range min(h.Size, 100) {
		f.Add(h.Entries[index])
	}
	f.Fuzz(func(t *testing.T, b []byte) { sameParse(t, b) })
}
