package modeltest

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
)

// displacementCases are those that tangles with sets must meet.
var displacementCases = []string{
	"an edit moved aside", "an edit moved to a removed field", "an edit with no free slot moved aside", "an edit with no free slot whose field is not free",
	"an edit displaced by another set's list", "an edit ended with its own set's list", "an edit ended by a change that names no list",
	"a page moved aside", "a page moved to a removed field", "a page whose field is not free",
	"a page displaced by another set's list", "a page ended with its own set's list", "a page ended by a change that names no list",
	"copies by order", "copies in part of a record", "copies that keep a merge from wiping",
	"no copies, since a change is too late", "no copies, since a number is not held",
}

type values = map[string]string

const (
	setA, editA = "AS1:AS-A", "add to AS1:AS-A\nAS2"
	setB, editB = "AS1:AS-B", "remove from AS1:AS-B\nAS3"
)

// A setScene is about one holding record of the pool's, which is imported under version 6.
type setScene struct {
	*scene
	name model.Name
}

func newSetScene(numbers int) setScene {
	s := setScene{newScene(registrar), model.Name{Range: asNumbers(0, numbers-1)}}
	chunk := theirRange(s.name.Range).Append(append(append([]byte{4}, make([]byte, 32)...), append([]byte{2}, model.Pool[:]...)...))
	chunk = append(theirName(s.name).Append(append(chunk, 3)), 0)
	s.Epochs[0].Import = entry.Hash(model.Digest("cadastre/import/v1", chunk))
	s.Epochs[0].Version = 6
	s.log(chunk)
	return s
}

// write returns a merge if v has its flag, and otherwise an edit.
func (s setScene) write(v values) *entry.RecordOp {
	op := &entry.RecordOp{Action: model.EditRecord, Name: theirName(s.name), Addresses: theirRange(s.name.Range), Fields: fieldsOf(v)}
	if _, merge := v[model.MergeFlag]; merge {
		op.Action = model.CreateRecord
	}
	return op
}

func (s setScene) end(t *testing.T) *model.State {
	t.Helper()
	l, job := model.Read(s.Entries), s.Job(s.Size, len(s.Epochs))
	agreed(t, "sets", l, job)
	end, _ := expect(l, job)
	return end
}

func (s setScene) has(t *testing.T, want values) {
	t.Helper()
	got := facts{}
	for name, f := range s.end(t).Cells[model.Place{Name: s.name, Atom: s.name.Range}].Fields {
		got[name] = f.Value
	}
	if lines := facts(want).differences(got); len(lines) > 0 {
		t.Errorf("the first of each pair is wanted, and both gave the second:\n%s", lines)
	}
}

func with(v, more values) values {
	v = maps.Clone(v)
	maps.Copy(v, more)
	return v
}

func TestARecoveryKeepsWhatAForgeryHidOnlyFromVersionSix(t *testing.T) {
	slot, page := model.Slots, model.Page
	hidden := values{slot[0]: editA, page[0]: setA, page[1]: "AS2"}
	honest := values{model.MergeFlag: "", slot[0]: editB, page[0]: setB, page[1]: "AS3"}
	// The names were worked out from the manual with sha256sum.
	both := with(honest, values{slot[1]: editA, "as-set-c0f6b5eb999b7a5e": setA, "as-set-24b1f6e0efe5c375": "AS2"})
	for name, c := range map[string]struct {
		founded, signed uint64
		want            values
	}{"version 5": {5, 5, honest}, "an upkeep": {5, 6, both}, "version 6": {6, 6, both}} {
		t.Run(name, func(t *testing.T) {
			s := newSetScene(1)
			s.Epochs[0].Version = c.founded
			s.do(s.write(hidden), registrar)
			s.do(s.write(values{slot[0]: "", page[0]: "", page[1]: ""}), thiefKeys[0])
			s.upgrade(c.signed)
			s.do(s.write(honest), registrar)
			s.recover(spareKeys[0], rules.Ruling{})
			s.Epochs[len(s.Epochs)-1].Version = 6
			s.has(t, c.want)
		})
	}
}

func TestTheLastSlotIsUsedBeforeAFieldNamedByAHash(t *testing.T) {
	s, want := newSetScene(1), values{}
	for i, slot := range model.Slots[:255] {
		want[slot] = fmt.Sprint(editA, i)
	}
	s.do(s.write(want), registrar)
	change := values{model.Slots[9]: editB, model.Slots[10]: editB}
	s.do(s.write(change), registrar)
	want[model.Slots[255]], want[model.FieldFor(editA+"10")] = editA+"9", editA+"10"
	s.has(t, with(want, change))
}

// Random histories seldom meet this.
func TestALateMergeIsJudgedOnTheCellWithItsCopies(t *testing.T) {
	s := newSetScene(1)
	s.do(s.write(values{model.Slots[0]: editA}), registrar)
	late := signed(s.draft(s.write(values{model.MergeFlag: "", model.Slots[0]: editB})), []model.Key{registrar})
	s.Size++
	s.do(s.write(values{model.Slots[1]: ""}), registrar)
	s.log(late)
	s.has(t, values{model.Slots[0]: editB, model.Slots[1]: editA})
	for _, what := range []string{"copies that make a late merge fresh", "copies in an imported cell"} {
		if s.end(t).Met[model.Case{What: what}] != 1 {
			t.Errorf("the scene has no %s", what)
		}
	}
}

// crosses fails unless the last change of the scene is regular with some paddings, and of this kind with the others.
func crosses(t *testing.T, kind string, play func(padding int) setScene) {
	t.Helper()
	kinds := map[string]int{}
	for padding := range 8 {
		s := play(padding)
		kinds[s.end(t).Irregular[s.Size-1]]++
	}
	if len(kinds) != 2 || kinds[""] == 0 || kinds[kind] == 0 {
		t.Errorf("the scenes are not on both sides of %s: %v", kind, kinds)
	}
}

// Each last change writes no more bytes than it overwrites.
func TestCopiesCountTowardsTheLimitsOnARecord(t *testing.T) {
	text := func(n int) string { return strings.Repeat("x", n) }
	crosses(t, "too-large", func(padding int) setScene {
		s := newSetScene(1)
		s.do(s.write(values{"a": text(8192), "b": text(8140 + padding), model.Slots[0]: text(8192)}), registrar)
		s.do(s.write(values{model.Slots[0]: text(8191)}), registrar)
		return s
	})
	crosses(t, "too-many-parts", func(padding int) setScene {
		s := newSetScene(5)
		at := func(number int, v values) {
			op := s.write(v)
			op.Addresses = theirRange(asNumbers(number, number))
			s.do(op, registrar)
		}
		s.do(s.write(values{"a": text(8192), "b": text(8192), "c": text(8192), model.Slots[0]: text(1000)}), registrar)
		for number := range 3 {
			at(number, values{"d": "x"})
		}
		at(3, values{"d": text(1856 + padding)})
		at(4, values{model.Slots[0]: text(999)})
		return s
	})
}

// An edit's value can be the very text whose hash names a page's copy.
func TestAnEditIsCopiedBeforeAPageThatWantsTheSameField(t *testing.T) {
	text := fmt.Sprintf("%s %.16x as-set-page", setA, sha256.Sum256([]byte("\n\n")))
	s, want := newSetScene(1), values{model.Page[0]: setA}
	for _, slot := range model.Slots {
		want[slot] = text
	}
	s.do(s.write(want), registrar)
	change := values{model.MergeFlag: "", model.Slots[0]: editB, model.Page[0]: setB}
	s.do(s.write(change), registrar)
	want[model.FieldFor(text)] = text
	s.has(t, with(want, change))
}
