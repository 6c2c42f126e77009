package assign

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

func TestAnotherRecordsPieceDoesNotHideALostPart(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, lower)
	s.create(lower)
	s.lose(lower, "10.1.0.64/26")
	s.match(Options{}, lower)
	pieces := must(s.c.Assignments(t.Context(), must(number.Parse("10.1.0.64/26"))))
	if !slices.ContainsFunc(pieces, func(piece state.Record) bool { return piece.Name.Range == must(number.Parse(lower)) }) {
		t.Errorf("the part is still lost: %+v", pieces)
	}
}

// newTwoParts has a record that has lost its middle. Only the second part has the given fields.
func newTwoParts(t *testing.T, second entry.Fields) *syncer {
	s := newSyncer(t)
	s.create(whole)
	s.lose(whole, "10.1.0.64/26")
	s.change(entry.CodeEditRecord, whole, upper, second)
	return s
}

func TestRestoringWipesNoFieldOfALaterPart(t *testing.T) {
	t.Parallel()
	s := newTwoParts(t, entry.Fields{}.With("remarks", "kept"))
	s.plan(rowsOf(whole), Options{}).Apply(t.Context(), s.c, trusttest.Key("ALICE"))
	if got := s.field("10.1.0.129", "remarks"); got != "kept" {
		t.Errorf("the field with no column is %q", got)
	}
}

func TestRestoringIsNotRefusedForAFieldThatTheRowRemoves(t *testing.T) {
	t.Parallel()
	s := newTwoParts(t, entry.Fields{}.With("descr", "old"))
	s.apply(s.plan(whole+",A,\n", Options{EmptyCells: RemoveFields}))
	if name, descr := s.field("10.1.0.65", "netname"), s.field("10.1.0.129", "descr"); name != "A" || descr != "" {
		t.Errorf("the restored record has netname %q and descr %q", name, descr)
	}
}

// The edit was drafted at an earlier head, and arrives after the record was read again.
func TestRestoringWipesNoSavedEditOfALaterPart(t *testing.T) {
	t.Parallel()
	s := newTwoParts(t, entry.Fields{}.With("descr", "old"))
	earlier := s.plan(rowB, Options{})
	edit := s.c.DraftAt(earlier.head, earlier.step(0, entry.CodeEditRecord, Row{Range: must(number.Parse(whole))}.name(),
		must(number.Parse(upper)), map[string]string{"remarks": "new"}).Op)
	edit.Sign(trusttest.Key("ALICE"))
	s.create("10.1.9.0/24")
	var outcome error
	sent := 0
	s.applyAround(s.plan(rowsOf(whole), Options{}), func() {
		if sent++; sent == 2 {
			_, outcome = s.c.Submit(t.Context(), edit)
		}
	})
	if saved := s.field("10.1.0.129", "remarks") == "new"; sent != 2 || saved != (outcome == nil) {
		t.Errorf("after %d requests the edit ended with %v, and the registry has %q", sent, outcome, s.records())
	}
}
