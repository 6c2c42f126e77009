package audit

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/sig"
)

// An audit notes no ruling that names no change, so its progress, with the whole draft's digest, stands in.
func TestARulingThatOnlyDecidesOnIrregularChangesIsNotLeftOutOfItself(t *testing.T) {
	draft := ruling.Draft{Irregular: findings.Void}
	tried := TriedRuling{Digest: draft.Digest()}
	if same, none := tried.LeftOutOf(draft, nil) != "", tried.LeftOutOf(ruling.Draft{}, nil) != ""; same || !none {
		t.Errorf("it is left out of the same ruling: %t; of none: %t", same, none)
	}
}

func TestOnlyAnEditOfItsFileOrAnEmptyRulingTakesADecisionBack(t *testing.T) {
	theft := func() string { return fmt.Sprintf(`"stolen": [{"key": "%s", "from": 5}]`, sig.GenerateKey().Public()) }
	first, second := theft(), theft()
	const void, keep = `"void": [{"index": 7}]`, `"keep": [7]`
	for _, c := range []struct {
		old, next          string
		inPlace, elsewhere bool // whether it is accepted in the same file, and in another
	}{
		{first, first + "," + keep, true, true},
		{first, "", true, true},
		{first, second, true, false},
		{first + "," + void, void, true, false},
		{void, keep, true, false},
		{first, keep, false, false},
		{first, void, false, false},
		{first + "," + void, keep, false, false},
	} {
		for file, want := range map[string]bool{"old.json": c.inPlace, "next.json": c.elsewhere} {
			dir := t.TempDir()
			leftOut := func(file, text string) string {
				draft, err := ruling.ParseDraft([]byte("{" + text + "}"))
				noted, unwritten := NoteTriedRuling(dir, TriedRuling{Draft: draft, File: file})
				if err := errors.Join(err, unwritten); err != nil {
					t.Fatal(err)
				}
				return noted.LeftOutOf(draft, nil)
			}
			leftOut("old.json", c.old)
			for range 2 {
				if got := leftOut(file, c.next); (got == "") != want {
					t.Errorf("{%s} and then {%s} in %s leaves out %q", c.old, c.next, file, got)
				}
			}
		}
	}
}
