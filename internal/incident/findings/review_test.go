package findings

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func findingsOf(result *replay.Result) *Findings {
	f := new(Findings)
	f.Version, f.Classes, f.Head.Size = Version, map[verdict.Class]int{}, result.Size
	f.AddReplay(result, 0)
	return f
}

func TestAnEnrolmentIsListedForReview(t *testing.T) {
	var l incidenttest.Log
	l.Enrol("SHELL", sig.KeyFromSeed([32]byte{2}))
	f := findingsOf(l.Replay(t))
	if c := f.Reviewed(uint64(len(l.Entries) - 1)); c == nil || f.Reviewable != 1 {
		t.Errorf("the findings count %d changes to review, and list %+v", f.Reviewable, f.Review)
	}
}

func TestLaterActionsOfTheRegistrarPushNoTheftOutOfReview(t *testing.T) {
	testenv.Slow(t)
	const room = 32 << 20
	thief, block := sig.KeyFromSeed([32]byte{2}), number.Single(number.ASN, number.From64(64500))
	var l incidenttest.Log
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	theft, _ := l.Add(&entry.Transfer{From: entry.Pool, To: l.Enrol("THIEF", thief), Range: block}, incidenttest.RegistrarsKey, thief)
	padding := entry.Fields{}.With("remarks", strings.Repeat("x", entry.MaxFieldValue))
	for range 2 {
		for range room/entry.MaxFieldValue + 100 {
			l.Add(&entry.SetFields{Holder: entry.Pool, Fields: padding}, incidenttest.RegistrarsKey)
		}
		dir, last := t.TempDir(), uint64(len(l.Entries)-1)
		if err := findingsOf(l.Replay(t)).Write(dir); err != nil {
			t.Fatal(err)
		}
		f, err := Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(f.Review, func(c Change) bool { return c.Index == theft }) {
			t.Errorf("after %d entries, the findings do not list the allocation", last)
		}
		if size := len(f.Review) * entry.MaxFieldValue; size > room || size < room/2 || f.Review[len(f.Review)-1].Index != last {
			t.Errorf("the findings list %d changes in %d bytes, up to entry %d", len(f.Review), size, f.Review[len(f.Review)-1].Index)
		}
		// The registrar signed every entry, the enrolment too.
		file, _ := os.ReadFile(filepath.Join(dir, "review.jsonl"))
		var indexes []uint64
		for line := range bytes.Lines(file) {
			var c Change
			if err := json.Unmarshal(line, &c); err != nil {
				t.Fatal(err)
			}
			indexes = append(indexes, c.Index)
		}
		if f.Reviewable != last+1 || uint64(len(indexes)) != last+1 || !slices.IsSorted(indexes) || indexes[2] != theft {
			t.Errorf("of %d actions, the findings count %d and the file has %d", last+1, f.Reviewable, len(indexes))
		}
		for _, index := range []uint64{0, 1, theft, theft + 1, theft + 50, last, last + 1} {
			if c, want := f.Reviewed(index), index <= last; (c != nil) != want || want && c.Index != index {
				t.Errorf("entry %d is under review: %t", index, c != nil)
			}
		}
		for index, want := range map[uint64]int{theft + 1: 1, last: 0} {
			if found := f.UnlistedWithID(f.Reviewed(index).ID.String()[:16], 2); len(found) != want {
				t.Errorf("the ID of entry %d finds %d unlisted changes", index, len(found))
			}
		}
	}
}
