package holds

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func scopeOf(what string) api.Hold { return must(Scope(what, state.Empty())) }

func TestAHoldRefusesWhatItCoversAndNothingElse(t *testing.T) {
	held, other, stolen := entry.Hash{1}, entry.Hash{2}, tt.Key("stolen").Public()
	inside, across, outside := must(number.Parse("10.1.2.0/24")), must(number.Parse("10.0.0.0/8")), must(number.Parse("10.2.0.0/16"))
	var list List
	for reason, scope := range map[string]api.Hold{"range": scopeOf("10.1.0.0/16"), "holder": {Holder: &held}, "key": scopeOf("key:" + stolen.String())} {
		list = must(Hold(scope, reason, noon, time.Hour)(list))
	}
	several := []entry.Signature{{Key: tt.Key("honest").Public()}, {Key: stolen}}
	for _, c := range []struct {
		change entry.Change
		by     string
	}{
		{entry.Change{Op: &entry.Transfer{From: other, Range: inside}}, "range"},
		{entry.Change{Op: &entry.Transfer{From: other, Range: across}}, "range"},
		{entry.Change{Op: &entry.RecordOp{Action: entry.CodeEditRecord, Holder: other, Addresses: inside}}, "range"},
		{entry.Change{Op: &entry.RecordOp{Action: entry.CodeEditRecord, Holder: other, Name: entry.Name{Range: across}, Addresses: outside}}, ""},
		{entry.Change{Op: &entry.Transfer{From: other, Range: outside}}, ""},
		{entry.Change{Op: &entry.Transfer{From: other, To: held, Range: outside}}, "holder"},
		{entry.Change{Op: &entry.RemoveContact{Holder: held}}, "holder"},
		{entry.Change{Op: &entry.Erase{Holder: held}}, "holder"},
		{entry.Change{Op: &entry.Withdraw{Holder: held}}, ""},
		{entry.Change{Op: &entry.SetFields{Holder: other}, Signatures: several}, "key"},
		{entry.Change{Op: &entry.Withdraw{Holder: other}, Signatures: several}, "key"},
		{entry.Change{Op: &entry.RemoveContact{Holder: other, Key: stolen}, Signatures: several[:1]}, ""},
	} {
		err := list.Refusal(&c.change, noon)
		if (err == nil) != (c.by == "") || err != nil && !strings.Contains(err.Error(), fmt.Sprintf("(%q)", c.by)) {
			t.Errorf("%s gave %v, want a refusal by %q", c.change.Op, err, c.by)
		}
		if err := list.Refusal(&c.change, noon.Add(time.Hour)); err != nil {
			t.Errorf("after the holds' end, %s gave %v", c.change.Op, err)
		}
	}
}

func TestEditsKeepToTheirLimits(t *testing.T) {
	var list List
	for i := range api.MaxHolds {
		list = must(Hold(scopeOf(fmt.Sprint("AS", i+1)), "a reason", noon, time.Hour)(list))
	}
	later := noon.Add(time.Minute)
	for want, edit := range map[string]Edit{
		"which is the limit": Hold(scopeOf("AS9999"), "a reason", later, time.Hour),
		"needs a reason":     Hold(scopeOf("AS1"), " ", later, time.Hour),
		"201 bytes":          Hold(scopeOf("AS1"), strings.Repeat("x", 201), later, time.Hour),
		"not 0s":             Hold(scopeOf("AS1"), "a reason", later, 0),
		"to 2160h":           Hold(scopeOf("AS1"), "a reason", later, Longest+1),
		"202 bytes":          Pause(strings.Repeat("x", 202), later),
	} {
		if _, err := edit(list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	extended := must(Hold(scopeOf("AS1"), "\x1b[2J\nheld", later, 2*time.Hour)(list))
	if h := extended.Holds[0]; h.Since != noon || h.Until != later.Add(2*time.Hour) || strings.ContainsAny(h.String(), "\x1b\n") || list.Holds[0].Reason != "a reason" {
		t.Errorf("the extended hold is %s, and the earlier list has %s", h, list.Holds[0])
	}
	if left := must(Hold(scopeOf("AS9999"), "a reason", noon.Add(time.Hour), time.Hour)(extended.At(noon.Add(time.Hour)))); len(left.Holds) != 2 {
		t.Errorf("%d holds are left when all but one have ended", len(left.Holds))
	}
	if left := must(Release(scopeOf("AS1-AS2"), later)(list)); len(left.Holds) != api.MaxHolds || len(left.Overlapping(scopeOf("AS1-AS2"))) != 2 {
		t.Errorf("the release of a wider range left %d holds", len(left.Holds))
	}
}

func FuzzScope(f *testing.F) {
	for _, what := range []string{"10.0.0.0/8", "10.0.0.1/8", "2001:db8::/32", "holder:", "HOLDER:x", "key:00", "key:" + tt.Key("a").Public().String(), ""} {
		f.Add(what)
	}
	f.Fuzz(func(t *testing.T, what string) {
		if h, err := Scope(what, state.Empty()); err == nil && scopeOf(h.What()).What() != h.What() {
			t.Errorf("%q is shown as %q, which names something else", what, h.What())
		}
	})
}
