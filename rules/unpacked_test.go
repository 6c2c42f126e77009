package rules

import (
	"bytes"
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

func TestAPermitDoesNotExcuseAStamp(t *testing.T) {
	name := entry.Name{Kind: entry.KindAssignment}
	name.Range, _ = number.Parse("10.0.0.0/8")
	fields := entry.Fields{}.With("a", "x")
	var u Unpacked
	u.Unpack(new(Editor).Import(entry.Imported{Name: name, Fields: fields}, nil, 5))
	for _, c := range []struct {
		index, seen uint64
		want        bool
	}{{10, 5, false}, {10, 11, false}, {Window + 7, 6, false}, {Window + 7, 7, true}, {Window + 7, 7, false}} {
		if got := u.Repeat(Permit{}, c.index, entry.Stamp{Seen: c.seen}, fields); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAmendDoesWhatWriteDoesOrNothing(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	rarely := func() bool { return dice.IntN(40) == 0 }
	whole, _ := number.Parse("10.0.0.0/8")
	half, _ := number.Parse("10.0.0.0/9")
	either := func() number.Range {
		if rarely() {
			return half
		}
		return whole
	}
	name := entry.Name{Kind: entry.KindAssignment, Range: whole}
	var e Editor
	var u Unpacked
	want := slices.Clone(e.Import(entry.Imported{Name: name, Fields: entry.Fields{}.With("a", "x")}, nil, 1))
	open, amended := u.Unpack(want), 0
	for index := uint64(10); index < 30_000; index++ {
		fields := map[string]string{}
		for range 1 + dice.IntN(3) {
			fields[[]string{"a", "ab", "b", "c"}[dice.IntN(4)]] = strings.Repeat("v", dice.IntN(4)*50)
		}
		op := &entry.RecordOp{Action: entry.CodeEditRecord, Name: name, Addresses: either(), Fields: entry.NewFields(fields)}
		if rarely() {
			op.Action = entry.CodeDeleteRecord
		} else if rarely() || !open {
			op.Action = entry.CodeCreateRecord
		}
		a := &Act{Index: index, Stamp: entry.Stamp{Seen: index - dice.Uint64N(3), Seq: dice.Uint64N(2)}, Op: op, Signers: []sig.PublicKey{{1}}, Voided: rarely()}
		if rarely() {
			a.Signers[0][0] += byte(1 + dice.IntN(2))
		}
		if rarely() {
			a.Barred = []number.Range{half}
		}
		up := oneEditor{either()}
		after, out := e.Write(up, a, op, want)
		after = slices.Clone(after)
		took := false
		if open {
			_, took = e.Amend(up, a, op, &u)
		}
		if took {
			amended, want = amended+1, after
		}
		if packed := u; open {
			if packed.rows = slices.Clone(u.rows); !bytes.Equal(e.Pack(&packed), want) || took && !out.Clean() {
				t.Fatalf("entry %d, %v: Amend reports %v, Write gives %+v, and the record is %q, not %q", index, op, took, out, e.out, want)
			}
		}
		if !took {
			if out.Effect {
				want = after
			}
			open = u.Unpack(want)
		}
	}
	if amended < 10_000 {
		t.Fatalf("Amend took only %d changes", amended)
	}
}
