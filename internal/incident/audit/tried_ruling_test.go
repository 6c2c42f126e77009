package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// An audit notes no ruling that names no change, so its progress, with the whole draft's digest, stands in.
func TestARulingThatOnlyDecidesOnIrregularChangesIsNotLeftOutOfItself(t *testing.T) {
	draft := ruling.Draft{Irregular: findings.Void}
	tried := TriedRuling{Digest: draft.Digest()}
	if same, none := len(tried.LostBy(draft, nil)) > 0, len(tried.LostBy(ruling.Draft{}, nil)) > 0; same || !none {
		t.Errorf("it is left out of the same ruling: %t; of none: %t", same, none)
	}
}

var stolenKey = sig.KeyFromSeed([32]byte{1}).Public()

func theft(rest string) string { return fmt.Sprintf(`"stolen": [{"key": "%s", %s}]`, stolenKey, rest) }

func parse(t *testing.T, text string) ruling.Draft {
	t.Helper()
	draft, err := ruling.ParseDraft([]byte("{" + text + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return draft
}

// give notes a ruling, always under one name, and returns the names of what it loses.
func give(t *testing.T, dir, text string, g Given) []string {
	t.Helper()
	draft := parse(t, text)
	g.Draft, g.File = draft, "ruling.json"
	noted, err := g.Note(dir, false)
	if err != nil {
		t.Fatal(err)
	}
	return noted.LostBy(draft, g.Certified).Names()
}

func TestADecisionIsGoneOrWeakerOnlyIfItIsTakenBackByName(t *testing.T) {
	const void, keep = `"void": [{"index": 7}]`, `"keep": [7]`
	from, excepting := theft(`"from": 5`), theft(`"from": 5, "except": [7]`)
	stretch := func(rest string) string { return `"void_irregular": {"first": 5, ` + rest + "}" }
	var many []string
	for index := range 100 {
		many = append(many, fmt.Sprint(index))
	}
	for _, c := range []struct{ old, next, lost string }{
		{from, from + "," + keep, ""},
		{from, theft(`"from": 4`), ""},
		{stretch(`"end": 9`), stretch(`"end": 10, "except": [9]`), ""},
		{from, "", "stolen:KEY@5"},
		{from, `"keep": []`, "stolen:KEY@5"},
		{from, strings.Replace(from, stolenKey.String(), sig.KeyFromSeed([32]byte{2}).Public().String(), 1), "stolen:KEY@5"},
		{from, theft(`"from": 6`), "stolen:KEY@5"},
		{theft(`"from": 5, "postponed": true`), theft(`"from": 4`), "stolen:KEY@5"},
		{theft(`"since": "2020-01-01T00:00:00Z"`), from, "stolen:KEY@2020-01-01T00:00:00Z"},
		{from, excepting, "undone:KEY@7"},
		{excepting, from, "except:KEY@7"},
		{from + "," + void, from, "void:7"},
		{keep, void, "keep:7"},
		{stretch(`"end": 9`), stretch(`"end": 8`), "stretch:5-9"},
		{stretch(`"end": 9`), stretch(`"end": 9, "except": [7]`), "undone:stretch@7"},
		{`"irregular": "void"`, `"irregular": "keep"`, "irregular:void"},
		{`"keep": [` + strings.Join(many, ",") + "]", "", "these-100:"},
	} {
		dir, want := t.TempDir(), strings.Replace(c.lost, "KEY", stolenKey.String(), 1)
		give(t, dir, c.old, Given{})
		lost := give(t, dir, c.next, Given{})
		if len(lost) != min(1, len(want)) || !strings.HasPrefix(strings.Join(lost, ""), want) {
			t.Errorf("{%s} and then {%s} loses %q, want %q", c.old, c.next, lost, want)
		}
		if again := give(t, dir, c.next, Given{TakeBack: []string{"void:8"}}); !slices.Equal(again, lost) {
			t.Errorf("{%s} and then {%s} loses %q, and the second time %q", c.old, c.next, lost, again)
		}
		for _, name := range slices.DeleteFunc(slices.Clone(lost), func(name string) bool { return strings.HasPrefix(name, "these-") }) {
			still := Given{Draft: parse(t, c.old), TakeBack: []string{name}}
			if _, err := still.Note(dir, false); err == nil {
				t.Errorf("%s is taken back from {%s}, which has it", name, c.old)
			}
		}
		if left := give(t, dir, c.next, Given{TakeBack: lost}); len(left) > 0 {
			t.Errorf("{%s} and then {%s} still loses %q without %q", c.old, c.next, left, lost)
		}
		stale := give(t, dir, c.old, Given{})
		if len(stale) == 0 {
			t.Errorf("{%s} comes back unasked after {%s}", c.old, c.next)
		}
		if left := give(t, dir, c.old, Given{TakeBack: stale}); len(left) > 0 {
			t.Errorf("{%s} cannot come back after {%s}: it loses %q", c.old, c.next, left)
		}
	}
}

func TestWhatWasTakenBackDoesNotComeBackUnderAnOlderName(t *testing.T) {
	for older, wider := range map[string]string{
		theft(`"from": 7`):                         theft(`"from": 5`),
		`"void_irregular": {"first": 7, "end": 9}`: `"void_irregular": {"first": 5, "end": 9}`,
	} {
		dir := t.TempDir()
		give(t, dir, older, Given{})
		give(t, dir, wider, Given{})
		give(t, dir, "", Given{TakeBack: give(t, dir, "", Given{})})
		lost := give(t, dir, older, Given{})
		if left := give(t, dir, older, Given{TakeBack: lost}); len(lost) != 1 || len(left) > 0 {
			t.Errorf("{%s} comes back with the loss of %q, and without those loses %q", older, lost, left)
		}
	}
}

func TestARulingThatNamesAKeyTwiceLosesNothingOfItself(t *testing.T) {
	dir := t.TempDir()
	twice := fmt.Sprintf(`"stolen": [{"key": "%s", "from": 7}, {"key": "%[1]s", "from": 5}]`, stolenKey)
	for _, text := range []string{twice, twice, theft(`"from": 5`)} {
		if lost := give(t, dir, text, Given{}); len(lost) > 0 {
			t.Errorf("{%s} loses %q", text, lost)
		}
	}
}

func TestAnEarlierReleasesDecisionOnIrregularChangesIsGuardedUntilItIsTakenBack(t *testing.T) {
	dir, old := t.TempDir(), parse(t, theft(`"from": 5`)+`, "irregular": "void"`)
	if err := (TriedRuling{Digest: verdictDigest(old), Draft: old}).write(dir); err != nil {
		t.Fatal(err)
	}
	keeping := theft(`"from": 5`) + `, "irregular": "keep"`
	if lost := give(t, dir, keeping, Given{}); !slices.Equal(lost, []string{"irregular:void"}) {
		t.Errorf("it loses %q", lost)
	}
	if left := give(t, dir, keeping, Given{TakeBack: []string{"irregular:void"}}); len(left) > 0 {
		t.Errorf("it still loses %q", left)
	}
}

func TestOnlyWhatARecoveryCertifiedInFullNeedsNoTakingBack(t *testing.T) {
	certified := Given{Certified: []rules.Epoch{{Ruling: rules.Ruling{Stolen: []rules.Theft{{Key: stolenKey, From: 5, Except: []uint64{7}}}}}}}
	for rest, want := range map[string]int{`"from": 5, "except": [7]`: 0, `"from": 5`: 1, `"from": 4, "except": [7]`: 1, `"since": "2020-01-01T00:00:00Z"`: 1} {
		dir := t.TempDir()
		give(t, dir, theft(rest), certified)
		if lost := give(t, dir, "", certified); len(lost) != want {
			t.Errorf("of a theft with %s, no ruling loses %q", rest, lost)
		}
	}
}
