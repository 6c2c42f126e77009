package modeltest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
)

// This test judges the rules themselves, against a ground truth that they cannot see.
func TestNoForgerySurvivesAndNoHonestChangeIsBlamed(t *testing.T) {
	for version := uint64(4); version <= rules.Version; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { judgeRules(t, version) })
	}
}

func judgeRules(t *testing.T, version uint64) {
	var seen tally
	judge := func(t *testing.T, seed uint64) {
		w := corrupted(seed, version)
		l, job := model.Read(w.Entries), w.Job(w.Size, len(w.Epochs))
		agreed(t, "a corrupted registry", l, job)
		s, q := expect(l, job)
		seen.add(1, "histories")
		for subject, value := range modelFacts(s) {
			if strings.Contains(value, "forged") {
				t.Errorf("forged text survives in %s: %s", subject, value)
			}
		}
		for seat, c := range s.Contacts {
			if c.Live && (slices.Contains(thiefKeys, seat.Key) || model.Count(w.ruling.Stolen, func(t rules.Theft) bool { return model.Key(t.Key) == seat.Key }) > 0) {
				t.Errorf("the intruder's contact %v survives", seat)
			}
		}
		for atom, h := range s.Holdings {
			if slices.Contains(w.mules, h.Holder) {
				t.Errorf("a mule still holds %v", atom)
			}
		}
		for _, p := range l.Entries {
			v, op := q.Find(p.Index), entry.Code(p.Change.Op)
			switch {
			case w.forged[p.Index] && (v == nil || v.Skipped != nil):
				t.Errorf("the forged %v at %d was applied: %v", op, p.Index, v)
			case w.forged[p.Index]:
				seen.add(1, "forged, class %d", v.Class)
			case v == nil:
				seen.add(1, "honest, applied")
			case v.Class != model.ClassDependent:
				t.Errorf("the honest %v at %d is called a root cause: class %d, %v", op, p.Index, v.Class, rules.Fault(v.Fault))
			default:
				seen.add(1, "honest, dependent, %v", rules.Fault(v.Fault))
				seen.add(min(1, len(v.Skipped)), "honest, partly applied")
				w.checkReliance(t, q, v)
			}
		}
	}
	Seeds(t, 40, judge)
	// In each, under version 4, a key signs a transfer for one party after a skipped change took its role at the other.
	for _, seed := range []uint64{463, 1066, 1233} {
		t.Run(fmt.Sprint("shadowed/", seed), func(t *testing.T) { judge(t, seed) })
	}
	seen.require(t, "forged, class 1", "forged, class 2", "forged, class 3", "forged, class 4", "honest, applied", "honest, partly applied",
		"honest, dependent, no-authority", "honest, dependent, no-contact", "honest, dependent, not-held", "honest, dependent, no-record")
}

// checkReliance fails unless each link is to a change that really provided
// something that v's change used, and each skipped number has such a reason.
func (w *live) checkReliance(t *testing.T, q model.Quarantine, v *model.Verdict) {
	relied := maps.Clone(w.relied[v.Index])
	maps.DeleteFunc(relied, func(used model.Thing, provider uint64) bool {
		p := q.Find(provider)
		return p == nil || p.Skipped != nil && !slices.Contains(w.atoms.In(p.Skipped...), used.Atom)
	})
	providers := slices.Sorted(maps.Values(relied))
	if len(providers) == 0 {
		t.Errorf("the honest change at %d relied on nothing that was skipped: %v", v.Index, v)
	}
	for _, link := range v.Links {
		if !slices.Contains(providers, link) {
			t.Errorf("the honest change at %d is linked to %d, but relied on %v", v.Index, link, providers)
		}
	}
	for _, atom := range w.atoms.In(v.Skipped...) {
		if model.Count(slices.Collect(maps.Keys(relied)), func(used model.Thing) bool { return used.Atom == atom }) == 0 {
			t.Errorf("the honest change at %d is skipped at %v, where it relied on nothing skipped", v.Index, atom)
		}
	}
}
