package rules

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// oneEditor is upper layers in which key 1 edits, key 2 is the trustee, and held is held.
type oneEditor struct{ held number.Range }

func (oneEditor) Meta() *Meta {
	return &Meta{Trustees: entry.Trustees{Keys: []sig.PublicKey{{2}}, Threshold: 1}}
}

// Its epoch has no version, so orders have no rank.
func (oneEditor) Ordered(Subject) entry.Stamp     { return entry.Stamp{} }
func (oneEditor) PutOrdered(Subject, entry.Stamp) {}

func (oneEditor) Holder(entry.HolderID) (Holder, bool) { return Holder{LastResort: true}, true }

func (oneEditor) Roles(_ entry.HolderID, key sig.PublicKey) entry.Roles {
	if key == (sig.PublicKey{1}) {
		return entry.RoleEdit
	}
	return 0
}

func (o oneEditor) Held(_ entry.HolderID, _ number.Range, dst []number.Range) []number.Range {
	return append(dst, o.held)
}

func TestRedoingTheLatestEditsGivesWhatWritingThemAllDoes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	whole, _ := number.Parse("10.0.0.0/8")
	name := entry.Name{Kind: entry.KindAssignment, Range: whole}
	var e Editor
	base := slices.Clone(e.Import(entry.Imported{Name: name, Fields: entry.Fields{}.With("a", "x")}, nil, 1))
	want, latest, compared := base, map[string]Field{}, 0
	for index := uint64(10); index < 10_000; index++ {
		fields := map[string]string{}
		for range 1 + dice.IntN(3) {
			fields[[]string{"a", "ab", "b", "c"}[dice.IntN(4)]] = strings.Repeat("v", dice.IntN(4)*50)
		}
		op := &entry.RecordOp{Action: entry.CodeEditRecord, Name: name, Addresses: whole, Fields: entry.NewFields(fields)}
		a := &Act{Index: index, Stamp: entry.Stamp{Seen: index - dice.Uint64N(3), Seq: dice.Uint64N(2)}, Op: op, Signers: []sig.PublicKey{{1}}}
		after, out := e.Write(oneEditor{whole}, a, op, want)
		if !out.Clean() {
			continue
		}
		want = slices.Clone(after)
		for name, value := range fields {
			latest[name] = Field{[]byte(name), []byte(value), a.Stamp}
		}
		if got := e.Redo(base, slices.Collect(maps.Values(latest)), a.write(false)); !bytes.Equal(got, want) {
			t.Fatalf("after entry %d the record is %q, not %q", index, got, want)
		}
		compared++
		if dice.IntN(20) == 0 {
			base, latest = want, map[string]Field{}
		}
	}
	if compared < 5000 {
		t.Fatalf("only %d edits were clean enough to compare", compared)
	}
}
